package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.Shape;
import org.payledger.storage.lsm.summary.SealedEntries;
import org.payledger.storage.lsm.summary.Summary;
import org.payledger.storage.lsm.summary.SummaryFile;
import org.payledger.storage.lsm.summary.SummaryPage;
import org.payledger.storage.lsm.summary.SummaryWriter;
import org.payledger.storage.lsm.work.Job;
import org.payledger.storage.lsm.work.Upkeep;
import org.payledger.storage.lsm.work.Workers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites one slice of a tree's {@link Summary}, so that it names some more runs and none that has gone. Like a {@link Merge},
 * it rests for most of the time, unless keys are waiting for paged filters meanwhile.
 */
final class Seal implements Job {
    private static final Logger LOG = LoggerFactory.getLogger(Seal.class);
    /** Reading a run's rows costs about four times what copying entries does. */
    private static final int ENTRIES_PER_STEP = 1 << 18;
    private static final long REST_NANOS = 40_000_000;

    final SealedEntries entries;
    private final Tree tree;
    private final Summary.Slice slice;
    private final int pagesPerFile;
    private final BiConsumer<Seal, @Nullable RuntimeException> whenEnded;
    private @Nullable SummaryWriter writer;

    Seal(Tree tree, SealPolicy.Task task, BiConsumer<Seal, @Nullable RuntimeException> whenEnded) {
        this.tree = tree;
        this.whenEnded = whenEnded;
        slice = task.slice();
        entries = new SealedEntries(tree.shape, slice, task.runs());
        // A file is split only once it has doubled, so that a little growth leaves no tiny one.
        boolean splits = slice.file == null || slice.file.footer.pages() >= 2 * task.pagesPerFile();
        pagesPerFile = (splits ? 1 : 3) * task.pagesPerFile();
        entries.runs.forEach(Run::retain);
        if (slice.file != null) slice.file.retain();
    }

    /** Merges of young runs go first, and those of a whole bucket wait. */
    @Override
    public long rank() {
        return Shape.LARGE_BUCKET_ROWS;
    }

    @Override
    public long step() throws IOException {
        try (var _ = tree.directory.readers.visit()) {
            return advance();
        }
    }

    private long advance() throws IOException {
        SummaryWriter out = writer;
        if (out == null) {
            entries.start();
            out = begin(slice.from);
        }
        for (int left = ENTRIES_PER_STEP; left > 0; left--) {
            long entry = entries.next();
            if (entry == SummaryPage.END) {
                publish(out, slice.to);
                return Workers.DONE;
            }
            if (out.isFullBefore(entry, pagesPerFile)) {
                if (!publish(out, entry >>> entries.tagBits)) return Workers.DONE;
                out = begin(entry >>> entries.tagBits);
            }
            out.add(entry);
        }
        if (entries.isSpoilt()) return Workers.DONE;
        return tree.pagesFilters() ? 0 : REST_NANOS;
    }

    private SummaryWriter begin(long from) throws IOException {
        List<String> names = entries.runs.stream().map(run -> run.info.file()).toList();
        writer = new SummaryWriter(tree.directory.summaries.newPath(tree.shape), tree.shape.name(), from, names);
        return writer;
    }

    /** Returns false if the old file has been condemned. The slice is then made from its runs alone. */
    private boolean publish(SummaryWriter out, long to) throws IOException {
        if (entries.isSpoilt()) return false;
        try (out) {
            out.finish(to);
        }
        SummaryFile file = tree.directory.summaries.open(out.path);
        try {
            tree.summarized(file);
        } finally {
            file.release();
        }
        return true;
    }

    /** Does all of it on the caller's thread, and returns whether that went well. */
    boolean runToEnd() {
        RuntimeException failure = null;
        try {
            for (long rest = 0; rest != Workers.DONE;)
                rest = step();
        } catch (IOException | RuntimeException e) {
            failure = Upkeep.unchecked(e);
            if (isFatal(failure)) throw failure;
        } finally {
            end(failure);
        }
        return failure == null;
    }

    /** The runs go on answering for themselves. */
    @Override
    public boolean isFatal(RuntimeException failure) {
        if (!(failure instanceof UncheckedIOException || failure instanceof DamagedStore)) return true;
        LOG.warn("Could not seal {} in {}: {}", tree.shape.name(), tree.directory, failure.getMessage());
        return false;
    }

    @Override
    public void end(@Nullable RuntimeException failure) {
        try {
            if (writer != null) writer.close();
        } catch (IOException e) {
            LOG.warn("Could not remove a draft from {}; the next start will: {}", tree.directory, e.toString());
        }
        entries.runs.forEach(Run::release);
        if (slice.file != null) slice.file.release();
        whenEnded.accept(this, failure);
    }
}
