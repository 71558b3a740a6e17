/**
 * Checks the books against what the stores hold. It shares record formats with the code that posts, and no logic.
 *
 * <p>Three callers use the same checks. A {@code Watch} follows each replica's new records, once a second. A
 * <b>scrub</b> is a slow {@code Pass} over all of a replica. A {@code Verification} runs a fast pass on every replica
 * at once, and then checks the keys across shards.
 *
 * <p>A <b>figure</b> is a number in an account's row that the journal determines. A <b>finding</b> is something that
 * can never be true of a correct ledger, so no check may report what a lagging replica or a race could explain.
 *
 * <p>Everything here reads unchanging views on its own threads, and may block. It never writes to a store.
 */
package org.payledger.server.audit;
