package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.RunWriter;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A run that is being written, some rows at a time. Closing it before it is finished deletes its file. */
final class RunDraft implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunDraft.class);

    final RunWriter writer;

    private final StoreDirectory directory;
    private final Path file;
    private boolean kept;

    RunDraft(Tree tree, long maxRows, boolean wholeBucket, @Nullable Segment segment)
            throws IOException {
        directory = tree.directory;
        Shape shape = tree.shape;
        file = directory.newRunFile(shape.name());
        writer = new RunWriter(shape, shape.layout(maxRows, wholeBucket, tree.resident), file, maxRows, segment);
    }

    /**
     * Adds up to some number of rows, and returns whether any may be left.
     *
     * @param oldest whether no older run exists, so that tombstones would hide nothing
     */
    boolean copy(Cursor rows, int count, boolean oldest) throws IOException {
        for (int left = count; left > 0; left--) {
            Row row = rows.next();
            if (row == null) return false;
            if (!(oldest && row.deleted())) writer.add(row);
        }
        return true;
    }

    /** Opens the run, or returns null if it has no rows. The caller releases it. */
    @Nullable
    Run finish(long newestMicros) throws IOException {
        RunInfo info = writer.finish(newestMicros);
        if (info == null) return null;
        Run run = directory.openNew(info, file);
        kept = true;
        try {
            directory.memory.choose();
            run.load(directory.readers);
        } catch (RuntimeException e) {
            run.release();
            throw e;
        }
        return run;
    }

    @Override
    public void close() {
        try {
            writer.close();
            if (!kept) Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.warn("Could not remove {}; the next start will: {}", file, e.toString());
        }
    }
}
