package org.payledger.storage.lsm.run;

import java.nio.file.Path;

/**
 * How one run is to be written.
 *
 * @param filterBits a Bloom filter's bits for each key, or a ribbon's for each slot; 0 for no filter
 */
record RunLayout(int blockBytes, boolean compressed, Filter.Kind filterKind, int filterBits) {
    static RunLayout bloom(int blockBytes, boolean compressed, int bitsPerKey) {
        return new RunLayout(blockBytes, compressed,
                bitsPerKey >= BloomFilter.DENSE_BITS_PER_KEY ? Filter.Kind.DENSE_BLOOM : Filter.Kind.BLOOM, bitsPerKey);
    }

    /** @param scratch a file that it may make, and then deletes */
    Filter.Builder newFilter(long maxRows, String file, Path scratch) {
        return filterKind == Filter.Kind.RIBBON
                ? new RibbonFilter.Solver(filterBits, file, new Spool(scratch))
                : new BloomFilter.Filler(maxRows, filterBits);
    }
}
