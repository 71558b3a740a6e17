package org.payledger.consensus.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;

/**
 * One replica's log. Every change is durable when its method returns. Any thread may call it, and reads do not wait for
 * writes. After a write has failed, every later one fails too.
 */
public final class Log implements Closeable {
    private static final int MAX_ZEROS_AHEAD = 1 << 20;

    private final Device device;
    private final int segmentBytes;
    private final SegmentFiles files;
    private final Contents contents;
    private final Change.Start identity;
    private final ReentrantLock writing = new ReentrantLock();
    private final Batch batch = new Batch();
    private volatile @Nullable Segment active;
    private @Nullable Witness witness;
    private @Nullable IOException failure;
    private volatile long serial;
    private volatile long unsealedSerial;
    private volatile boolean persisting;

    private Log(Device device, int segmentBytes, SegmentFiles files, Scan scan, Change.Start identity) {
        this.device = device;
        this.segmentBytes = segmentBytes;
        this.files = files;
        this.identity = identity;
        contents = scan.contents;
        serial = scan.serial;
    }

    /** Makes a log where there is none, all at once, holding the given entries from an index. */
    public static void create(Path directory, Member self, long firstIndex, List<Entry> entries) throws IOException {
        Path draft = directory.resolveSibling(directory.getFileName() + ".draft");
        Disk.deleteTree(draft);
        Disk.createDirectories(draft);
        Vote vote = entries.isEmpty() ? Vote.NONE : new Vote(entries.getLast().term(), null);
        var identity = new Change.Start(new SecureRandom().nextLong(), self, vote, firstIndex);
        try (Log log = new Log(Device.REAL, Batch.PAGE_BYTES, new SegmentFiles(draft), new Scan(), identity)) {
            log.append(entries);
        }
        Files.move(draft, directory, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(directory.toAbsolutePath().resolveSibling("."));
    }

    /**
     * Reads and checks a whole log, and drops a torn last batch.
     *
     * @throws Damaged if anything else is wrong with it
     */
    public static Log open(Path directory, Device device, int segmentBytes) throws IOException {
        SegmentFiles files = new SegmentFiles(directory);
        try {
            Scan scan = new Scan();
            files.load(scan);
            Change.Start identity = scan.contents.restate();
            if (identity == null) throw new Damaged(directory, "it holds no sound batch");
            return new Log(device, segmentBytes, files, scan, identity);
        } catch (IOException | RuntimeException e) {
            files.close();
            throw e;
        }
    }

    public Member self() {
        return identity.self();
    }

    /** How many batches this log has ever made durable. A copy of the log that is older has a lower count. */
    public long serial() {
        return serial;
    }

    /** The serial that a witness saw this log reach since the machine booted. */
    public OptionalLong witnessed(Path witnessFile) throws IOException {
        return Witness.read(witnessFile, identity.logId());
    }

    /** From now on keeps a witness, which says that this log holds every promise that its replica has made. */
    public void vouch(Path witnessFile) throws IOException {
        writing.lock();
        try {
            witness = Witness.start(witnessFile, identity.logId(), serial);
        } finally {
            writing.unlock();
        }
    }

    public Vote vote() {
        return contents.vote();
    }

    public long firstIndex() {
        return contents.firstIndex();
    }

    public long lastIndex() {
        return contents.lastIndex();
    }

    /** The last entry, or {@link Position#START} if there is none. */
    public Position last() {
        return contents.last();
    }

    /** The term of an entry, or 0 if the log does not hold it. */
    public long term(long index) {
        Contents.Slot slot = contents.slot(index);
        return slot == null ? 0 : slot.term();
    }

    public long bytesAfter(long index) {
        return contents.bytesAfter(index);
    }

    /** The last change of members at or before an index. */
    public Entry.@Nullable Members membersAt(long index) {
        return contents.membersAt(index);
    }

    public List<Entry.Members> memberChanges() {
        return contents.memberChanges();
    }

    /** The serial of the batch that is waiting for the disk now, or 0. */
    public long waitingSerial() {
        return persisting ? serial + 1 : 0;
    }

    /** Reads and checks an entry. Returns null if the log does not hold it. */
    public @Nullable Entry read(long index) throws IOException {
        Contents.Slot slot = contents.slot(index);
        if (slot == null) return null;
        if (slot.length() == 0) return contents.membersAt(index);
        Segment segment = slot.segment();
        ByteBuffer body = Batch.body(segment.read(slot.offset(), slot.length()), 0, segment.number, slot.offset());
        if (body == null) throw new Damaged(segment.path, "entry " + index + " fails its checksum");
        return new Entry.Data(slot.term(), index, body.position(1 + 2 * Long.BYTES).slice());
    }

    /** Appends entries that follow the last one. */
    public void append(List<? extends Entry> entries) throws IOException {
        write(entries, null);
    }

    public void vote(Vote vote) throws IOException {
        write(List.of(), new Change.Voted(vote));
    }

    /** Removes the entries above an index. */
    public void cutAfter(long index) throws IOException {
        write(List.of(), new Change.Cut(index + 1));
    }

    /** Removes every entry, and continues at an index. */
    public void reset(long nextIndex) throws IOException {
        write(List.of(), new Change.Reset(nextIndex));
    }

    /**
     * Makes this the log of a new member that is the only one in its group, and closes it. The log keeps its entries,
     * and a witness vouches for it.
     */
    public void refound(Member sole, long term, Path witnessFile) throws IOException {
        var start = new Change.Start(new SecureRandom().nextLong(), sole, new Vote(term, null), lastIndex() + 1);
        write(List.of(new Entry.Members(term, start.nextIndex(), Configuration.of(List.of(sole)))), start);
        close();
        Witness.start(witnessFile, start.logId(), serial);
    }

    /**
     * Writes an empty batch if the last one held anything. Damage to that one can then be told from a torn write even
     * without a witness. Does nothing if another write is under way.
     */
    public void seal() throws IOException {
        if (unsealedSerial != serial || !writing.tryLock()) return;
        try {
            if (failure == null && unsealedSerial != 0) write(List.of(), null);
        } finally {
            writing.unlock();
        }
    }

    /** Gives up the files that hold only entries below an index. Only one thread may call this. */
    public void dropBefore(long index) throws IOException {
        for (Segment oldest; (oldest = files.obsolete(index)) != null;) {
            contents.forget(oldest);
            files.retireOldest();
        }
    }

    /**
     * Makes the next file ready once the log is in real use, so that no write has to grow one. Only the thread that
     * calls {@link #dropBefore} may call this.
     */
    public void prepare() throws IOException {
        Segment current = active;
        boolean inUse = current != null && current.end > Math.min(MAX_ZEROS_AHEAD, segmentBytes / 2);
        if (inUse && !files.hasSpare()) files.addSpare(segmentBytes);
    }

    @Override
    public void close() throws IOException {
        writing.lock();
        try (files) {
            seal();
        } finally {
            failure = new IOException("the log is closed");
            writing.unlock();
        }
    }

    private void write(List<? extends Entry> entries, @Nullable Change change) throws IOException {
        writing.lock();
        try {
            if (failure != null) throw new IOException(failure.getMessage(), failure);
            persisting = true;
            writeBatch(entries, change);
        } catch (IOException e) {
            if (failure == null) failure = e;
            throw e;
        } finally {
            persisting = false;
            writing.unlock();
        }
    }

    private void writeBatch(List<? extends Entry> entries, @Nullable Change change) throws IOException {
        // Each run starts a new segment, so nothing is ever written over a torn batch.
        if (active == null || active.end >= segmentBytes || (wouldGrow(active, entries) && files.hasSpare())) {
            active = files.next();
        }
        Segment segment = active;
        batch.begin(segment.number, segment.end);
        Change.Start start = segment.end > 0 ? null : Objects.requireNonNullElse(contents.restate(), identity);
        if (start != null) batch.add(start);
        if (change != null) batch.add(change);
        int[] offsets = new int[entries.size() + 1];
        long nextIndex = start != null ? start.nextIndex() : contents.lastIndex() + 1;
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            if (entry.index() != nextIndex + i) {
                throw new IllegalStateException("entry " + entry.index() + " is not entry " + (nextIndex + i));
            }
            offsets[i] = batch.offset();
            switch (entry) {
                case Entry.Data data -> batch.add(data);
                case Entry.Members members -> batch.add(record(members));
            }
        }
        offsets[entries.size()] = batch.offset();
        persist(segment);
        if (start != null) contents.add(start, segment);
        if (change != null) contents.add(change, segment);
        for (int i = 0; i < entries.size(); i++) {
            switch (entries.get(i)) {
                case Entry.Data data ->
                    contents.add(data.term(), data.index(), segment, offsets[i], offsets[i + 1] - offsets[i]);
                case Entry.Members members -> contents.add(record(members), segment);
            }
        }
        if (change != null || !entries.isEmpty()) unsealedSerial = serial;
    }

    /** Errs towards yes, by allowing a page for all that is not the entries' data. */
    private static boolean wouldGrow(Segment segment, List<? extends Entry> entries) {
        long end = (long) segment.end + Batch.PAGE_BYTES;
        for (Entry entry : entries) {
            if (entry instanceof Entry.Data data) end += data.bytes().remaining();
        }
        return segment.end > 0 && end > segment.allocated;
    }

    private void persist(Segment segment) throws IOException {
        int end = Batch.roundUp(batch.offset());
        int zerosUpTo = end <= segment.allocated ? 0 : Math.min(segmentBytes, end + Math.min(end, MAX_ZEROS_AHEAD));
        ByteBuffer bytes = batch.finish(serial + 1, zerosUpTo);
        segment.allocated = Math.max(segment.allocated, segment.end + bytes.remaining());
        try {
            device.persist(segment.channel, bytes, segment.end);
        } catch (IOException e) {
            // After a failed fsync the page cache may show bytes that are not on the disk and never will be.
            try {
                segment.channel.truncate(segment.end);
            } catch (IOException _) {
                throw new Damaged(segment.path, "a failed write cannot be taken back (" + e.getMessage() + ")");
            }
            throw new IOException("cannot write " + segment.path + ": " + e.getMessage(), e);
        }
        segment.end = end;
        long written = serial + 1;
        serial = written;
        if (witness != null) witness.raise(written);
    }

    private static Change record(Entry.Members members) {
        return new Change.Reconfigured(members.term(), members.index(), members.configuration());
    }
}
