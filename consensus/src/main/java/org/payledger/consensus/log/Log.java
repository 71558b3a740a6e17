package org.payledger.consensus.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Position;
import org.payledger.storage.files.Disk;

/**
 * One replica's log. Every change is durable when its method returns. One write runs at a time, and beside it any reads
 * and one call of {@link #tidy}. After a write has failed, every later one fails too.
 */
public final class Log implements Closeable {
    /** Reads the records of an earlier release, which share this one's framing. */
    @FunctionalInterface
    public interface Format {
        Change decode(ByteBuffer record);

        /** Copies what has not been read of a record. */
        static byte[] rest(ByteBuffer record) {
            byte[] bytes = new byte[record.remaining()];
            record.get(bytes);
            return bytes;
        }
    }

    private static final int MAX_ZEROS_AHEAD = 1 << 20;
    /** Thousands of shelved files may become needless at once, and other work must not wait until all are deleted. */
    private static final int MOST_DROPPED = 16;

    private final int segmentBytes;
    private final SegmentFiles files;
    private final Shelf shelf;
    private final Format earlier;
    private final Contents contents;
    private Change.Start identity;
    private final boolean fromEarlierRelease;
    private final Batch batch = new Batch();
    private volatile @Nullable Segment active;
    private boolean failed;
    private long serial;

    private Log(int segmentBytes, SegmentFiles files, Shelf shelf, Scan scan, Format earlier, Change.Start identity) {
        this.shelf = shelf;
        this.segmentBytes = segmentBytes;
        this.files = files;
        this.earlier = earlier;
        this.identity = identity;
        contents = scan.contents;
        serial = scan.serial;
        fromEarlierRelease = scan.version < Batch.VERSION;
    }

    /** Makes a log where there is none, all at once. The entries are committed. Whoever opens it syncs its name. */
    public static void create(Path directory, Change.Start identity, List<Entry> entries) throws IOException {
        Path draft = directory.resolveSibling(directory.getFileName() + ".draft");
        Disk.deleteTree(draft);
        Disk.createDirectories(draft);
        Format none = _ -> identity;
        try (Log log = new Log(Batch.PAGE_BYTES, new SegmentFiles(draft), new Shelf(draft), new Scan(none), none,
                identity)) {
            List<Change> changes = new ArrayList<>();
            entries.forEach(entry -> changes.add(new Change.Appended(entry)));
            changes.add(new Change.Committed(identity.nextIndex() + entries.size() - 1));
            log.write(changes);
            // Damage to the first batch can then be told from a torn write.
            log.write(List.of());
        }
        Files.move(draft, directory, StandardCopyOption.ATOMIC_MOVE);

    }

    /**
     * Reads and checks a whole log, and drops a torn last batch.
     *
     * @throws Damaged if anything else is wrong with it
     */
    public static Log open(Path directory, int segmentBytes, Format earlier) throws IOException {
        SegmentFiles files = new SegmentFiles(directory);
        try {
            Scan scan = new Scan(earlier);
            files.load(scan, 0);
            Change.Start identity = scan.contents.restate();
            if (identity == null) throw new Damaged(directory, "it holds no sound batch");
            return new Log(segmentBytes, files, new Shelf(directory), scan, earlier, identity);
        } catch (IOException | RuntimeException e) {
            files.close();
            throw e;
        }
    }

    /** The upper half stays for the log's whole life, and the lower half changes when it {@linkplain #fork forks}. */
    public long id() {
        return identity.logId();
    }

    /**
     * Changes the id from the next write on, since the log may be an old copy. Another copy that went on from the same
     * point could otherwise pass for this one once their serials meet.
     */
    public void fork(int nonce) {
        identity = new Change.Start(identity.logId() ^ Integer.toUnsignedLong(nonce), identity.node(), identity.state(),
                identity.nextIndex());
        active = null;
    }

    /** The node whose log this is. */
    public int node() {
        return identity.node();
    }

    /** Whether an earlier release was the last to write it, as of when it was opened. */
    public boolean isFromEarlierRelease() {
        return fromEarlierRelease;
    }

    /** How many batches this log has ever made durable. A copy of the log that is older has a lower count. */
    public long serial() {
        return serial;
    }

    public HardState state() {
        return contents.state();
    }

    public long commit() {
        return contents.commit();
    }

    public long firstIndex() {
        return contents.firstIndex();
    }

    public List<Entry.Summary> summaries() {
        return contents.summaries();
    }

    /** The position at an index, or null if the log does not hold it. */
    public @Nullable Position at(long index) {
        Contents.Slot slot = contents.slot(index);
        return slot == null ? null : slot.entry().position();
    }

    /** The last entry, or null if there is none. */
    public @Nullable Position last() {
        return at(contents.lastIndex());
    }

    /** What the entries after an index take on disk. It does not block. */
    public long bytesAfter(long index) {
        return contents.bytesAfter(index);
    }

    /** Reads and checks a range of entries, up to the first that the log no longer holds. */
    public List<Entry> read(long from, long to) throws IOException {
        return read(contents, from, to, Long.MAX_VALUE, earlier);
    }

    /**
     * Reads about so many bytes of the entries up to a committed one, even if they have been {@linkplain #shelve shelved}. The
     * result is empty if the first has gone.
     */
    public List<Entry> readOld(long from, Position committed, int bytes) throws IOException {
        List<Entry> entries = leadsTo(committed) ? read(contents, from, committed.index(), bytes, earlier) : List.of();
        return entries.isEmpty() ? shelf.read(from, bytes, earlier) : entries;
    }

    /** A log that a leader's checkpoint is about to replace may hold entries that were never committed. */
    private boolean leadsTo(Position committed) {
        return committed.equals(at(committed.index()));
    }

    static List<Entry> read(Contents contents, long from, long to, long bytes, Format earlier) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (long index = from, left = bytes; index <= to && left > 0; index++) {
            Contents.Slot slot = contents.slot(index);
            if (slot == null) break;
            left -= slot.length();
            try {
                entries.add(read(slot.segment(), slot.offset(), slot.length(), index, earlier));
            } catch (ClosedChannelException e) {
                if (contents.slot(index) != null) throw e;
                break;
            }
        }
        return entries;
    }

    /**
     * Tests every checksum, opening each file afresh. Any thread may call it at any time.
     *
     * @throws Damaged if the log could not be opened whole again
     */
    public void check() throws IOException {
        files.check();
    }

    /** Writes one batch. The entries replace any that the log has from the first one's index on. */
    public void write(HardState state, long commit, List<Entry> entries) throws IOException {
        List<Change> changes = new ArrayList<>(entries.size() + 3);
        // With the state beside them, entries are of use even if an earlier batch is damaged.
        if (!entries.isEmpty() || !state.equals(contents.state())) changes.add(new Change.Stated(state));
        if (!entries.isEmpty() && entries.getFirst().index() <= contents.lastIndex()) {
            changes.add(new Change.Cut(entries.getFirst().index()));
        }
        for (Entry entry : entries)
            changes.add(new Change.Appended(entry));
        changes.add(new Change.Committed(commit));
        write(changes);
    }

    /** Removes every entry, and continues at an index. */
    public void reset(long nextIndex) throws IOException {
        write(List.of(new Change.Reset(nextIndex)));
    }

    /** Whether {@link #tidy} has anything to do. It does not block. */
    public boolean isUntidy(long firstIndexKept) {
        return active != null && (files.obsolete(firstIndexKept) != null || needsSpare());
    }

    /**
     * Gives up the files that hold only entries below an index. Once the log is in real use it also makes the next file
     * ready, so that no write has to grow one.
     */
    public void tidy(long firstIndexKept) throws IOException {
        // The first write syncs the directory, in which an earlier run may have been giving up a file.
        if (active == null) return;
        for (Segment oldest; (oldest = files.obsolete(firstIndexKept)) != null;) {
            contents.forget(oldest);
            files.retireOldest(true);
        }
        if (needsSpare()) files.addSpare(segmentBytes);
    }

    /** Whether {@link #shelve} would delete something. It does not block. */
    public boolean hasShelvedUpTo(long wantedAfter) {
        return shelf.hasUpTo(wantedAfter);
    }

    /** The first entry from which {@link #readOld} has them all. It does not block. */
    public long oldestIndex() {
        return shelf.startOfRunTo(contents.firstIndex());
    }

    /** What the entries after an index take on disk, with the shelved ones. Only the thread that shelves may call it. */
    public long bytesKeptAfter(long index) throws IOException {
        return shelf.bytesAfter(index) + bytesAfter(index);
    }

    /** The same for all that is shelved. */
    public long shelvedBytes() throws IOException {
        return shelf.bytesAfter(0);
    }

    /** Deletes shelved files, oldest first, until they take no more than so many bytes. */
    public void shrinkShelfTo(long bytes) throws IOException {
        while (shelvedBytes() > bytes)
            shelf.dropOneUpTo(Long.MAX_VALUE);
    }

    /** Whether a file under a log's directory is a shelved one. */
    public static boolean isShelved(Path directory, Path file) {
        return file.startsWith(Shelf.directoryIn(directory));
    }

    /**
     * Keeps the files with entries after an index, among those that {@link #tidy} is about to give up. It deletes some of those
     * that it no longer keeps.
     */
    public void shelve(Position firstKept, long wantedAfter) throws IOException {
        int dropped = 0;
        while (dropped < MOST_DROPPED && shelf.dropOneUpTo(wantedAfter))
            dropped++;
        if (active == null || !leadsTo(firstKept)) return;
        for (Segment oldest; (oldest = files.obsolete(firstKept.index())) != null;) {
            long last = contents.lastIndexIn(oldest);
            boolean isWanted = last > wantedAfter && last >= contents.firstIndex();
            if (isWanted) shelf.add(oldest, contents.firstIndex(), last);
            contents.forget(oldest);
            files.retireOldest(!isWanted);
        }
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    private boolean needsSpare() {
        Segment current = active;
        return current != null && current.end > Math.min(MAX_ZEROS_AHEAD, segmentBytes / 2) && !files.hasSpare();
    }

    static Entry read(Segment segment, int offset, int length, long index, Format earlier) throws IOException {
        ByteBuffer body = Batch.body(segment.read(offset, length), 0, segment.number, offset);
        if (body != null && Batch.decode(body, earlier) instanceof Change.Appended(Entry entry)) return entry;
        throw new Damaged(segment.path, "entry " + index + " fails its checksum");
    }

    private void write(List<Change> given) throws IOException {
        if (failed) throw new IOException("an earlier write to the log failed");
        // Each run starts a new segment, so nothing is ever written over a torn batch.
        if (active == null || active.end >= segmentBytes || (wouldGrow(active, given) && files.hasSpare())) {
            active = files.next();
        }
        Segment segment = active;
        List<Change> changes = given;
        if (segment.end == 0) {
            changes = new ArrayList<>(given);
            Change.Start start = Objects.requireNonNullElse(contents.restate(), identity);
            changes.addFirst(new Change.Start(identity.logId(), start.node(), start.state(), start.nextIndex()));
        }
        batch.begin(segment.number, segment.end);
        int[] offsets = new int[changes.size() + 1];
        for (int i = 0; i < changes.size(); i++) {
            offsets[i] = batch.offset();
            if (changes.get(i) instanceof Change.Appended(Entry entry)) batch.add(entry);
            else
                batch.add(changes.get(i));
        }
        offsets[changes.size()] = batch.offset();
        int end = persist(segment);
        for (int i = 0; i < changes.size(); i++)
            contents.add(changes.get(i), segment, offsets[i], offsets[i + 1] - offsets[i]);
        segment.end = end;
        serial++;
    }

    /** Errs towards yes, by allowing a page for all that is not the entries' data. */
    private static boolean wouldGrow(Segment segment, List<Change> changes) {
        long end = (long) segment.end + Batch.PAGE_BYTES;
        for (Change change : changes) {
            if (change instanceof Change.Appended(Entry entry)) end += entry.data().length;
        }
        return segment.end > 0 && end > segment.allocated;
    }

    /** Returns where the next batch goes. */
    private int persist(Segment segment) throws IOException {
        int end = Batch.roundUp(batch.offset());
        int zerosUpTo = end <= segment.allocated ? 0 : Math.min(segmentBytes, end + Math.min(end, MAX_ZEROS_AHEAD));
        ByteBuffer bytes = batch.finish(serial + 1, zerosUpTo);
        segment.allocated = Math.max(segment.allocated, segment.end + bytes.remaining());
        try {
            Segment.persist(segment.channel, bytes, segment.end);
        } catch (IOException e) {
            failed = true;
            throw new IOException("cannot write " + segment.path + ": " + e.getMessage(), e);
        }
        return end;
    }
}
