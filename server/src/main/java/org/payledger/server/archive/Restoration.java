package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.payledger.codec.Codec;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.files.SealedFile;

/**
 * A restore that has been planned: all that a node needs to fetch its shards' first states. Every founder of a shard gets the same
 * rows from it, whenever it does so.
 *
 * @param location of the point's objects
 * @param revoked the hashes of the API keys that the archive knew to be revoked
 */
public record Restoration(String location, RestorePoint point, List<String> revoked) {
    private static final SealedFile FORMAT = new SealedFile(0x504c4152, 1);
    private static final Codec<Restoration> CODEC = Codec.of(Restoration.class);

    /**
     * Who hears how a fetch goes.
     *
     * @param copied told of the bytes as they are fetched
     */
    public record Listener(LongConsumer copied, Consumer<String> warn) {}

    public static Restoration read(Path file) throws IOException {
        return CODEC.decode(FORMAT.read(file));
    }

    public void write(Path file) throws IOException {
        FORMAT.write(file, CODEC.encode(this));
    }

    /**
     * Fills an empty directory with a shard's first state. It works beside it.
     *
     * @param store that of the location
     */
    public void fetch(ObjectStore store, int shard, Path into, RandomGenerator.SplittableGenerator random,
            Listener listener) throws IOException {
        RestorePoint.Replays replays = point.replays();
        if (replays != null && shard < replays.shards().size()) {
            replay(new ClusterArchive(store, replays.cluster()).shard(shard), replays.shards().get(shard), into,
                    new Replay.Workshop(into.resolveSibling(into.getFileName() + ".replay"), point.rules(),
                            point.genesis(), random, listener.copied(), listener.warn()));
        } else if (shard < point.cuts().size()) {
            SharedFiles.ofBackups(store).fetchAll(point.cuts().get(shard).manifest(), into, listener.copied());
        }
        RestoredShard.prepare(shard, point.shards(), into, point.rules(), point.timeMicros(), revoked, random.split());
    }

    private void replay(ShardArchive archive, RestorePoint.Route route, Path into, Replay.Workshop workshop)
            throws IOException {
        long timeMicros = point.timeMicros();
        try (Replay replay = Replay.from(archive, route.stretch(), route.checkpoint(), workshop)) {
            replay.shard.cutAt(timeMicros, () -> replay.store.export(into).join());
            while (replay.shard.clock() <= timeMicros) {
                try {
                    replay.applyChunk(timeMicros);
                } catch (BadObject e) {
                    throw new IOException(RestorePlanner.beyond(e, replay.shard.clock()), e);
                }
            }
            replay.requireLeadersState();
        }
    }
}
