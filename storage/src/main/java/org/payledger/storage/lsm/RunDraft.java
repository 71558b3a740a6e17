package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.RunSum;
import org.payledger.storage.lsm.run.RunWriter;
import org.payledger.storage.lsm.run.Segment;
import org.payledger.storage.lsm.run.Shape;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A run that is being written, some rows at a time. Closing it deletes its file, unless a tree has taken the run. */
final class RunDraft implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunDraft.class);
    /** Reading a row back is so many times as quick as writing it. */
    private static final int READ_PER_WRITTEN = 4;

    final RunWriter writer;

    private final StoreDirectory directory;
    private final Path file;
    private final Shape shape;
    private boolean isWritten;
    /** The sum of the tombstones that were left out. */
    private long dropped;
    private @Nullable Run run;
    private @Nullable RunSum readBack;

    RunDraft(Tree tree, long maxRows, boolean whole, @Nullable Segment segment)
            throws IOException {
        directory = tree.directory;
        shape = tree.shape;
        file = directory.newRunFile(shape.name());
        writer = new RunWriter(shape, shape.layout(maxRows, whole, tree.resident), file, maxRows, segment);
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
            if (oldest && row.deleted()) dropped += row.term();
            else
                writer.add(row);
        }
        return true;
    }

    /**
     * Completes the file, and then reads some of it back with each call. Returns whether that has ended. The journal's runs are
     * not read back.
     */
    boolean finish(long newestMicros) throws IOException {
        if (!isWritten) open(writer.finish(newestMicros));
        if (run == null || readBack == null) return true;
        run.sum = readBack.advance(READ_PER_WRITTEN * shape.rowsPerStep());
        return run.sum.isPresent();
    }

    private void open(@Nullable RunInfo info) throws IOException {
        isWritten = true;
        if (info == null) return;
        run = directory.openNew(info, file);
        directory.memory.choose();
        run.load(directory.readers);
        // Asking the filters of reservations would cost as much as all the rest.
        if (shape.use() != Shape.Use.LOG) readBack = new RunSum(run, shape.use() != Shape.Use.RANDOM);
    }

    /** By how much the finished run differs from the sum of the rows that it was offered. */
    long excessOver(long offered) {
        if (shape.use() == Shape.Use.LOG) return 0;
        return (run == null ? 0 : run.sum.orElseThrow()) + dropped - offered;
    }

    /** The finished run, or null if it has no rows. It is good until the draft is closed. */
    @Nullable
    Run run() {
        return run;
    }

    /** The size of its file, once it is finished. */
    long fileBytes() {
        return run == null ? 0 : run.info.fileBytes();
    }

    @Override
    public void close() {
        if (run != null) run.release();
        try {
            writer.close();
            if (run == null) Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.warn("Could not remove {}; the next start will: {}", file, e.toString());
        }
    }
}
