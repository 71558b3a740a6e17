package org.payledger.server.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.store.Integrity;
import org.payledger.server.host.log.Batch;
import org.payledger.server.host.log.UnvouchedWrites;
import org.payledger.server.objects.BadObject;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.Disk;

/** Rebuilds one shard's state from a checkpoint and the log after it, in a directory of its own. */
final class Replay implements AutoCloseable {
    private static final long MEMORY_BYTES = 64 << 20;
    /** An entry names its leader's digest of a few entries before. */
    private static final int DIGESTS = 256;

    final DurableStore store;
    final Shard shard;
    /** Those of the checkpoint that it began with. Its store's own checkpoints have links to most of them. */
    final CheckedFiles checked;

    private final ShardArchive archive;
    private final Stretch stretch;
    private final Path work;
    private final LongConsumer copied;
    private final NavigableMap<Long, Long> digests = new TreeMap<>();
    private final UnvouchedWrites unvouched = new UnvouchedWrites();
    private LogMark mark;
    private long nextChunk;
    private boolean differs;

    /** @param files hold the state as of the mark, and are deleted. There are none for the empty state */
    private Replay(ShardArchive archive, Stretch stretch, LogMark mark, long nextChunk, Path files, Workshop workshop)
            throws IOException {
        this.archive = archive;
        this.stretch = stretch;
        this.mark = mark;
        this.nextChunk = nextChunk;
        work = workshop.directory();
        copied = workshop.copied();
        checked = CheckedFiles.in(files);
        store = Storage.create(MEMORY_BYTES, workshop.random().split()).open(work.resolve("store"));
        try {
            if (mark.index() > 0) store.restore(files);
            Disk.deleteTree(files);
            shard = new Shard(archive.shard(), workshop.rules(), workshop.genesis(), store);
            // An export does not say whether its writes were vouched for, but the log after it does.
            unvouched.restored(shard.clock(), shard.digest(), mark.index() > 0);
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /**
     * Where and by what rules a shard is rebuilt.
     *
     * @param directory is emptied first, and deleted afterwards
     * @param copied told of the bytes as they are fetched
     * @param threads fetch the files of a checkpoint
     * @param turn on a node whose replicas are running, or null
     */
    record Workshop(Path directory, LedgerRules rules, SlotMap genesis, RandomGenerator.SplittableGenerator random,
            LongConsumer copied, Consumer<String> warn, Executor threads, ReplayBudget.@Nullable Turn turn) {
        /** For a running node. */
        Workshop(Path directory, LedgerRules rules, SlotMap genesis, RandomGenerator.SplittableGenerator random,
                Consumer<String> warn, ReplayBudget.Turn turn) {
            this(directory, rules, genesis, random, _ -> {}, warn, Runnable::run, turn);
        }

        void requireRoomFor(Checkpoint checkpoint) throws IOException {
            if (turn != null) turn.reserve(checkpoint.files().stream().mapToLong(Checkpoint.File::bytes).sum());
        }
    }

    /** Starts from a checkpoint, or from an earlier one if that cannot be read. */
    static Replay from(ShardArchive archive, Stretch stretch, Checkpoint.Name latest, Workshop workshop)
            throws IOException {
        try {
            return at(archive, stretch, latest, workshop);
        } catch (BadObject e) {
            for (Checkpoint.Name earlier : archive.checkpoints(stretch).reversed()) {
                if (earlier.index() >= latest.index()) continue;
                try {
                    var replay = at(archive, stretch, earlier, workshop);
                    workshop.warn().accept(e.getMessage() + ", so an earlier checkpoint is used");
                    return replay;
                } catch (BadObject again) {
                    e.addSuppressed(again);
                }
            }
            throw e;
        }
    }

    /** Starts from a replica's own state, as of a mark that the log goes on from. It deletes those files. */
    static Replay after(ShardArchive archive, Extent extent, LogMark mark, Path files, Workshop workshop)
            throws IOException {
        Disk.deleteTree(workshop.directory());
        return new Replay(archive, extent.stretch(), mark, archive.chunkOf(extent, mark.index() + 1).orElseThrow(),
                files, workshop);
    }

    private static Replay at(ShardArchive archive, Stretch stretch, Checkpoint.Name name, Workshop workshop)
            throws IOException {
        Checkpoint checkpoint = archive.checkpoint(stretch, name);
        Disk.deleteTree(workshop.directory());
        workshop.requireRoomFor(checkpoint);
        Path files = Files.createDirectories(workshop.directory().resolve("checkpoint"));
        String manifest = checkpoint.manifest();
        var shared = new SharedFiles(archive.store(), archive.files());
        if (manifest != null) shared.fetchAll(manifest, files, workshop.threads(), workshop.copied());
        CheckedFiles.listAllIn(files);
        var replay = new Replay(archive, stretch, checkpoint.mark(), name.chunk(), files, workshop);
        if (manifest == null || replay.shard.clock() == name.timeMicros()) return replay;
        replay.close();
        throw shared.damaged(manifest);
    }

    LogMark mark() {
        return mark;
    }

    /** Applies the entries of the next chunk, until the shard's clock has passed a time. */
    void applyChunk(long timeMicros) throws IOException {
        applyChunk(() -> shard.clock() <= timeMicros);
    }

    /** The same for as long as something holds, which is asked before each entry. Nothing may follow a chunk that was left early. */
    void applyChunk(BooleanSupplier goesOn) throws IOException {
        long index = nextChunk;
        for (LogEntry entry : archive.entries(stretch, nextChunk)) {
            if (index++ <= mark.index() || !goesOn.getAsBoolean()) continue;
            if (entry.isData()) apply(Batch.decode(ByteBuffer.wrap(entry.data())));
            mark = mark.after(entry);
            copied.accept(entry.data().length);
        }
        nextChunk = index;
    }

    /**
     * Throws if the state is not the one that the shard's leader had. Digests that have once differed do so for ever, so a later
     * match shows that an earlier leader was the one in the wrong.
     */
    void requireLeadersState() throws IOException {
        if (differs) {
            throw new IOException("replaying " + archive.store().describe(archive.folderOf(stretch)) + " up to entry "
                    + mark.index() + " gives another state than the shard's leader had");
        }
    }

    /** Writes the state as a replica's checkpoint, which has no proof. It blocks. */
    void checkpoint(Path into) {
        store.checkpoint(mark.index(), into, Integrity.Handover.NEVER, unvouched.exist()).join();
    }

    @Override
    public void close() throws IOException {
        store.close();
        Disk.deleteTree(work);
    }

    private void apply(Batch batch) {
        digests.put(shard.clock(), shard.digest());
        if (digests.size() > DIGESTS) digests.pollFirstEntry();
        Long own = digests.get(batch.digestTime());
        if (own != null) differs = own != batch.digest();
        if (own != null && !differs) unvouched.vouchedFor(batch.vouchedTime());
        long outcomes = shard.outcomes();
        batch.replayOn(shard);
        unvouched.applied(shard.clock(), shard.digest(), shard.outcomes() != outcomes);
    }
}
