/**
 * One shard's state machine. Every replica applies the same frames in the same order and so holds the same state. It
 * never calls another shard and has no clock but the one in its log. One thread owns a {@link Shard} at a time.
 *
 * <p>Invariants: every transaction, and so the sum of all stored balances, is zero in each currency; no part's rights
 * are negative, unless the account is unlimited; a key has at most one result for each claim; a shard acts as a home
 * or claims keys only for slots that it owns.
 */
package org.payledger.ledger.shard;
