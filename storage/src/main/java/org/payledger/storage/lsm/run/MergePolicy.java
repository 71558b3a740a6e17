package org.payledger.storage.lsm.run;

import java.util.List;

/** Chooses which neighbouring runs of a tree to merge next. Runs are listed newest first. */
public final class MergePolicy {
    /** The runs from one index up to, but not including, another. They are whole if they are all of a finished time bucket, or of a {@link Segment}. */
    public record Span(int from, int to, boolean whole) {
        public static final Span NONE = new Span(0, 0, false);

        public int size() {
            return to - from;
        }

        /** The same runs, in a list that has so many more before them. */
        public Span after(int runs) {
            return new Span(runs + from, runs + to, whole);
        }
    }

    /** Runs below this size count as equal, as merging them costs next to nothing. */
    private static final long SMALL_BYTES = 64 << 10;
    /** Heavy writing flushes reservations in runs between these sizes. They wait longer, as a merge costs more than their filters. */
    private static final long LARGE_BYTES = 6 << 20;
    private static final long HUGE_BYTES = 8 * LARGE_BYTES;

    private MergePolicy() {}

    /** Never mixes an expiring table's time buckets, so that each can be dropped whole. */
    public static Span choose(Shape shape, List<RunInfo> runs, Retention retention) {
        if (shape.use() == Shape.Use.LOG) return chooseInJournal(runs);
        long bucketMicros = shape.expires() ? retention.bucketMicros() : Long.MAX_VALUE;
        for (int from = 0, to; from < runs.size(); from = to) {
            long bucket = runs.get(from).newestMicros() / bucketMicros;
            to = from;
            while (to < runs.size() && runs.get(to).newestMicros() / bucketMicros == bucket
                    && runs.get(to).fileBytes() < shape.use().settledBytes) {
                to++;
            }
            // Each run of a finished bucket would cost every new key one more filter probe, for a month.
            boolean finished = shape.use() == Shape.Use.RANDOM && bucket < retention.nowMicros() / bucketMicros;
            int count = finished ? to - from : ripe(shape.use(), runs.subList(from, to));
            if (count > 1 || (finished && count == 1 && hasWideFilter(runs.get(from))))
                return new Span(from, from + count, finished);
            if (to == from) to++;
        }
        return Span.NONE;
    }

    /** Checkpoints leave the newest segment in pieces, which are joined as they pile up. */
    private static Span chooseInJournal(List<RunInfo> runs) {
        Span due = Segment.due(runs);
        if (due.size() > 0) return due;
        long segment = Segment.pageOf(runs.getFirst().highestPrefix()) / Segment.PAGES;
        int count = ripe(Shape.Use.LOG, runs.stream()
                .takeWhile(run -> Segment.pageOf(run.lowestPrefix()) / Segment.PAGES == segment).toList());
        return count > 1 ? new Span(0, count, false) : Span.NONE;
    }

    private static boolean hasWideFilter(RunInfo run) {
        return run.rows() >= Shape.LARGE_BUCKET_ROWS
                && run.filterBytes() * Byte.SIZE > run.rows() * (Shape.LARGE_BUCKET_FILTER_BITS + 3);
    }

    /**
     * How many of the newest runs to merge: down to the oldest one that the newer ones together outweigh enough, so
     * that a row is rewritten once for each multiplication of its run by the fan-in.
     */
    private static int ripe(Shape.Use use, List<RunInfo> runs) {
        int count = 0;
        long newerBytes = 0;
        for (int i = 0; i < runs.size(); i++) {
            long bytes = Math.max(SMALL_BYTES, runs.get(i).fileBytes());
            int fanIn = use == Shape.Use.RANDOM && bytes >= LARGE_BYTES && bytes < HUGE_BYTES
                    ? 2 * use.fanIn
                    : use.fanIn;
            boolean outweighed = i + 1 >= fanIn && newerBytes >= bytes * (fanIn - 2);
            // Old versions and tombstones leave only in a merge with the oldest run. This bounds them to its size.
            boolean bloated = use == Shape.Use.REWRITTEN && i == runs.size() - 1 && i >= 2 && newerBytes >= bytes;
            if (outweighed || bloated) count = i + 1;
            newerBytes += bytes;
        }
        return count;
    }
}
