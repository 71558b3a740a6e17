package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Entry;
import org.payledger.storage.files.Disk;

/**
 * Segments of committed entries that a log has given up, but that the state machine or a peer still wants. Each lies in a
 * directory that is named by its first and last entry, so opening the shelf reads only those names. One thread at a time may
 * change it, and any may read it.
 */
final class Shelf {
    private static final class Kept {
        final long first;
        final long last;
        final Path place;
        /** Negative until it has been measured. */
        long bytes = -1;
        /** Where its entries lie. Only the segments that were read last have this. */
        volatile @Nullable List<Extent> extents;

        Kept(long first, long last, Path place) {
            this.first = first;
            this.last = last;
            this.place = place;
        }
    }

    private record Extent(int offset, int length) {}

    private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");
    /** Enough for each of four followers and the archive to read its own. */
    private static final int INDEXED_SEGMENTS = 5;

    private final Path directory;
    private final NavigableMap<Long, Kept> byLast = new ConcurrentSkipListMap<>();
    private final List<Kept> indexed = new ArrayList<>();
    /** The first entry after the latest gap. */
    private volatile long unbrokenFrom;

    Shelf(Path log) throws IOException {
        directory = directoryIn(log);
        if (!Files.isDirectory(directory)) return;
        NavigableMap<Long, Kept> found = new ConcurrentSkipListMap<>();
        for (Path place : Disk.list(directory)) {
            Matcher name = NAME.matcher(place.getFileName().toString());
            if (!name.matches()) continue;
            long last = Long.parseLong(name.group(2));
            found.put(last, new Kept(Long.parseLong(name.group(1)), last, place));
        }
        found.values().forEach(this::note);
    }

    static Path directoryIn(Path log) {
        return log.resolve("shelf");
    }

    /** Links the segment's file, which must never be written again. */
    void add(Segment segment, long first, long last) throws IOException {
        Path place = directory.resolve(first + "-" + last);
        Disk.deleteTree(place);
        Disk.createDirectories(place);
        Files.createLink(Segment.path(place, segment.number), segment.path);
        Disk.sync(place);
        note(new Kept(first, last, place));
    }

    /** The first entry of an unbroken run that leads up to an index, or that index if there is none. */
    long startOfRunTo(long index) {
        Map.Entry<Long, Kept> oldest = byLast.firstEntry();
        if (oldest == null || byLast.ceilingKey(index - 1) == null) return index;
        return Math.min(index, Math.max(oldest.getValue().first, unbrokenFrom));
    }

    /** The size of the segments that hold anything after an index. */
    long bytesAfter(long index) throws IOException {
        long bytes = 0;
        for (Kept kept : byLast.tailMap(index, false).values()) {
            if (kept.bytes < 0) kept.bytes = measure(kept.place);
            bytes += kept.bytes;
        }
        return bytes;
    }

    boolean hasUpTo(long index) {
        return byLast.floorKey(index) != null;
    }

    /** Deletes the oldest segment, and says whether there was one that held nothing after an index. */
    boolean dropOneUpTo(long index) throws IOException {
        if (!hasUpTo(index)) return false;
        Disk.deleteTree(byLast.pollFirstEntry().getValue().place);
        return true;
    }

    /** Reads about so many bytes from the segment that holds an index. The result is empty if none does. */
    List<Entry> read(long from, int bytes, Log.Format earlier) throws IOException {
        Map.Entry<Long, Kept> found = byLast.ceilingEntry(from);
        if (found == null || found.getValue().first > from) return List.of();
        Kept kept = found.getValue();
        List<Path> files = SegmentFiles.in(kept.place);
        if (files.isEmpty()) return List.of();

        try (var segment = Segment.toRead(kept.place, Segment.number(files.getFirst()))) {
            List<Extent> extents = extentsOf(kept, segment, earlier);
            List<Entry> entries = new ArrayList<>();
            for (int at = (int) (from - kept.first), left = bytes; at < extents.size() && left > 0; at++) {
                Extent extent = extents.get(at);
                entries.add(Log.read(segment, extent.offset, extent.length, kept.first + at, earlier));
                left -= extent.length;
            }
            return entries;
        }
    }

    private List<Extent> extentsOf(Kept kept, Segment segment, Log.Format earlier) throws IOException {
        List<Extent> known = kept.extents;
        if (known != null) return known;

        var scan = new Scan(earlier);
        scan.read(segment);
        List<Extent> extents = new ArrayList<>();
        for (long index = kept.first; index <= kept.last; index++) {
            Contents.Slot slot = scan.contents.slot(index);
            if (slot == null) throw new Damaged(segment.path, "it lacks entry " + index);
            extents.add(new Extent(slot.offset(), slot.length()));
        }
        synchronized (indexed) {
            kept.extents = extents;
            indexed.add(kept);
            if (indexed.size() > INDEXED_SEGMENTS) indexed.removeFirst().extents = null;
        }
        return extents;
    }

    private void note(Kept kept) {
        if (byLast.ceilingKey(kept.first - 1) == null) unbrokenFrom = kept.first;
        byLast.put(kept.last, kept);
    }

    private static long measure(Path place) throws IOException {
        long bytes = 0;
        try {
            for (Path file : Disk.list(place))
                bytes += Files.size(file);
        } catch (NoSuchFileException _) {
            // Somebody has made room.
        }
        return bytes;
    }
}
