/**
 * What clients sent and got during a fault test. Times are nanoseconds on the test's own monotonic clock, except
 * {@link java.time.Instant}s, which are ledger time. The types follow the published HTTP API and nothing else.
 */
package org.payledger.tools.chaos.history;
