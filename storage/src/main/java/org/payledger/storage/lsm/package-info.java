/**
 * A log-structured engine shaped to the ledger's tables. Each table, and the journal, is a {@code Tree}: writes go to
 * a hash <b>memtable</b>, which is <b>frozen</b> when full and <b>flushed</b> to a <b>run</b>, an immutable sorted
 * file. Runs are <b>merged</b> as they pile up. The <b>manifest</b> lists the runs of a checkpoint. A table's
 * {@code Shape} sets its block size, filter and merge policy. Memtables lie outside the heap. A table whose rows are
 * rewritten is <b>resident</b> while it fits: its memtable holds all of it and stays, and only the changes are flushed.
 *
 * <p>A run's filter and index are {@code Region}s, which are <b>held</b> in memory while there is room and otherwise <b>paged</b>.
 * Runs of keys are then <b>sealed</b>: named in a {@code Summary} on disk, of which one page answers for them all.
 *
 * <p>The owner's thread touches only memory, and the blocks that nobody fetched for it. Slow work is done by {@code Job}s, in
 * steps. Flushes, checkpoints and expiry run in one queue for each store, so a checkpoint holds exactly the memtables frozen before it, and never lacks a row that had not expired by
 * then. Merges run beside that queue, since they do not change what a tree holds.
 */
package org.payledger.storage.lsm;
