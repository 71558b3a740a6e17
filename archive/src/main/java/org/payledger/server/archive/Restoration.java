package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.store.Store;
import org.payledger.server.api.Times;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.files.CheckedFiles;
import org.payledger.storage.files.SealedFile;

/**
 * A restore that has been planned: all that a node needs to fetch its shards' first states. Every founder of a shard gets the same
 * rows from it, whenever it does so.
 *
 * @param location of the point's objects
 * @param revoked the hashes of the API keys that the archive knew to be revoked
 * @param history null if no volume has been found
 * @param defersHistory is ignored. Release 0.8.0 may have written it
 */
public record Restoration(String location, RestorePoint point, List<String> revoked, @Nullable History history,
        @Since(8) @Nullable Boolean defersHistory) {
    /** How many shards one process fetches at a time. Each takes a core, and memory for a store. */
    public static final int AT_ONCE = Math.clamp(Runtime.getRuntime().maxMemory() >> 28, 1,
            Runtime.getRuntime().availableProcessors());
    private static final SealedFile FORMAT = new SealedFile(0x504c4152, 1);
    private static final Codec<Restoration> CODEC = Codec.of(Restoration.class);

    /**
     * Who hears how a fetch goes.
     *
     * @param copied told of the bytes as they are fetched
     */
    public record Listener(LongConsumer copied, Consumer<String> warn) {}

    /** The volumes that the new cluster's archive has, and its location. */
    public record History(String location, List<VolumeFiles.Name> volumes) {}

    public Restoration(String location, RestorePoint point, List<String> revoked) {
        this(location, point, revoked, null, null);
    }

    /**
     * Makes the new cluster's archive hold the history that had left the nodes, and reads all of it. It warns of each object that
     * has no sound copy.
     *
     * @param archive its store, or null if that is the one which is restored from
     * @param scratch a file that it may write and delete
     */
    public Restoration withHistory(ObjectStore store, History wanted, @Nullable ObjectStore archive, Path scratch,
            Consumer<String> warn) throws IOException {
        long ledgerId = point.rules().ledgerId();
        for (VolumeFiles.Name name : wanted.volumes) {
            var source = new VolumeFiles(store, ledgerId, name.shard());
            List<BadObject> faults;
            try {
                faults = archive == null
                        ? source.lostOf(name)
                        : new VolumeFiles(archive, ledgerId, name.shard()).copy(name, source, scratch);
            } catch (BadObject e) {
                faults = List.of(e);
            }
            faults.forEach(fault -> warn.accept(fault.getMessage()));
        }
        return new Restoration(location, point, revoked, wanted, null);
    }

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
     * @param clusterVersion the new cluster's
     */
    public void fetch(ObjectStore store, int shard, int clusterVersion, Path into,
            RandomGenerator.SplittableGenerator random,
            Listener listener) throws IOException {
        fetch(store, shard, clusterVersion, into, random, listener, Runnable::run);
    }

    /** The same, with threads that fetch several files at once. */
    public void fetch(ObjectStore store, int shard, int clusterVersion, Path into,
            RandomGenerator.SplittableGenerator random, Listener listener, Executor threads) throws IOException {
        RestorePoint.Replays replays = point.replays();
        if (replays != null && shard < replays.shards().size()) {
            replay(new ClusterArchive(store, replays.cluster()).shard(shard), replays.shards().get(shard),
                    replays.shards().size(), into,
                    new Replay.Workshop(into.resolveSibling(into.getFileName() + ".replay"), point.rules(),
                            point.genesis(), random, listener.copied(), listener.warn(), threads, null));
        } else if (shard < point.cuts().size()) {
            SharedFiles.ofBackups(store).fetchAll(point.cuts().get(shard).manifest(), into, threads,
                    listener.copied());
            CheckedFiles.listAllIn(into);
        }
        RestoredShard.prepare(shard, point.shards(), into, point.rules(), point.timeMicros(), clusterVersion, revoked,
                rows -> relocateVolumes(rows, listener.warn()), random.split());
    }

    /** A volume that the source lacks had yet to be copied from an earlier archive. The new cluster goes on with that. */
    private void relocateVolumes(Store rows, Consumer<String> warn) {
        var catalogue = new Catalogue(rows);
        Set<VolumeFiles.Name> held = history == null ? Set.of() : new HashSet<>(history.volumes);
        for (Volume volume : catalogue.volumes()) {
            if (history != null && held.contains(VolumeFiles.Name.of(volume))) {
                catalogue.relocate(rows, volume.at(history.location));
            } else {
                warn.accept("Some history of shard " + volume.shard() + " up to " + Times.format(volume.era().time())
                        + " is not in " + location + ", and will be read from " + volume.location());
            }
        }
    }

    private void replay(ShardArchive archive, RestorePoint.Route route, int shards, Path into, Replay.Workshop workshop)
            throws IOException {
        long timeMicros = point.timeMicros();
        try (Replay replay = Replay.from(archive, route.stretch(), route.checkpoint(), workshop)) {
            var owners = new BitSet();
            replay.shard.cutAt(timeMicros, () -> {
                replay.shard.slots().ranges().forEach(range -> owners.set(range.shard()));
                replay.store.export(into).join();
            });
            while (replay.shard.clock() <= timeMicros) {
                try {
                    replay.applyChunk(timeMicros);
                } catch (BadObject e) {
                    throw new IOException(RestorePlanner.beyond(e, replay.shard.clock()), e);
                }
            }
            replay.requireLeadersState();
            replay.checked.saveIn(into);
            if (owners.length() > shards) {
                throw new IOException("shard " + (owners.length() - 1) + " had slots at " + Times.format(timeMicros)
                        + ", and the restore would leave it out. Choose another time, with --as-of");
            }
        }
    }
}
