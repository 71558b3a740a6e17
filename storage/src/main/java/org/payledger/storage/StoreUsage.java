package org.payledger.storage;

/**
 * What a store occupies.
 *
 * @param diskBytes the size of its live files
 * @param indexBytes the memory for filters and indexes, which grows with the data up to a limit
 * @param pagedBytes the size of the filters and indexes that are left on disk
 * @param residentBytes the memory for the tables that are held whole, above all the accounts
 * @param bufferBytes the memory for recent writes, and for what views keep of them, which the budget bounds
 */
public record StoreUsage(long diskBytes, long indexBytes, long pagedBytes, long residentBytes, long bufferBytes) {}
