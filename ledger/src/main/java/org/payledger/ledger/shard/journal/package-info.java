/**
 * The shard's transactions in order, their hash chain, and the rows that say what has happened to each since. Nothing
 * in the journal is ever changed.
 */
package org.payledger.ledger.shard.journal;
