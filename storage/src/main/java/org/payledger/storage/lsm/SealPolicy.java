package org.payledger.storage.lsm;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.run.IndexMemory;
import org.payledger.storage.lsm.run.MergePolicy.Span;
import org.payledger.storage.lsm.run.Retention;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.Summary;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.summary.SummaryPage;

/**
 * Chooses which of a tree's runs to seal, at one moment. Keys are sealed a 64th at a time, and only while their filters do not
 * fit. The uses of keys have no filters, and are sealed when their period has ended. Sealed runs are merged no more, unless
 * there are very many.
 */
final class SealPolicy {
    /** Each seal rewrites the whole summary, so more shares would save memory and cost writes. */
    private static final int SHARES = 64;
    /** The tree grows while a share is merged, so a run that is somewhat smaller counts as one. */
    private static final int LEAST_SHARES = 96;
    /** Each costs a scan one more cursor. */
    private static final int MANY_RUNS = 256;
    /** The filters that are too small to be worth a read take at most one part in so many of the memory. */
    private static final int SMALL_FILTERS_SHARE = 8;
    private static final int ROWS_PER_PAGE = 1000;
    private static final int MAX_PAGES_PER_FILE = 1 << 16;

    /** One slice to rewrite, with every run that it is to name. */
    record Task(Summary.Slice slice, List<Run> runs, int pagesPerFile) {}

    private final Shape shape;
    private final Summary summary;
    private final Run[] runs;
    private final IndexMemory memory;
    private final long rows;
    private final boolean active;
    private final boolean[] named;
    private final boolean crowded;

    SealPolicy(Shape shape, Layers layers, IndexMemory memory, int stores) {
        this.shape = shape;
        this.memory = memory;
        summary = layers.summary;
        runs = layers.runs;
        rows = Stream.of(runs).mapToLong(run -> run.info.rows()).sum();
        long filterBytes = Stream.of(runs).mapToLong(run -> run.info.filterBytes()).sum();
        active = shape.use() == Shape.Use.PERIODIC || (shape.use() == Shape.Use.RANDOM && memory.isShort()
                && filterBytes > memory.limitBytes() / SMALL_FILTERS_SHARE / Math.max(1, stores));
        named = new boolean[runs.length];
        for (int run = 0; run < runs.length && !summary.isEmpty(); run++)
            named[run] = summary.names(run);
        crowded = IntStream.range(0, runs.length).filter(run -> named[run]).count() > MANY_RUNS;
    }

    /** Whether a run is to stay as it is. */
    boolean keepsFromMerges(int run) {
        if (named[run]) return !crowded || rowsOf(run) >= rows / MANY_RUNS;
        return active && shape.use() == Shape.Use.RANDOM && isShare(rowsOf(run));
    }

    /** The runs of a stretch that are to be merged into one, so that it can be sealed. */
    Span gather(int from, int to, Retention retention) {
        if (!active) return Span.NONE;
        return shape.use() == Shape.Use.RANDOM ? gatherShare(from, to, retention.bucketMicros()) : gatherPast(from, to);
    }

    private Span gatherShare(int from, int to, long bucketMicros) {
        long gathered = 0;
        for (int end = to, run = to - 1; run >= from; run--) {
            if (runs[run].info.newestMicros() / bucketMicros != runs[end - 1].info.newestMicros() / bucketMicros) {
                end = run + 1;
                gathered = 0;
            }
            gathered += rowsOf(run);
            if (gathered >= rows / SHARES && end - run > 1) return new Span(run, end, true);
        }
        return Span.NONE;
    }

    private Span gatherPast(int from, int to) {
        for (int start = from, end; start < to; start = end + 1) {
            long gathered = 0;
            for (end = start; end < to && isPast(end) && runs[end].info.fileBytes() < shape.use().settledBytes; end++)
                gathered += rowsOf(end);
            if (end - start > 1 && isShare(gathered)) return new Span(start, end, false);
        }
        return Span.NONE;
    }

    /**
     * The next slice to rewrite, if any. Runs that some slices name already come before any new ones.
     *
     * @param usable whether a run is neither damaged nor being merged
     */
    @Nullable
    Task next(Predicate<Run> usable) {
        if (!active) return null;
        int[] begun = IntStream.range(0, runs.length).filter(run -> named[run] && usable.test(runs[run])).toArray();
        Task unfinished = taskFor(begun);
        if (unfinished != null) return unfinished;
        int newest = IntStream.range(0, runs.length).filter(run -> isShare(rowsOf(run))).findFirst()
                .orElse(runs.length);
        int[] fresh = IntStream.range(0, runs.length)
                .filter(run -> !named[run] && usable.test(runs[run])
                        && (shape.use() == Shape.Use.RANDOM ? run >= newest : isPast(run)))
                .toArray();
        if (!isShare(IntStream.of(fresh).mapToLong(this::rowsOf).sum())) return null;
        return taskFor(
                IntStream.concat(IntStream.of(begun), IntStream.of(fresh)).limit(SummaryFile.MAX_RUNS).toArray());
    }

    private @Nullable Task taskFor(int[] wanted) {
        // Files are no larger than the memory suggests that the machine is, unless that would make very many.
        int pages = Math.clamp(Math.max(memory.limitBytes() / 2 / SummaryPage.BYTES, rows / ROWS_PER_PAGE / MANY_RUNS),
                1, MAX_PAGES_PER_FILE);
        return summary.slices.stream().filter(slice -> !IntStream.of(wanted).allMatch(slice::answersFor)).findFirst()
                .map(slice -> new Task(slice, IntStream.of(wanted).mapToObj(run -> runs[run]).toList(), pages))
                .orElse(null);
    }

    /** Whether a run has rows of another period than the one that is being written. */
    private boolean isPast(int run) {
        int present = shape.groupOf(runs[0].info.highestPrefix());
        return shape.groupOf(runs[run].info.lowestPrefix()) != present
                || shape.groupOf(runs[run].info.highestPrefix()) != present;
    }

    private boolean isShare(long some) {
        return some > rows / LEAST_SHARES;
    }

    private long rowsOf(int run) {
        return runs[run].info.rows();
    }
}
