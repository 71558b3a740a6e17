package org.payledger.storage.lsm.run;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.store.Table;
import org.payledger.storage.lsm.bytes.Bytes;

/** How one tree is tuned to its use. Runs describe themselves, so any of this but the name can change freely. */
public record Shape(String name, Use use, boolean expires) {
    /** The tables in their order, then the journal. */
    public static final List<Shape> ALL = Stream.concat(Arrays.stream(Table.values()).map(Shape::of),
            Stream.of(new Shape("JOURNAL", Use.LOG, false))).toList();
    public static final int JOURNAL = ALL.size() - 1;

    /** A finished time bucket with fewer rows than this takes too little memory to be worth false reads. */
    public static final long LARGE_BUCKET_ROWS = 2 << 20;
    /** One key in 512 that is absent from such a run is looked for on disk all the same. */
    static final int LARGE_BUCKET_FILTER_BITS = 9;

    /** A slot and 36 bits of a digest. With 65 billion keys, one new key in 17,000 has the print of another. */
    private static final int PRINT_BITS = 52;
    public static final long PRINTS = 1L << PRINT_BITS;
    private static final long BLOOM_ROWS = 4 << 20;
    private static final long FILTERED_RECENT_ROWS = 1 << 20;
    /** A larger resident table is soon written whole again, and such a run has nearly every key that anybody will look for. */
    private static final long FILTERED_WHOLE_ROWS = 1 << 16;
    private static final long UNCOMPRESSED_ROWS = 2 << 20;

    /** Merges take at least {@code fanIn} runs, and leave out those of {@code settledBytes} or more. */
    public enum Use {
        /** Random keys that are nearly always absent. Only filters keep a month of runs off the disk. */
        RANDOM(8, Long.MAX_VALUE),
        /** Keys that start with a time, so that a run's range of keys does a filter's work. */
        TIMED(16, 32L << 20),
        /** Mostly recent keys, so only the small, young runs have filters. */
        RECENT(8, 1L << 30),
        /** Written once and read by range. */
        RANGES(8, 1L << 30),
        /** Random keys after a period of two bytes, each of which is looked for in every period. */
        PERIODIC(8, 1L << 30),
        /** Rows that are read and rewritten, or deleted. */
        REWRITTEN(4, Long.MAX_VALUE),
        /** The journal's pages, which compress well. They end up in {@linkplain Segment segments}. */
        LOG(16, Long.MAX_VALUE);

        public final int fanIn;
        public final long settledBytes;

        Use(int fanIn, long settledBytes) {
            this.fanIn = fanIn;
            this.settledBytes = settledBytes;
        }
    }

    private static Shape of(Table table) {
        Use use = switch (table) {
            case CLAIMS, KEY_FINDINGS -> Use.RANDOM;
            case RESULTS -> Use.TIMED;
            case STATES -> Use.RECENT;
            case MARKS, INDEXES, USE_LISTS -> Use.RANGES;
            case KEY_USES -> Use.PERIODIC;
            default -> Use.REWRITTEN;
        };
        return new Shape(table.name(), use, table.expires());
    }

    public static Shape named(String name) {
        return ALL.stream().filter(shape -> shape.name.equals(name)).findFirst().orElseThrow();
    }

    /** Refunds, disputes, charges, thawed transactions, packed uses and days of sales pile up, and old ones are seldom read. */
    public boolean pilesUp() {
        return name.equals(Table.CHARGES.name()) || name.equals(Table.PAYMENT_PARTS.name())
                || name.equals(Table.THAWED.name()) || name.equals(Table.USE_FILTERS.name())
                || name.equals(Table.SALES.name());
    }

    /** Whether most rows are written under a key that has not just been looked for. */
    public boolean isWrittenUnread() {
        return use == Use.PERIODIC || use == Use.RECENT || use == Use.RANGES;
    }

    /** The least key that is still needed once the journal has been evicted up to a position. */
    public byte[] firstKeyAbove(long floor) {
        if (use == Use.LOG) return JournalPage.key(floor + 1);
        if (!Table.valueOf(name).isByPosition()) return Bytes.NONE;
        return Arrays.copyOfRange(ByteBuffer.allocate(Long.BYTES).putLong(floor + 1).array(), Character.BYTES,
                Long.BYTES);
    }

    public boolean hasSummary() {
        return use == Use.RANDOM || use == Use.PERIODIC;
    }

    /** What a {@code Summary} knows of a key: its first bits, after its group if it has one. Within a group, prints rise with keys. */
    public long printOf(byte[] key, int offset, int length) {
        int skipped = Math.min(length, groupBytes());
        return (Bytes.prefix(key, offset + skipped, length - skipped) ^ Long.MIN_VALUE) >>> (Long.SIZE - PRINT_BITS);
    }

    /** A key's period, from its {@linkplain Bytes#prefix prefix}, or 0 if keys have none. */
    public int groupOf(long prefix) {
        return groupBytes() == 0 ? 0 : (int) ((prefix ^ Long.MIN_VALUE) >>> (Long.SIZE - Character.SIZE));
    }

    /** The least key that has a group and a print. */
    public byte[] firstKeyOf(int group, long print) {
        byte[] key = ByteBuffer.allocate(Character.BYTES + Long.BYTES).putChar((char) group)
                .putLong(print << (Long.SIZE - PRINT_BITS)).array();
        int from = Character.BYTES - groupBytes();
        int end = key.length;
        while (end > from && key[end - 1] == 0)
            end--;
        return Arrays.copyOfRange(key, from, end);
    }

    private int groupBytes() {
        return use == Use.PERIODIC ? Character.BYTES : 0;
    }

    public IndexMemory.Need needOfFilters() {
        return use == Use.RANDOM ? IndexMemory.Need.KEYS : needOfIndexes();
    }

    public IndexMemory.Need needOfIndexes() {
        return use == Use.REWRITTEN && !pilesUp() ? IndexMemory.Need.ROWS : IndexMemory.Need.HISTORY;
    }

    /**
     * Young runs are made to be quick, and old ones to take little memory.
     *
     * @param whole whether the run will be all of a finished time bucket, or of a resident table
     * @param resident whether the table is, so that only scans and the next start will read the run
     */
    public RunLayout layout(long rows, boolean whole, boolean resident) {
        return switch (use) {
            case RANDOM -> {
                if (whole && rows >= LARGE_BUCKET_ROWS)
                    yield new RunLayout(16 << 10, false, Filter.Kind.RIBBON, LARGE_BUCKET_FILTER_BITS);
                yield rows <= BLOOM_ROWS
                        ? RunLayout.bloom(8 << 10, false, 26)
                        : new RunLayout(16 << 10, false, Filter.Kind.RIBBON, 16);
            }
            case TIMED -> RunLayout.bloom(16 << 10, false, 0);
            case RECENT ->
                rows <= FILTERED_RECENT_ROWS ? RunLayout.bloom(2 << 10, false, 10) : RunLayout.bloom(8 << 10, false, 0);
            case RANGES, PERIODIC -> RunLayout.bloom(8 << 10, false, 0);
            // Millions of accounts compete for the page cache, and a miss there costs a hundred times the decompression.
            case REWRITTEN -> resident
                    ? RunLayout.bloom(4 << 10, false, whole && rows > FILTERED_WHOLE_ROWS ? 0 : 12)
                    : RunLayout.bloom(1 << 10, rows > UNCOMPRESSED_ROWS, 12);
            case LOG -> RunLayout.bloom(24 << 10, true, 0);
        };
    }

    /** How many rows make some milliseconds of background work. */
    public int rowsPerStep() {
        return use == Use.LOG ? 1 << 10 : 1 << 16;
    }

    /** Larger memtables of the other tables would save little merging. */
    public long maxMemtableBytes() {
        return use == Use.REWRITTEN || use == Use.RANDOM || use == Use.LOG ? Long.MAX_VALUE : 24 << 20;
    }

}
