/**
 * Carries a processor's notices, and the cases that they raise, to the shard that decides about them.
 */
package org.payledger.ledger.gateway.notices;
