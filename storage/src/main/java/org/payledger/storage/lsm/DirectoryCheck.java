package org.payledger.storage.lsm;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.lsm.run.BlockCache;
import org.payledger.storage.lsm.run.BlockReader;
import org.payledger.storage.lsm.run.CacheComparison;
import org.payledger.storage.lsm.run.Medium;
import org.payledger.storage.lsm.run.Outline;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunFile;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.summary.SummaryFile;

/**
 * Checks a store's manifest, the runs that a restart would open, and those in use when the check begins. It holds on to
 * none of them, and passes over one that the store has finished with meanwhile. A damaged summary is no
 * damage to the store, so it is only condemned.
 */
final class DirectoryCheck implements FileCheck {
    private static final int CHUNK_BYTES = 1 << 18;

    private final StoreDirectory directory;
    private final Medium medium;
    private final Queue<SummaryFile> summaries;
    private int summaryPage;
    private @Nullable Queue<RunInfo> runs;
    private @Nullable Reading reading;

    DirectoryCheck(StoreDirectory directory, List<SummaryFile> summaries, Medium medium) {
        this.medium = medium;
        this.summaries = new ArrayDeque<>(summaries);
        this.directory = directory;
    }

    @Override
    public boolean advance(BooleanSupplier enough) {
        try {
            while (!summaries.isEmpty()) {
                checkSome(summaries.element());
                if (enough.getAsBoolean()) return false;
            }
            if (runs == null) runs = new ArrayDeque<>(directory.neededRuns());
            while (!runs.isEmpty()) {
                if (!finish(runs.element(), enough)) return false;
                runs.remove();
                reading = null;
                if (enough.getAsBoolean()) break;
            }
            return runs.isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkSome(SummaryFile summary) {
        int read = summary.readSome(new RunFile(summary.file.path, false, () -> {}), summaryPage, summary.newBuffer());
        summaryPage += read;
        if (read > 0 && summaryPage < summary.footer.pages()) return;
        summaries.remove();
        summaryPage = 0;
    }

    private boolean finish(RunInfo run, BooleanSupplier enough) throws IOException {
        if (reading == null) reading = new Reading(run, directory.pathOf(run), medium);
        // A handle that was kept would still read a file that has been deleted or replaced.
        try (Closeable _ = reading.file::closeIdle) {
            reading.file.requireSize(run.fileBytes());
            while (!reading.step()) {
                if (enough.getAsBoolean()) return false;
            }
            reading.comparison.mend();
            return true;
        } catch (IOException | UncheckedIOException | DamagedStore e) {
            if (!directory.needs(run)) return true;
            throw e;
        }
    }

    /** One run: first its filter and index, and then its blocks. */
    private static final class Reading {
        private final RunInfo run;
        private final RunFile file;
        private final CacheComparison comparison;
        private final Outline outline;
        private final byte[] buffer;
        private @Nullable BlockReader blocks;
        private int block;

        Reading(RunInfo run, Path path, Medium medium) {
            this.run = run;
            file = new RunFile(path, true, () -> {});
            comparison = new CacheComparison(path, run.fileBytes(), medium);
            file.compareWith(comparison);
            outline = new Outline(run);
            buffer = outline.newBuffer();
        }

        /** Returns whether the run is done. */
        boolean step() {
            if (blocks != null) {
                for (long bytes = 0; bytes < CHUNK_BYTES && block < run.blocks(); block++)
                    bytes += blocks.check(block);
            } else if (outline.scanSome(file, buffer)) {
                blocks = new BlockReader(new Run(file, run, outline, Run.newPages(), _ -> {}), BlockCache.NONE);
            }
            return block == run.blocks();
        }
    }
}
