/**
 * One shard's state machine. Every replica applies the same frames in the same order and so holds the same state. It
 * never calls another shard and has no clock but the one in its log. One thread owns a {@link Shard} at a time.
 *
 * <p>Each package uses only those before it: state, time, journal, cases, accounts, keys, payments, moves, operations,
 * recovery, and last this one, which applies log entries and answers queries.
 *
 * <p>Invariants: every transaction, and so the sum of all stored balances, is zero in each currency; no part's rights
 * are negative, unless the account is unlimited; a key has at most one result for each reservation; a shard acts as a home
 * or reserves keys only for slots that it owns.
 *
 * <p>A payment's path reads and writes encoded bytes without their records: see {@code KeyedCommand}, {@code Account},
 * {@code Journal} and {@code KeyBook}. A change to one of those records must be made there too.
 *
 * <p>No command may throw because of what it says, since every replica would replay it for ever. After a forced quorum,
 * even a command from another shard may name something that this shard has lost.
 */
package org.payledger.ledger.shard;
