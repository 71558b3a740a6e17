package org.payledger.storage;

/**
 * What a node's stores have done since they were created.
 *
 * @param flushedBytes the size of the files that were written from memory
 * @param mergedBytes the size of those that were written by merging others
 * @param merging how many merges are under way
 * @param stalls how often an entry had to wait for a flush
 */
public record StorageWork(long flushedBytes, long mergedBytes, int merging, long stalls) {}
