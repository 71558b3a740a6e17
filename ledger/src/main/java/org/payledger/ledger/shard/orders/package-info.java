/**
 * What each kind of order does, and the two steps that make a keyed request happen once: claim, then execute.
 */
package org.payledger.ledger.shard.orders;
