package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.server.objects.BadObject;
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

    /** Looks at every stretch, in three or so requests for each. */
    public List<Extent> survey() throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (Stretch stretch : stretches())
            extents.add(survey(stretch));
        return extents;
    }

    /** The last chunk of each stretch. They stay the same only while nobody uploads. */
    public List<Chunk.Head> ends() throws IOException {
        return survey().stream().flatMap(extent -> Stream.ofNullable(extent.last())).toList();
    }

    /**
     * Adds the chunk that begins at an index, unless another replica has.
     *
     * @return the head of the chunk that is there. If it is another's, compare its last hash before going on after it
     */
    public Chunk.Head append(Stretch stretch, long first, List<LogEntry> entries, Standing end) throws IOException {
        Chunk chunk = Chunk.of(cluster.cluster(), shard, first, entries, end);
        return store().create(chunkName(stretch, first), chunk.bytes) ? chunk.head : head(stretch, first);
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
        replace(folderOf(stretch) + REACH, REACH_FORMAT.seal(new Reach(timeMicros)), scratch);
    }

    /** The latest such time, or -1. */
    long notedReach(Stretch stretch) throws IOException {
        try {
            return REACH_FORMAT.read(store(), folderOf(stretch) + REACH).timeMicros;
        } catch (BadObject _) {
            return -1;
        }
    }

    void replace(String name, byte[] bytes, Path scratch) throws IOException {
        try {
            store().upload(name, Files.write(scratch, bytes));
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    void add(Stretch stretch, Checkpoint.Name name, Checkpoint checkpoint) throws IOException {
        store().create(folderOf(stretch) + CHECKPOINTS + name.text(), Checkpoint.FORMAT.seal(checkpoint));
    }

    List<Stretch> stretches() throws IOException {
        return store().list(folder()).stream().flatMap(each -> Stretch.parse(each.name()).stream()).toList();
    }

    List<Checkpoint.Name> checkpoints(Stretch stretch) throws IOException {
        return store().list(folderOf(stretch) + CHECKPOINTS).stream()
                .flatMap(each -> Checkpoint.Name.parse(each.name()).stream()).toList();
    }

    Chunk.Head head(Stretch stretch, long first) throws IOException {
        String name = chunkName(stretch, first);
        byte[] start = store().read(name, Chunk.HEAD_BYTES);
        boolean isLonger = start.length == Chunk.HEAD_BYTES && Chunk.bodyStart(start) > start.length;
        return open(name, first, isLonger ? store().read(name) : start).head;
    }

    List<LogEntry> entries(Stretch stretch, long first) throws IOException {
        String name = chunkName(stretch, first);
        return open(name, first, store().read(name)).entries(store(), name);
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
        long from = extent.checkpoints().stream().mapToLong(Checkpoint.Name::chunk).filter(chunk -> chunk <= index)
                .max().orElse(1);
        List<Long> firsts = store()
                .list(folderOf(extent.stretch()) + LOG, Chunk.nameOf(from - 1), Chunk.nameOf(index + 1)).stream()
                .map(ObjectStore.Listed::name).filter(Chunk::isName).map(Long::parseLong).toList();
        if (firsts.isEmpty()) return Optional.empty();
        try {
            return entries(extent.stretch(), firsts.getLast()).stream().skip(index - firsts.getLast()).findFirst();
        } catch (BadObject _) {
            return Optional.empty();
        }
    }

    String files() {
        return folder() + "files/";
    }

    String folderOf(Stretch stretch) {
        return folder() + stretch.folder();
    }

    String chunkName(Stretch stretch, long first) {
        return folderOf(stretch) + LOG + Chunk.nameOf(first);
    }

    private Extent survey(Stretch stretch) throws IOException {
        List<Checkpoint.Name> checkpoints = checkpoints(stretch);
        String damage = null;
        // A month has over half a million chunks, so the listing starts at the latest checkpoint that has any after it.
        List<Long> starts = Stream.concat(checkpoints.reversed().stream().map(Checkpoint.Name::chunk), Stream.of(1L))
                .toList();
        for (long start : starts) {
            List<String> chunks = store().list(folderOf(stretch) + LOG, Chunk.nameOf(start - 1)).stream()
                    .map(ObjectStore.Listed::name).filter(Chunk::isName).toList();
            for (String name : chunks.reversed()) {
                try {
                    return new Extent(stretch, checkpoints, head(stretch, Long.parseLong(name)), damage);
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

    private Chunk open(String name, long first, byte[] bytes) throws IOException {
        Chunk chunk = Chunk.open(store(), name, bytes);
        if (chunk.head.first() != first || chunk.head.shard() != shard
                || !chunk.head.cluster().equals(cluster.cluster()))
            throw BadObject.damaged(store(), name, "it holds another chunk");
        return chunk;
    }

    private String folder() {
        return cluster.folder() + "shard-" + shard + "/";
    }
}
