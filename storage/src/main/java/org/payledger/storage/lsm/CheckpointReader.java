package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.payledger.storage.lsm.run.Shape;

/** Reads a checkpoint's files without loading a store. It suits reading in order, and opens only the runs that it needs. For one thread. */
public final class CheckpointReader implements StoreReader, AutoCloseable {
    private final Path checkpoint;
    private final Manifest manifest;
    private final Map<RunInfo, Run> open = new HashMap<>();
    private final JournalPage.Reader page = new JournalPage.Reader();

    public CheckpointReader(Path checkpoint) throws IOException {
        this.checkpoint = checkpoint;
        manifest = Manifest.ofCheckpoint(checkpoint);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return get(Shape.ALL.get(table.ordinal()), key);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        Cursor rows = rows(Shape.ALL.get(table.ordinal()), from, Long.MAX_VALUE);
        for (Row row = rows.next(); row != null; row = rows.next()) {
            if (!row.deleted() && !visitor.visit(row.copyKey(), row.copyValue())) return;
        }
    }

    @Override
    public long lastPosition() {
        return manifest.lastPosition();
    }

    @Override
    public byte[] read(long position) {
        if (position > manifest.lastPosition() - manifest.journalTail().size())
            return manifest.journalTail().get(JournalPage.indexOf(position));
        if (!page.holds(position)) {
            byte[] records = get(Shape.ALL.get(Shape.JOURNAL), JournalPage.key(position));
            if (records == null) throw new DamagedStore(checkpoint, "journal position " + position + " is missing");
            page.open(position, ByteBuffer.wrap(records));
        }
        var record = new Slice();
        page.record(position, record);
        return Arrays.copyOfRange(record.bytes, record.offset, record.offset + record.length);
    }

    @Override
    public void close() throws IOException {
        for (Run run : open.values())
            run.close();
    }

    private byte @Nullable [] get(Shape shape, byte[] key) {
        Row row = rows(shape, key, Bytes.prefix(key, 0, key.length)).next();
        return row == null || row.deleted() || row.compareKey(key, 0, key.length) != 0 ? null : row.copyValue();
    }

    /** Closes the tree's other runs, since a journal has thousands. */
    private Cursor rows(Shape shape, byte[] from, long lastPrefix) {
        long firstPrefix = Bytes.prefix(from, 0, from.length);
        List<Run> runs = new ArrayList<>();
        try {
            for (RunInfo info : manifest.runs()) {
                if (!info.tree().equals(shape.name())) continue;
                if (firstPrefix <= info.highestPrefix() && info.lowestPrefix() <= lastPrefix) runs.add(opened(info));
                else if (open.containsKey(info)) open.remove(info).close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Run.merged(runs, from);
    }

    private Run opened(RunInfo info) throws IOException {
        Run run = open.get(info);
        if (run != null) return run;
        Path file = checkpoint.resolve(info.file());
        if (Files.notExists(file) && Stub.standsFor(file))
            throw new IOException("a restore has yet to fetch " + info.file());
        run = Run.alone(file, info);
        open.put(info, run);
        return run;
    }
}
