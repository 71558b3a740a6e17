package org.payledger.storage.lsm;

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

    Filter.Builder newFilter(long maxRows, String file) {
        return filterKind == Filter.Kind.RIBBON
                ? new RibbonFilter.Solver(filterBits, file)
                : new BloomFilter.Filler(maxRows, filterBits);
    }
}
