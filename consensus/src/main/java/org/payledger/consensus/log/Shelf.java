package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.consensus.core.Entry;
import org.payledger.storage.files.Disk;

/**
 * Segments of committed entries that a log has given up, but that its state machine still wants. They have no index in memory, so
 * each read scans one. Each lies in a directory that is named by its first and last entry.
 */
final class Shelf {
    private record Kept(long first, long last, Path file, long bytes) {}

    private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    private final Path directory;
    private final NavigableMap<Long, Kept> byLast = new ConcurrentSkipListMap<>();

    Shelf(Path log) throws IOException {
        directory = log.resolve("shelf");
        if (!Files.isDirectory(directory)) return;
        for (Path place : Disk.list(directory)) {
            Matcher name = NAME.matcher(place.getFileName().toString());
            if (!name.matches()) continue;
            for (Path file : Disk.list(place))
                note(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), file);
        }
    }

    /** Links the segment's file, which must never be written again. */
    void add(Segment segment, long first, long last) throws IOException {
        Path place = directory.resolve(first + "-" + last);
        Disk.deleteTree(place);
        Disk.createDirectories(place);
        note(first, last, Files.createLink(Segment.path(place, segment.number), segment.path));
        Disk.sync(place);
    }

    long bytes() {
        return byLast.values().stream().mapToLong(Kept::bytes).sum();
    }

    boolean hasUpTo(long index) {
        return byLast.floorKey(index) != null;
    }

    /** Deletes the segments that hold nothing after an index. */
    void dropUpTo(long index) throws IOException {
        while (hasUpTo(index))
            Disk.deleteTree(byLast.pollFirstEntry().getValue().file.resolveSibling(""));
    }

    /** Reads from the segment that holds an index. The result is empty if none does. */
    List<Entry> read(long from, int bytes, Log.Format earlier) throws IOException {
        Map.Entry<Long, Kept> found = byLast.ceilingEntry(from);
        if (found == null || found.getValue().first > from) return List.of();
        Path file = found.getValue().file;
        try (var segment = new Segment(file.resolveSibling(""), Segment.number(file))) {
            var scan = new Scan(earlier);
            scan.read(segment);
            return Log.read(scan.contents, from, found.getKey(), bytes, earlier);
        }
    }

    private void note(long first, long last, Path file) throws IOException {
        byLast.put(last, new Kept(first, last, file, Files.size(file)));
    }
}
