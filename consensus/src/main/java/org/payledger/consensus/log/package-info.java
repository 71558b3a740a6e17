/**
 * A replica's write-ahead log: its entries, its vote and its identity, in append-only files. Its methods block, so they
 * run on workers.
 *
 * <p>
 * A <em>batch</em> is the records of one write and one fsync. Batches are numbered by a <em>serial</em> that only ever
 * rises, and start on page boundaries, so a torn write cannot touch an earlier batch. Only the last batch can be torn:
 * anything wrong before a sound batch is damage. The {@link org.payledger.consensus.log.DiskFreshnessMarker} keeps a copy of the
 * serial outside the data directory, which settles whether a bad last batch had been acknowledged.
 */
package org.payledger.consensus.log;
