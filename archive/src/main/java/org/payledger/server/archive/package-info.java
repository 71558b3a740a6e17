/**
 * What an archive holds, and how it is read, restored and pruned. Everything here blocks, and has no thread or clock of its own.
 *
 * <pre>
 * cluster-ID/origin                          the ledger's rules; written first
 * cluster-ID/identity-HEX                    the origin's identity again
 * cluster-ID/claims/NAME                     which history may serve
 * cluster-ID/moves/VERSION                   where the cluster has archived since that version of its map
 * cluster-ID/revoked/HASH                    one for each API key that was ever revoked
 * cluster-ID/shard-N/files/NAME              the store's files, shared by the checkpoints
 * cluster-ID/shard-N/STRETCH/log/INDEX       a chunk of the log, named by its first entry
 * cluster-ID/spare-N/STRETCH/log/INDEX       its second copy; written after it
 * cluster-ID/shard-N/STRETCH/checkpoints/..  the files of one state; written after them
 * cluster-ID/shard-N/STRETCH/kept/..         the same, once only a backup needs it
 * TIME.backup                                a named restore point
 * payledger-files/NAME                       the files of backups that were copied from the nodes
 * </pre>
 *
 * <p>A <b>stretch</b> is an unbroken part of one lineage's log. A forced quorum begins a new one, and so does an outage of the
 * archive that outlasts the log on the nodes. No sound chunk or checkpoint is ever replaced, and a cluster writes only under its own id.
 * A time is <b>restorable</b> if every shard that the ledger then had has a stretch with a checkpoint before that time and a chunk
 * after it. Each shard is then replayed to its {@linkplain org.payledger.server.backup cut}.
 */
package org.payledger.server.archive;
