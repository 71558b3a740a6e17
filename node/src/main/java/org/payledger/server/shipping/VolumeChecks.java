package org.payledger.server.shipping;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Volume;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.Chore;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage to old history, copies a bad object again from its spare, the spare location or the former archive, and otherwise reports
 * it until it is sound. It belongs to the cluster's loop.
 */
final class VolumeChecks {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeChecks.class);
    private static final long LIST_EVERY_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A repair that fails has read a whole volume, so it then rests this many times as long. */
    private static final int REST_FACTOR = 20;

    private final Loop loop;
    private final Volumes volumes;
    private final Path scratch;
    private final Map<Integer, Long> listedNanos = new HashMap<>();
    private final Map<Volume, BadObject> faults = new LinkedHashMap<>();
    /** Those whose spares are bad or missing, as all are after a restore or an upgrade. */
    private final Queue<Volume> unspared = new ConcurrentLinkedQueue<>();
    private long retryNanos;

    VolumeChecks(Loop loop, Volumes volumes, Path scratch) {
        this.loop = loop;
        this.volumes = volumes;
        this.scratch = scratch;
        retryNanos = loop.nanoTime();
    }

    /** A sentence for an operator. */
    Optional<String> problem() {
        return faults.values().stream().findFirst().map(bad -> "Archived history cannot be read: " + bad.getMessage()
                + ". If the archive cannot be written, put that right, and the nodes repair it from its spare."
                + " Otherwise copy it back from a backup. `payledger verify --history` names every such object");
    }

    /** @param led the catalogues of the shards that this node leads */
    CompletableFuture<?> round(ArchiveSettings archive, Map<Integer, List<Volume>> led) {
        String location = archive.location();
        volumes.takeSuspects().forEach(faults::putIfAbsent);
        faults.keySet().removeIf(volume -> !volume.location().equals(location));
        listedNanos.keySet().retainAll(led.keySet());
        long began = loop.nanoTime();
        for (Map.Entry<Integer, List<Volume>> shard : led.entrySet()) {
            List<Volume> here = shard.getValue().stream().filter(volume -> volume.location().equals(location)).toList();
            Long last = listedNanos.get(shard.getKey());
            if (here.isEmpty() || (last != null && began - last < LIST_EVERY_NANOS)) continue;
            listedNanos.put(shard.getKey(), began);
            long hour = TimeUnit.MICROSECONDS.toHours(loop.wallMicros()) + shard.getKey();
            return loop.offload(Loop.Workers.BACKGROUND, () -> search(here, hour)).handle((found, _) -> {
                if (found == null) listedNanos.put(shard.getKey(), loop.nanoTime() + RETRY_NANOS - LIST_EVERY_NANOS);
                else
                    faults.putAll(found);
                return true;
            });
        }
        if (faults.isEmpty() || began - retryNanos < 0) return keepSpare(location);
        CompletableFuture<Void> done = Chore.DONE;
        for (Map.Entry<Volume, BadObject> fault : new LinkedHashMap<>(faults).entrySet()) {
            done = done.thenCompose(_ -> loop
                    .offload(Loop.Workers.BACKGROUND, () -> mend(fault.getKey(), fault.getValue(), archive.spare()))
                    .exceptionally(_ -> Optional.of(fault.getValue()))
                    .thenAccept(left -> faults.compute(fault.getKey(), (_, _) -> left.orElse(null))));
        }
        return done.thenRun(() -> retryNanos = loop.nanoTime() + RETRY_NANOS + REST_FACTOR * (loop.nanoTime() - began));
    }

    /** Compares every object's size. Once a day it also reads one volume whole, each in its turn. */
    private Map<Volume, BadObject> search(List<Volume> all, long hour) throws IOException {
        VolumeFiles files = volumes.at(all.getFirst().location(), all.getFirst().shard());
        Map<String, Long> sizes = files.sizes();
        Volume due = hour % 24 == 0 ? all.get(Math.floorMod(hour / 24, all.size())) : null;
        Map<Volume, BadObject> found = new LinkedHashMap<>();
        for (Volume volume : all) {
            files.faultsOf(VolumeFiles.Name.of(volume), sizes, _ -> volume.equals(due)).stream().limit(1)
                    .forEach(bad -> {
                        LOG.error("Archived history cannot be read: {}", bad.getMessage());
                        found.put(volume, bad);
                    });
        }
        Map<String, Long> spares = files.spares().sizes();
        for (Volume volume : all) {
            if (!unspared.contains(volume)
                    && !files.spares().faultsOf(VolumeFiles.Name.of(volume), spares, _ -> volume.equals(due)).isEmpty())
                unspared.add(volume);
        }
        return found;
    }

    /** Makes one volume's spares, so that faults need not wait for all. The next search finds whatever this fails to do. */
    private CompletableFuture<?> keepSpare(String location) {
        unspared.removeIf(volume -> !volume.location().equals(location));
        Volume volume = unspared.poll();
        if (volume == null) return Chore.DONE;
        return loop.offload(Loop.Workers.BACKGROUND, () -> {
            volumes.at(location, volume.shard()).keepSpare(VolumeFiles.Name.of(volume), scratch);
            return true;
        }).exceptionally(failure -> {
            LOG.warn("Could not keep a spare of archived history: {}", Destination.reasonOf(failure));
            return false;
        });
    }

    /** Returns what is still wrong. */
    private Optional<BadObject> mend(Volume volume, BadObject known, @Nullable String spare) throws IOException {
        VolumeFiles files = volumes.at(volume.location(), volume.shard());
        VolumeFiles.Name name = VolumeFiles.Name.of(volume);
        List<BadObject> left = files.faultsOf(name, files.sizes(), known.object()::equals);
        if (left.isEmpty()) left = files.faultsOf(name);
        if (!left.isEmpty() && files.mend(name, scratch)) return Optional.empty();
        if (!left.isEmpty() && spare != null && volumes.restores(volume, spare, volume.location(), scratch))
            return Optional.empty();
        String former = volume.former();
        if (!left.isEmpty() && former != null
                && files.copy(name, volumes.at(former, volume.shard()), scratch).isEmpty())
            return Optional.empty();
        return left.stream().findFirst();
    }
}
