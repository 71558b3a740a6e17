/**
 * A shard's tables and journal on disk. A node has one {@link org.payledger.storage.Storage}, which opens a
 * {@link org.payledger.storage.DurableStore} for each replica. There is no write-ahead log: a store opens at its last
 * <b>checkpoint</b>, and the replicated log replays the rest.
 */
package org.payledger.storage;
