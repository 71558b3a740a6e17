/**
 * The backfills, which bring data from before cluster version 7 up to date. A shard's janitor runs them a step at a time,
 * and they find nothing to do in a ledger that began later.
 */
package org.payledger.ledger.gateway.legacy;
