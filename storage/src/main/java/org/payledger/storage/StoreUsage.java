package org.payledger.storage;

/**
 * What a store occupies.
 *
 * @param diskBytes the size of its live files
 * @param indexBytes the memory for filters and indexes, which grows with the data
 * @param bufferBytes the memory for writes that are not yet in files, which the budget bounds
 */
public record StoreUsage(long diskBytes, long indexBytes, long bufferBytes) {}
