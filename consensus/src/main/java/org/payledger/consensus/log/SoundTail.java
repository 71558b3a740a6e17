package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.storage.files.Disk;

/**
 * What a closed log holds after its last bad batch, from a given entry on. That entry's hash covers all before it, and the batches that
 * follow give the replica's state. So beside a checkpoint that ends with that entry, it is all that the replica has promised.
 */
final class SoundTail {
    /** They are copied in one batch. */
    private static final int MOST_BYTES = 64 << 20;

    private final Position first;
    private final Log.Format earlier;
    private final List<Entry> entries = new ArrayList<>();
    private Change.@Nullable Start identity;
    private @Nullable HardState state;
    private long commit;
    private long serial;
    private long bytes;

    private SoundTail(Position first, Log.Format earlier) {
        this.first = first;
        this.earlier = earlier;
    }

    /** Copies it into a new last file, which is a whole log. Returns false, and writes nothing, if there is no such tail. */
    static boolean copy(Lineage lineage, Position first, Path directory, Log.Format earlier) throws IOException {
        var tail = new SoundTail(first, earlier);
        long number = 0;
        for (Path file : SegmentFiles.in(directory)) {
            number = Segment.number(file);
            try (Segment segment = Segment.toRead(directory, number)) {
                tail.read(segment);
            }
        }
        return tail.write(lineage, directory, number + 1);
    }

    private void read(Segment segment) throws IOException {
        Window file = new Window(segment, segment.channel);
        boolean followsBadPage = false;
        boolean isIdentified = false;
        for (int offset = 0; offset < segment.allocated;) {
            Scan.Header header = Scan.header(file, offset, segment);
            // Even a torn batch shows that the one before it had been synced.
            if (header != null && (followsBadPage || header.serial() != serial + 1)) forget();
            // A file's first batch says whose log it is, and no later one does.
            if (header != null && offset > 0 && !isIdentified) identity = null;
            followsBadPage = header == null || !Scan.isSound(file, offset, header);
            isIdentified |= offset == 0 && !followsBadPage;
            offset = header == null || followsBadPage ? offset + Batch.PAGE_BYTES : add(file, offset, header);
        }
    }

    /** Returns where the next batch begins. */
    private int add(Window file, int offset, Scan.Header header) throws IOException {
        int at = offset + Batch.HEADER_BYTES;
        for (int end = at + header.recordBytes(); at < end;) {
            ByteBuffer record = Objects.requireNonNull(file.body(at, end), "a record has changed as it was read");
            at += Batch.FRAME_BYTES + record.remaining();
            add(Batch.decode(record, earlier));
        }
        serial = header.serial();
        return Batch.roundUp(at);
    }

    private void add(Change change) {
        switch (change) {
            case Change.Start start -> {
                identity = start;
                state = start.state();
            }
            case Change.Stated(HardState stated) -> state = stated;
            case Change.Committed(long index) -> commit = Math.max(commit, index);
            case Change.Appended(Entry entry) -> {
                if (entries.isEmpty() && (identity == null || !entry.position().equals(first))) return;
                bytes = (entries.isEmpty() ? 0 : bytes) + entry.data().length;
                entries.add(entry);
                if (bytes > MOST_BYTES) entries.clear();
            }
            case Change.Cut(long nextIndex) -> entries.removeIf(entry -> entry.index() >= nextIndex);
            case Change.Reset _ -> entries.clear();
        }
    }

    private void forget() {
        state = null;
        entries.clear();
    }

    /** The batch takes the last one's serial, so that the freshness marker judges the log as it would have. */
    private boolean write(Lineage lineage, Path directory, long number) throws IOException {
        if (identity == null || state == null || !state.lineage().equals(lineage) || entries.isEmpty()) return false;
        var batch = new Batch();
        batch.begin(number, 0);
        batch.add(new Change.Start(identity.logId(), identity.node(), state, first.index()));
        entries.forEach(batch::add);
        batch.add(new Change.Committed(commit));
        try (Segment segment = new Segment(directory, number)) {
            Segment.persist(segment.channel, batch.finish(serial, 0), 0);
        }
        Disk.sync(directory);
        return true;
    }
}
