package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.server.volumes.VolumeCache;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeReader;

/**
 * Has history leave the nodes within seconds, far sooner than any setting would, so that ordinary traffic, retries and mendings
 * all meet it in the archive. Its volumes are damaged for a time.
 */
final class Eras {
    static final long FIRST_SEED = 2_000_000_000L;

    private final Cluster cluster;
    private final SimulatedStore store;
    private final SplittableRandom random;

    private boolean damages;
    /** What an operator will put back from a backup. */
    private final Map<String, SimulatedStore.Stored> damaged = new TreeMap<>();

    Eras(Cluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        store = cluster.bucket.store;
        cluster.bucket.evictAfter = Duration.ofMillis(1L << random.nextInt(4, 13));
        damages = random.nextBoolean();
    }

    static Subject read(Cluster cluster, Volume volume, long position) {
        var files = new VolumeFiles(cluster.bucket.store, cluster.map().rules().ledgerId(), volume.shard());
        try {
            return new VolumeReader(files, volume, new VolumeCache(0), false).read(position);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String spareOf(String object) {
        return object.replace("/shard-", "/spare-");
    }

    void tick() {
        cluster.running().forEach(node -> node.hosts().forEach(host -> host.locally(
                (_, rows) -> new Catalogue(rows).floor() > 0 && cluster.diary.reached.add(Rare.HISTORY_EVICTED))));
        if (damages && random.nextInt(4) == 0) damage();
    }

    void relent() {
        damages = false;
        List.copyOf(damaged.keySet()).forEach(this::repair);
    }

    private void damage() {
        List<String> names = store.namesWith("ledger-").stream()
                .filter(name -> name.contains("/shard-") && !damaged.containsKey(name)).toList();
        if (names.isEmpty()) return;
        String name = names.get(random.nextInt(names.size()));
        // With its spare, the nodes could mend it before the operator does.
        store.objects.remove(spareOf(name));
        SimulatedStore.Stored sound = Objects.requireNonNull(store.objects.get(name));
        damaged.put(name, new SimulatedStore.Stored(sound.bytes().clone(), sound.modifiedMillis()));
        cluster.diary.note("FAULT: " + name + " is damaged for a while");
        if (random.nextBoolean()) store.objects.remove(name);
        else
            store.flipBit(name, random);
        cluster.scheduler.after(Duration.ofMillis(random.nextInt(5000)), () -> repair(name));
    }

    private void repair(String name) {
        SimulatedStore.Stored sound = damaged.remove(name);
        if (sound != null) store.objects.put(name, sound);
    }
}
