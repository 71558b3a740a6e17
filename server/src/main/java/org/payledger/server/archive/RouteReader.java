package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;

/** Reads back what a restore of one shard needs. It reads a chunk again only if its size or date has changed. */
public final class RouteReader {
    /**
     * Entries whose chunk is missing or damaged.
     *
     * @param before the head of the chunk before them, or null if the checkpoint is at fault or comes just before
     * @param after the head of the next chunk, unless that is bad too
     */
    public record Break(BadObject fault, Chunk.@Nullable Head before, Chunk.@Nullable Head after) {}

    private final ShardArchive archive;
    /** The last index of each chunk that has been found sound. */
    private final Map<ObjectStore.Listed, Long> sound = new HashMap<>();

    public RouteReader(ShardArchive archive) {
        this.archive = archive;
    }

    /** The first thing that is wrong with a checkpoint, or with the log after it and before an index. */
    public Optional<Break> firstBreak(Stretch stretch, Checkpoint.Name from, long endIndex) throws IOException {
        try {
            Checkpoint checkpoint = archive.checkpoint(stretch, from);
            var files = new SharedFiles(archive.store(), archive.files());
            files.requireListed(checkpoint, files.sizes());
        } catch (BadObject e) {
            return Optional.of(new Break(e, null, null));
        }
        return firstBreak(stretch, chunksFrom(stretch, from), from.chunk(), endIndex);
    }

    /**
     * The same for the last chunks before a checkpoint, and for its first, which can be mended only from the one before it.
     *
     * @param earlier the checkpoint before that one. What lies before it is forgotten
     */
    public Optional<Break> firstBreakUpTo(Stretch stretch, Checkpoint.Name earlier, Checkpoint.Name to, int count,
            long endIndex) throws IOException {
        sound.values().removeIf(last -> last < earlier.chunk());
        NavigableMap<Long, ObjectStore.Listed> chunks = chunksFrom(stretch, earlier);
        long start = chunks.headMap(to.chunk(), false).descendingKeySet().stream().skip(count).findFirst()
                .orElse(earlier.chunk());
        return firstBreak(stretch, chunks, start, Math.min(to.chunk() + 1, endIndex));
    }

    private NavigableMap<Long, ObjectStore.Listed> chunksFrom(Stretch stretch, Checkpoint.Name from)
            throws IOException {
        NavigableMap<Long, ObjectStore.Listed> chunks = new TreeMap<>();
        archive.store().list(archive.folderOf(stretch) + ShardArchive.LOG, Chunk.nameOf(from.chunk() - 1)).stream()
                .filter(each -> Chunk.isName(each.name())).forEach(each -> chunks.put(Long.valueOf(each.name()), each));
        return chunks;
    }

    private Optional<Break> firstBreak(Stretch stretch, NavigableMap<Long, ObjectStore.Listed> chunks, long start,
            long endIndex) throws IOException {
        for (long previous = 0, first = start; first < endIndex;) {
            try {
                long last = lastOf(stretch, first, chunks.get(first));
                previous = first;
                first = last + 1;
            } catch (BadObject e) {
                return Optional.of(new Break(e, previous == 0 ? null : archive.head(stretch, previous),
                        headOf(stretch, chunks.higherKey(first))));
            }
        }
        return Optional.empty();
    }

    /** Writes the entries between two chunks in place of whatever is there. */
    public void mend(Stretch stretch, Chunk.Head before, List<LogEntry> entries, Standing end, Path scratch)
            throws IOException {
        Chunk chunk = Chunk.of(before.cluster(), before.shard(), before.last() + 1, entries, end);
        archive.replace(archive.chunkName(stretch, chunk.head.first()), chunk.bytes, scratch);
    }

    private long lastOf(Stretch stretch, long first, ObjectStore.@Nullable Listed listed) throws IOException {
        Long known = sound.get(listed);
        long last = known != null ? known : first + archive.entries(stretch, first).size() - 1;
        if (listed != null) sound.put(listed, last);
        return last;
    }

    private Chunk.@Nullable Head headOf(Stretch stretch, @Nullable Long first) throws IOException {
        try {
            return first == null ? null : archive.head(stretch, first);
        } catch (BadObject _) {
            return null;
        }
    }
}
