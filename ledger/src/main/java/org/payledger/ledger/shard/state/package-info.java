/**
 * A shard's rows, its header and the slots that it owns. Everything else in a shard builds on these.
 *
 * <p>The <b>header</b> holds the clock and running figures. A {@link RuleVersion} says by which release's rules a log
 * entry is applied.
 */
package org.payledger.ledger.shard.state;
