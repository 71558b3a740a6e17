package org.payledger.storage.lsm;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.store.Table;

/** How one tree is tuned to its use. Runs describe themselves, so any of this but the name can change freely. */
record Shape(String name, Use use, boolean expires) {
    /** The tables in their order, then the journal. */
    static final List<Shape> ALL = Stream.concat(Arrays.stream(Table.values()).map(Shape::of),
            Stream.of(new Shape("JOURNAL", Use.LOG, false))).toList();
    static final int JOURNAL = ALL.size() - 1;

    private static final long UNCOMPRESSED_ROWS = 2 << 20;
    private static final long FILTERED_RECENT_ROWS = 4 << 20;

    /** Merges take at least {@code fanIn} runs, and leave out those of {@code settledBytes} or more. */
    enum Use {
        /** Random keys that are nearly always absent. Only a strong filter keeps a month of runs off the disk. */
        RANDOM(4096, 26, 6, 2L << 30),
        /** Keys that start with a time, so that a run's range of keys does a filter's work. */
        TIMED(4096, 0, 16, 32L << 20),
        /** Mostly recent keys, so only the small, young runs have filters. */
        RECENT(2048, 10, 6, 1L << 30),
        /** Written once and read by range. */
        RANGES(4096, 0, 6, 1L << 30),
        /** Rows that are read and rewritten, or deleted. */
        REWRITTEN(1024, 12, 4, Long.MAX_VALUE),
        /** Ascending keys whose values compress well. */
        LOG(6144, 0, 16, 16L << 20);

        final int blockBytes;
        final int filterBitsPerKey;
        final int fanIn;
        final long settledBytes;

        Use(int blockBytes, int filterBitsPerKey, int fanIn, long settledBytes) {
            this.blockBytes = blockBytes;
            this.filterBitsPerKey = filterBitsPerKey;
            this.fanIn = fanIn;
            this.settledBytes = settledBytes;
        }
    }

    private static Shape of(Table table) {
        Use use = switch (table) {
            case CLAIMS -> Use.RANDOM;
            case RESULTS -> Use.TIMED;
            case STATES -> Use.RECENT;
            case MARKS -> Use.RANGES;
            default -> Use.REWRITTEN;
        };
        return new Shape(table.name(), use, table.expires());
    }

    int blockBytes() {
        return use.blockBytes;
    }

    /** Millions of accounts compete for the page cache, and a miss there costs a hundred times the decompression. */
    boolean compressed(long rows) {
        return use == Use.LOG || (use == Use.REWRITTEN && rows > UNCOMPRESSED_ROWS);
    }

    long filterBytes(long rows) {
        return use == Use.RECENT && rows > FILTERED_RECENT_ROWS ? 0 : BloomFilter.bytesFor(rows, use.filterBitsPerKey);
    }

    boolean denseFilter() {
        return use.filterBitsPerKey >= BloomFilter.DENSE_BITS_PER_KEY;
    }

    /** Whether flushed rows stay in a {@link RowCache}. */
    boolean cachesFlushed() {
        return use == Use.REWRITTEN || use == Use.LOG;
    }
}
