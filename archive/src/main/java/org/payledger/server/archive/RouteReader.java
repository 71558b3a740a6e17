package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.server.archive.ChunkCopies.Listing;
import org.payledger.server.objects.BadObject;
import org.payledger.storage.files.FileFailures;

/**
 * Reads back what a restore of one shard needs, and mends either copy of a chunk from the other on the way. Only a
 * {@linkplain #scrub scrub} reads a chunk again whose sizes and dates have not changed.
 */
public final class RouteReader {
    /**
     * Entries whose chunk is missing or damaged in both copies.
     *
     * @param before the head of the chunk before them, or null if the checkpoint is at fault or comes just before
     * @param after the head of the next chunk, unless that is bad too
     */
    public record Break(BadObject fault, Chunk.@Nullable Head before, Chunk.@Nullable Head after) {}

    /** A month of one shard's log is read in about a fortnight, if it is scrubbed once a minute. */
    private static final int SCRUBBED_CHUNKS = 32;
    private static final int READS_OF_A_BAD_SECTOR = 3;

    private final ShardArchive archive;
    private final IntSupplier clusterVersion;
    private final Path scratch;
    /** The last index of each chunk that has been found sound. */
    private final Map<Listing, Long> sound = new HashMap<>();

    /** @param scratch a file that it may write and delete */
    public RouteReader(ShardArchive archive, IntSupplier clusterVersion, Path scratch) {
        this.archive = archive;
        this.clusterVersion = clusterVersion;
        this.scratch = scratch;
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
        NavigableMap<Long, Listing> chunks = chunksFrom(stretch, earlier);
        long start = chunks.headMap(to.chunk(), false).descendingKeySet().stream().skip(count).findFirst()
                .orElse(earlier.chunk());
        return firstBreak(stretch, chunks, start, Math.min(to.chunk() + 1, endIndex));
    }

    /**
     * Checks a few chunks of any age. Each turn takes the log between two other checkpoints, and there the chunks whose listings
     * look wrong, and some of the rest.
     *
     * @param turn rises by one with each call, even if another node makes the next
     * @return the faults of those that are bad in both copies
     */
    public List<BadObject> scrub(List<Extent> extents, long turn) throws IOException {
        record Part(ChunkCopies log, long from, long to) {}
        List<Part> parts = new ArrayList<>();
        for (Extent extent : extents) {
            long from = 1;
            for (long to : LongStream.concat(extent.checkpoints().stream().mapToLong(Checkpoint.Name::chunk),
                    LongStream.of(Chunk.BEYOND_ALL)).toArray()) {
                if (to > from) parts.add(new Part(archive.log(extent.stretch()), from, to));
                from = Math.max(from, to);
            }
        }
        Part part = parts.get(Math.floorMod(turn, parts.size()));
        NavigableMap<Long, Listing> chunks = part.log.list(part.from, part.to);
        int slice = Math.floorMod(turn / parts.size(), Math.max(1, Math.ceilDiv(chunks.size(), SCRUBBED_CHUNKS)));
        List<Long> due = Stream.concat(
                chunks.entrySet().stream().filter(each -> !each.getValue().looksSound(keepsSpares()))
                        .map(Map.Entry::getKey).limit(2 * SCRUBBED_CHUNKS),
                chunks.keySet().stream().skip((long) slice * SCRUBBED_CHUNKS).limit(SCRUBBED_CHUNKS)).distinct()
                .toList();
        List<BadObject> lost = new ArrayList<>();
        for (long first : due) {
            try {
                mendCopies(part.log, first);
            } catch (BadObject e) {
                // So the next look at the way to the present finds it too, if it lies there.
                sound.remove(chunks.get(first));
                lost.add(e);
            }
        }
        return lost;
    }

    /** For how long a stretch's log has grown since it was last found whole, by whichever process. */
    public long uncheckedMicros(Extent extent) throws IOException {
        return extent.untilMicros()
                - Math.max(archive.notedReach(extent.stretch()), extent.checkpoints().getLast().timeMicros());
    }

    private boolean keepsSpares() {
        return clusterVersion.getAsInt() >= Chunk.FULL_VERSION;
    }

    private NavigableMap<Long, Listing> chunksFrom(Stretch stretch, Checkpoint.Name from) throws IOException {
        return archive.log(stretch).list(from.chunk(), Chunk.BEYOND_ALL);
    }

    private Optional<Break> firstBreak(Stretch stretch, NavigableMap<Long, Listing> chunks, long start,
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
    public void mend(Stretch stretch, Chunk.Head before, List<LogEntry> entries, Standing end)
            throws IOException {
        Chunk chunk = Chunk.of(before.cluster(), before.shard(), before.last() + 1, entries, end, null);
        archive.log(stretch).replace(chunk, keepsSpares(), scratch);
    }

    private long lastOf(Stretch stretch, long first, @Nullable Listing listed) throws IOException {
        boolean looksSound = listed != null && listed.looksSound(keepsSpares());
        Long known = looksSound ? sound.get(listed) : null;
        long last = known != null ? known : mendCopies(archive.log(stretch), first).last();
        if (looksSound) sound.put(listed, last);
        return last;
    }

    /** A read error looks like an outage. So it counts as damage only if it comes again while the store answers other reads. */
    private Chunk.Head mendCopies(ChunkCopies log, long first) throws IOException {
        try {
            return log.mend(first, keepsSpares(), scratch);
        } catch (BadObject e) {
            throw e;
        } catch (IOException failure) {
            for (int left = READS_OF_A_BAD_SECTOR; left > 0; left--) {
                if (log.isReadable(first)) throw failure;
                archive.cluster().origin();
            }
            throw BadObject.damaged(log.folder().describe(Chunk.nameOf(first)),
                    "no copy can be read: " + FileFailures.describe(failure));
        }
    }

    private Chunk.@Nullable Head headOf(Stretch stretch, @Nullable Long first) throws IOException {
        try {
            return first == null ? null : archive.head(stretch, first);
        } catch (BadObject _) {
            return null;
        }
    }
}
