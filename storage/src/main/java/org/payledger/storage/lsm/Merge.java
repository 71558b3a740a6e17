package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces neighbouring runs by one. It rests for most of the time, so that a long one leaves the disk and the
 * processor's caches to payments, unless new rows arrive so fast that it would fall behind them.
 */
final class Merge implements Job {
    private static final Logger LOG = LoggerFactory.getLogger(Merge.class);
    private static final long REST_NANOS = 80_000_000;
    /** A node's merges share the pace of one, but none rests so long that it must then catch up in a burst. */
    private static final int MOST_RESTS = 6;
    /** Its inputs cost each look-up a filter until it ends, so under heavy writes it must end soon. */
    private static final int ROWS_PER_ARRIVAL = 3;

    /** Newest first. */
    final List<Run> inputs;

    private final Tree tree;
    private final boolean oldest;
    private final boolean whole;
    private final byte[] firstKey;
    private final long rows;
    private final long arrivedBefore;
    private @Nullable RunDraft draft;
    private @Nullable MergedRows merged;
    private boolean isCopied;
    private long rowsDone;
    private int runsDone;

    /**
     * @param oldest whether the inputs include the tree's oldest run
     * @param whole see {@code MergePolicy.Span}
     * @param firstKey lower ones are left out
     */
    Merge(Tree tree, List<Run> inputs, boolean oldest, boolean whole, byte[] firstKey) {
        this.firstKey = firstKey;
        this.whole = whole;
        this.tree = tree;
        this.inputs = inputs;
        this.oldest = oldest;
        rows = inputs.stream().mapToLong(run -> run.info.rows()).sum();
        arrivedBefore = tree.arrivedRows();
        tree.storage.merges.incrementAndGet();
        inputs.forEach(Run::retain);
    }

    @Override
    public long rank() {
        return rows - rowsDone;
    }

    @Override
    public boolean isAhead() {
        return rowsDone > ROWS_PER_ARRIVAL * (tree.arrivedRows() - arrivedBefore) && !tree.backlogged();
    }

    @Override
    public long step() throws IOException {
        try (var _ = tree.directory.readers.visit()) {
            return advance();
        }
    }

    private long advance() throws IOException {
        boolean journal = tree.shape.use() == Shape.Use.LOG;
        if (draft == null) {
            draft = new RunDraft(tree, rows, whole,
                    journal && whole ? Segment.of(inputs.stream().map(run -> run.info).toList()) : null);
        }
        // Each replica's checkpoints cut the pieces' blocks differently, so a small segment is compressed afresh.
        boolean copiesBlocks = journal && !(whole && rows == Segment.PAGES);
        isCopied = isCopied || !(copiesBlocks ? joinNext(draft) : mergeSome(draft));
        if (!isCopied || !draft.finish(inputs.stream().mapToLong(run -> run.info.newestMicros()).max().orElseThrow()))
            return isAhead() ? REST_NANOS * Math.min(MOST_RESTS, tree.storage.merges.get()) : 0;
        if (merged != null && draft.excessOver(merged.sum()) != 0) {
            tree.integrity.doubt();
            throw inputs.getFirst().file.damaged("its merge has other rows than went into it");
        }
        tree.storage.mergedBytes.addAndGet(draft.fileBytes());
        tree.replace(inputs, draft.run());
        return Workers.DONE;
    }

    private boolean joinNext(RunDraft into) throws IOException {
        Run next = inputs.reversed().get(runsDone++);
        into.writer.append(next);
        rowsDone += next.info.rows();
        return runsDone < inputs.size();
    }

    private boolean mergeSome(RunDraft into) throws IOException {
        if (merged == null) merged = new MergedRows(inputs, firstKey);
        rowsDone += tree.shape.rowsPerStep();
        return into.copy(merged, tree.shape.rowsPerStep(), oldest);
    }

    /**
     * A merge needs room for its whole output, so it is the first to meet a full disk, and it reads blocks that nothing else
     * may ever need. Nothing is lost.
     */
    @Override
    public boolean isFatal(RuntimeException failure) {
        if (!(failure instanceof UncheckedIOException || failure instanceof DamagedStore)) return true;
        LOG.warn("Could not merge {} in {}: {}", tree.shape.name(), tree.directory, failure.getMessage());
        return false;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        if (draft != null) draft.close();
        inputs.forEach(Run::release);
        tree.storage.merges.decrementAndGet();
        tree.ended(this, failure);
    }
}
