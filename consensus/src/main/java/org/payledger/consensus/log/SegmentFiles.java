package org.payledger.consensus.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;

/**
 * The files of a log. Old ones are renamed to future numbers and written over, because syncing a file that does not
 * grow is several times cheaper.
 */
final class SegmentFiles implements Closeable {
    private static final int MAX_SPARES = 10;
    private static final String DRAFT = "spare.draft";
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10).asReadOnlyBuffer();

    private final Path directory;
    private final Deque<Segment> used = new ArrayDeque<>();
    private final Deque<Long> spares = new ArrayDeque<>();
    /** Files that seem to hold nothing. One may be damaged, so they stay until the log has been accepted and is written. */
    private final Deque<Path> blank = new ArrayDeque<>();
    private long highestNumber;

    SegmentFiles(Path directory) {
        this.directory = directory;
    }

    /** Oldest first. */
    static List<Path> in(Path directory) throws IOException {
        return Disk.list(directory).stream().filter(file -> file.getFileName().toString().matches(Segment.NAME_PATTERN))
                .toList();
    }

    /** After a {@link #load} has failed, the number of the file that it had reached. */
    synchronized long highestNumber() {
        return highestNumber;
    }

    /** Reads every file from a number on. */
    synchronized void load(Scan scan, long firstNumber) throws IOException {
        boolean pastTheEnd = false;
        for (Path file : in(directory)) {
            if (Segment.number(file) < firstNumber) continue;
            Segment segment = new Segment(directory, Segment.number(file));
            used.add(segment);
            highestNumber = segment.number;
            // The first blank file may only look blank, having lost its first page.
            if (!pastTheEnd || Scan.isStarted(segment)) scan.read(segment);
            pastTheEnd = segment.end == 0;
            if (pastTheEnd) {
                used.removeLast().close();
                blank.add(file);
            }
        }
        if (!used.isEmpty()) {
            // The last batch may be only in the page cache. If its fsync failed, no later one would write it.
            Segment last = used.getLast();
            Segment.persist(last.channel, last.read(scan.lastBatch, last.end - scan.lastBatch), scan.lastBatch);
        }
    }

    /** Starts the next segment. */
    Segment next() throws IOException {
        Long spare;
        long number;
        synchronized (this) {
            while (!blank.isEmpty())
                Files.delete(blank.remove());
            spare = spares.poll();
            number = spare != null ? spare : ++highestNumber;
        }
        Segment segment = new Segment(directory, number);
        synchronized (this) {
            used.add(segment);
        }
        if (spare == null) Disk.sync(directory);
        return segment;
    }

    /** The oldest segment, if it holds only entries below an index and a later one has been written to. */
    synchronized @Nullable Segment obsolete(long firstIndexKept) {
        if (used.size() < 2 || used.getFirst().highestIndex >= firstIndexKept) return null;
        return used.stream().skip(1).anyMatch(later -> later.end > 0) ? used.getFirst() : null;
    }

    /** Reads back what has been written, and passes over a segment that is retired meanwhile. */
    void check() throws IOException {
        for (Segment segment : inUse()) {
            try {
                Scan.check(segment, segment.end);
            } catch (Damaged damage) {
                if (inUse().contains(segment)) throw damage;
            }
        }
    }

    private synchronized List<Segment> inUse() {
        return List.copyOf(used);
    }

    synchronized boolean hasSpare() {
        return !spares.isEmpty();
    }

    /** Writes a file of zeros for later, in pieces, so that the disk is never busy with it for long. */
    void addSpare(int bytes) throws IOException {
        Path draft = directory.resolve(DRAFT);
        try (FileChannel file = FileChannel.open(draft, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (int at = 0; at < bytes; at += ZEROS.capacity())
                Segment.persist(file, ZEROS.slice(0, Math.min(ZEROS.capacity(), bytes - at)), at);
        }
        recycle(draft);
    }

    /** Takes the oldest segment out of the log. Only one thread may call this and {@link #addSpare}. */
    void retireOldest(boolean reuses) throws IOException {
        Segment oldest;
        synchronized (this) {
            oldest = used.removeFirst();
        }
        oldest.close();
        if (reuses) {
            recycle(oldest.path);
        } else {
            Files.delete(oldest.path);
            Disk.sync(directory);
        }
    }

    private void recycle(Path file) throws IOException {
        long number;
        synchronized (this) {
            number = ++highestNumber;
        }
        // Under a new number its batches fail their checksums, so it is blank if a power loss brings it back.
        Path spare = Files.move(file, Segment.path(directory, number));
        Disk.sync(directory);
        synchronized (this) {
            // Files are used in the order of their numbers, so a spare that was overtaken meanwhile is of no use.
            if (number == highestNumber && spares.size() < MAX_SPARES) {
                spares.add(number);
                return;
            }
        }
        Files.delete(spare);
    }

    @Override
    public synchronized void close() throws IOException {
        for (Segment segment : used)
            segment.close();
    }
}
