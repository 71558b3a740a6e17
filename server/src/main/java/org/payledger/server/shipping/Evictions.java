package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Evictor;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.net.Network;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.BadObject;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.server.volumes.VolumeWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has old history leave the shards that this node leads, and copies their volumes when the archive has moved. It works on
 * one shard at a time, and belongs to the cluster's loop.
 */
final class Evictions {
    private static final Logger LOG = LoggerFactory.getLogger(Evictions.class);
    /** A piece is held a few times over while it is uploaded. */
    private static final int MOST_PIECE_BYTES = 4 << 20;
    /** Nothing is lost meanwhile, so only a failure that lasts is worth an operator's time. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** After a failure it rests this many times as long as it had worked, so that it does not upload one volume over and over. */
    private static final int REST_FACTOR = 2;

    private record Failure(String reason, long sinceNanos, long retryNanos) {}

    private record Listed(long untilMicros, Set<String> locations) {}

    private final Loop loop;
    private final Maps maps;
    private final Hosts hosts;
    private final Calls calls;
    private final Volumes volumes;
    private final ReadBacks readBacks;
    private final int pieceBytes;
    private final @Nullable Duration evictAfter;
    private final Path scratch;
    private final Map<Integer, Failure> failures = new TreeMap<>();
    private final Map<Integer, Listed> listed = new TreeMap<>();

    Evictions(Loop loop, Maps maps, Hosts hosts, Network network, Calls calls, Volumes volumes, Archiving archiving,
            Path scratch) {
        this.loop = loop;
        this.maps = maps;
        this.hosts = hosts;
        this.calls = calls;
        this.volumes = volumes;
        this.scratch = scratch;
        pieceBytes = Math.min(MOST_PIECE_BYTES, archiving.chunkBytes());
        evictAfter = archiving.evictAfter();
        readBacks = new ReadBacks(loop, maps, hosts, network, volumes);
    }

    /** Reads the catalogues, for what it reports. */
    void look() {
        listed.keySet().removeIf(shard -> hosts.get(shard) == null);
        for (ShardHost host : hosts.all()) {
            if (!host.leads()) failures.remove(host.number());
            catalogueOf(host).thenAccept(
                    all -> listed.put(host.number(), new Listed(all.isEmpty() ? 0 : all.getLast().era().time(),
                            all.stream().map(Volume::location).collect(Collectors.toSet()))));
        }
    }

    /** Does what is due on each shard. It does not fail. */
    CompletableFuture<?> round() {
        CompletableFuture<Void> done = Chore.DONE;
        for (ShardHost host : hosts.all())
            done = done.thenCompose(_ -> tend(host));
        return done;
    }

    long evictedMicros() {
        return listed.values().stream().mapToLong(Listed::untilMicros).max().orElse(0);
    }

    /** The other locations where volumes lie. */
    List<String> beside(String location) {
        return listed.values().stream().flatMap(shard -> shard.locations.stream())
                .filter(other -> !other.equals(location))
                .map(other -> volumes.resolve(other).text()).distinct().sorted().toList();
    }

    /** A sentence for an operator. */
    Optional<String> problem() {
        return failures.entrySet().stream()
                .filter(each -> loop.nanoTime() - each.getValue().sinceNanos > PATIENCE_NANOS)
                .map(each -> "The old history of shard " + each.getKey() + " cannot be put in the archive: "
                        + each.getValue().reason)
                .findFirst();
    }

    private CompletableFuture<Void> tend(ShardHost host) {
        ArchiveSettings settings = maps.current().archive();
        Failure last = failures.get(host.number());
        long began = loop.nanoTime();
        if (settings == null || !host.leads() || !host.isTrusted() || (last != null && began - last.retryNanos < 0))
            return Chore.DONE;
        return catalogueOf(host).thenCompose(all -> relocate(all, settings.location()))
                .thenCompose(_ -> evict(host, settings)).handle((_, failure) -> {
                    failures.remove(host.number());
                    if (failure == null || !host.leads()) return null;
                    String reason = Destination.reasonOf(failure);
                    if (last == null)
                        LOG.warn("Could not archive the old history of shard {}: {}", host.number(), reason);
                    long now = loop.nanoTime();
                    failures.put(host.number(), new Failure(reason, last == null ? now : last.sinceNanos,
                            now + REST_FACTOR * (now - began)));
                    return null;
                });
    }

    /** Empty while the replica is behind. */
    private CompletableFuture<List<Volume>> catalogueOf(ShardHost host) {
        return host.locally((_, store) -> new Catalogue(store).volumes())
                .handleAsync((all, _) -> all == null ? List.of() : all, loop);
    }

    private CompletableFuture<Boolean> evict(ShardHost host, ArchiveSettings settings) {
        Integer days = settings.daysOnNodes();
        if (days == null) return completedFuture(false);
        var due = new Query.Evictable(
                TimeUnit.MICROSECONDS.convert(Objects.requireNonNullElse(evictAfter, Duration.ofDays(days))),
                evictAfter == null);
        return new Evictor(calls, host.number()).run(due, era -> {
            var writer = new VolumeWriter(volumes.at(settings.location(), host.number()), era, pieceBytes, scratch);
            var walk = new EraWalk(loop, host, maps.current().rules(), era);
            return walk.run(into(writer)).thenCompose(sums -> walk.onWorker(writer::finish).thenCompose(digest -> {
                var volume = new Volume(host.number(), era, settings.location(), digest);
                return readBacks.confirm(host, volume, sums).thenApply(_ -> {
                    if (!settings.equals(maps.current().archive()))
                        throw new Unavailable("the archive's settings have changed", false);
                    return new Command.Evict(volume, sums);
                });
            }));
        });
    }

    private static EraWalk.Visitor into(VolumeWriter writer) {
        return new EraWalk.Visitor() {
            @Override
            public void take(List<Subject> subjects) {
                subjects.forEach(writer::add);
            }

            @Override
            public void settle() throws IOException {
                writer.flush();
            }
        };
    }

    /** A damaged volume stays where it is, and does not hold the others back. */
    private CompletableFuture<Void> relocate(List<Volume> all, String location) {
        List<CompletableFuture<Reply>> each = new ArrayList<>();
        for (Volume volume : all) {
            if (volume.location().equals(location)) continue;
            CompletableFuture<?> turn = each.isEmpty() ? Chore.DONE : each.getLast().handle((_, _) -> true);
            each.add(turn.thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> copy(volume, location)))
                    .thenCompose(moved -> calls.write(volume.shard(), new Command.Relocate(moved))));
        }
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new));
    }

    private Volume copy(Volume volume, String location) throws IOException {
        VolumeFiles target = volumes.at(location, volume.shard());
        VolumeFiles.Name name = VolumeFiles.Name.of(volume);
        List<BadObject> faults = target.copy(name, volumes.at(volume.location(), volume.shard()), scratch);
        if (!faults.isEmpty()) throw faults.getFirst();
        target.verify(name);
        return volume.at(location);
    }
}
