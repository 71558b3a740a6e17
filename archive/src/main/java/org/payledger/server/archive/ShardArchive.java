package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Folder;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.lsm.CheckpointFiles;

/** One shard's part of a cluster's archive. */
public record ShardArchive(ClusterArchive cluster, int shard) {
    static final String LOG = "log/";
    static final String CHECKPOINTS = "checkpoints/";
    static final String KEPT = "kept/";
    static final String REACH = "reach";

    private static final Sealed<Reach> REACH_FORMAT = new Sealed<>(0x504c4148, Reach.class);

    private record Reach(long timeMicros) {}

    ObjectStore store() {
        return cluster.store();
    }

    /** Looks at every stretch, in five or so requests for each. */
    public List<Extent> survey() throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (Stretch stretch : stretches())
            extents.add(survey(stretch));
        return extents;
    }

    /** The same for a writer of spares, which may then go on after the last chunk of any stretch in its lineage. */
    public List<Extent> surveyToAppend(LogMark own) throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (Extent extent : survey()) {
            Stretch stretch = extent.stretch();
            Chunk.Head last = extent.last();
            extents.add(last == null || extent.damage() != null || !stretch.isInLineageOf(own)
                    ? extent
                    : new Extent(stretch, extent.checkpoints(), log(stretch).settle(last.first()), null));
        }
        return extents;
    }

    /** The last chunk of each stretch. They stay the same only while nobody uploads. */
    public List<Chunk.Head> ends() throws IOException {
        return survey().stream().flatMap(extent -> Stream.ofNullable(extent.last())).toList();
    }

    /**
     * Adds the chunk that begins at an index and its spare, unless another replica has.
     *
     * @return the head of the chunk that is there. If it is another's, compare its last hash before going on after it
     */
    public Chunk.Head append(Stretch stretch, long first, List<LogEntry> entries, Standing end,
            Chunk.@Nullable TermStart termStart) throws IOException {
        return log(stretch).add(Chunk.of(cluster.cluster(), shard, first, entries, end, termStart), true);
    }

    /** The same for a cluster before {@link Chunk#FULL_VERSION}, whose chunks have no spares. */
    public Chunk.Head append(Stretch stretch, long first, List<LogEntry> entries, Standing end) throws IOException {
        return log(stretch).add(Chunk.of(cluster.cluster(), shard, first, entries, end, null), false);
    }

    /** Gives a stretch that begins with the shard's first entry its checkpoint, which is the empty state. */
    public Checkpoint.Name addEmptyCheckpoint(Stretch stretch, long timeMicros) throws IOException {
        var name = new Checkpoint.Name(0, timeMicros, 1);
        add(stretch, name, Checkpoint.EMPTY);
        return name;
    }

    public Checkpoint checkpoint(Stretch stretch, Checkpoint.Name name) throws IOException {
        try {
            return read(folderOf(stretch) + CHECKPOINTS, name);
        } catch (BadObject e) {
            if (!e.isMissing() || store().list(folderOf(stretch) + KEPT).stream().noneMatch(
                    kept -> kept.name().equals(name.text())))
                throw e;
            return read(folderOf(stretch) + KEPT, name);
        }
    }

    /**
     * Reads every object on a route.
     *
     * @param sound the files that have been checked, to which it adds
     */
    public void verify(RestorePoint.Route route, Path scratch, Set<String> sound) throws IOException {
        String manifest = checkpoint(route.stretch(), route.checkpoint()).manifest();
        if (manifest != null) {
            var shared = new SharedFiles(store(), files());
            CheckpointFiles files = shared.manifest(manifest, scratch.resolve(manifest));
            for (String name : files.names()) {
                if (sound.add(store().describe(files() + name))) shared.fetch(files, name, scratch.resolve("file"));
            }
        }
        for (long first = route.checkpoint().chunk(); first <= route.lastChunk();)
            first += entries(route.stretch(), first).size();
    }

    /** Notes beside a stretch's log that this has reached a time, which shows it if the log's end is lost. */
    public void noteReach(Stretch stretch, long timeMicros, Path scratch) throws IOException {
        try {
            store().upload(folderOf(stretch) + REACH, Files.write(scratch, REACH_FORMAT.seal(new Reach(timeMicros))));
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    /** The latest such time, or -1. */
    long notedReach(Stretch stretch) throws IOException {
        try {
            return REACH_FORMAT.read(store(), folderOf(stretch) + REACH).timeMicros;
        } catch (BadObject _) {
            return -1;
        }
    }

    void add(Stretch stretch, Checkpoint.Name name, Checkpoint checkpoint) throws IOException {
        store().create(folderOf(stretch) + CHECKPOINTS + name.text(), Checkpoint.FORMAT.seal(checkpoint));
    }

    List<Stretch> stretches() throws IOException {
        return new Folder(store(), folder()).listEither("", "").stream()
                .flatMap(each -> Stretch.parse(each.name()).stream()).toList();
    }

    List<Checkpoint.Name> checkpoints(Stretch stretch) throws IOException {
        return store().list(folderOf(stretch) + CHECKPOINTS).stream()
                .flatMap(each -> Checkpoint.Name.parse(each.name()).stream()).toList();
    }

    ChunkCopies log(Stretch stretch) {
        return new ChunkCopies(new Folder(store(), folderOf(stretch) + LOG), cluster.cluster(), shard);
    }

    Chunk.Head head(Stretch stretch, long first) throws IOException {
        return log(stretch).head(first);
    }

    List<LogEntry> entries(Stretch stretch, long first) throws IOException {
        return log(stretch).entries(first);
    }

    /** Whether the log of a mark's lineage has the mark's entry, and no other in its place. Empty if no sound chunk shows that. */
    public Optional<Boolean> agreesWith(LogMark mark, List<Extent> surveyed) throws IOException {
        List<LogEntry> found = new ArrayList<>();
        for (Extent extent : surveyed) {
            if (extent.stretch().isInLineageOf(mark)) entryAt(extent, mark.index()).ifPresent(found::add);
        }
        return found.stream().map(entry -> entry.hash() == mark.hash()).reduce(Boolean::logicalAnd);
    }

    /** Empty if no sound chunk of the stretch holds it. */
    Optional<LogEntry> entryAt(Extent extent, long index) throws IOException {
        Long first = chunkOf(extent, index).orElse(null);
        if (first == null) return Optional.empty();
        try {
            return entries(extent.stretch(), first).stream().skip(index - first).findFirst();
        } catch (BadObject _) {
            return Optional.empty();
        }
    }

    /** The first index of the stretch's last chunk that begins no later than an entry. */
    Optional<Long> chunkOf(Extent extent, long index) throws IOException {
        long from = extent.checkpoints().stream().mapToLong(Checkpoint.Name::chunk).filter(chunk -> chunk <= index)
                .max().orElse(1);
        return log(extent.stretch()).list(from, index + 1).keySet().stream().max(Long::compare);
    }

    String files() {
        return folder() + "files/";
    }

    String folderOf(Stretch stretch) {
        return folder() + stretch.folder();
    }

    private Extent survey(Stretch stretch) throws IOException {
        List<Checkpoint.Name> checkpoints = checkpoints(stretch);
        String damage = null;
        // A month has over half a million chunks, so the listing starts at the latest checkpoint that has any after it.
        List<Long> starts = Stream.concat(checkpoints.reversed().stream().map(Checkpoint.Name::chunk), Stream.of(1L))
                .toList();
        for (long start : starts) {
            for (long first : log(stretch).list(start, Chunk.BEYOND_ALL).descendingKeySet()) {
                try {
                    return new Extent(stretch, checkpoints, head(stretch, first), damage);
                } catch (BadObject e) {
                    damage = e.getMessage();
                }
            }
        }
        return new Extent(stretch, checkpoints, null, damage);
    }

    private Checkpoint read(String folder, Checkpoint.Name name) throws IOException {
        Checkpoint checkpoint = Checkpoint.FORMAT.read(store(), folder + name.text());
        if (checkpoint.mark().index() != name.index())
            throw BadObject.damaged(store(), folder + name.text(), "it holds another checkpoint");
        return checkpoint;
    }

    private String folder() {
        return cluster.folder() + "shard-" + shard + "/";
    }
}
