package org.payledger.server.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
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
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.MapRegister;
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
    /** A new archive may be a wrong mount that is about to be put right, so nothing depends on it alone for so long. */
    private static final long PROBATION_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final long COUNT_EVERY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Which of a shard's volumes the archive with an identity lacked, though the catalogue has them there. */
    private record Count(@Nullable Long identity, long atNanos, List<Volume> lacking) {}

    /** @param abandoned completes if the archive is replaced meanwhile */
    private record Round(Destination archive, Path scratch, CompletableFuture<Void> abandoned) {}

    private record Failure(String reason, long sinceNanos, long retryNanos) {}

    final SpareLocation spares;

    private final Loop loop;
    private final Maps maps;
    private final MapRegister register;
    private final Hosts hosts;
    private final Calls calls;
    private final Volumes volumes;
    private final ReadBacks readBacks;
    private final int pieceBytes;
    private final @Nullable Duration evictAfter;
    private final Path firstScratch;
    private final Map<Integer, Failure> failures = new TreeMap<>();
    private final Map<Integer, List<Volume>> listed = new TreeMap<>();
    private final Map<Integer, Count> counts = new TreeMap<>();
    private @Nullable Round lastRound;
    private int abandonedRounds;

    Evictions(Loop loop, Maps maps, MapRegister register, Hosts hosts, Network network, Calls calls, Volumes volumes,
            Archiving archiving,
            Path scratch) {
        this.loop = loop;
        this.maps = maps;
        this.register = register;
        this.hosts = hosts;
        this.calls = calls;
        this.volumes = volumes;
        firstScratch = scratch;
        pieceBytes = Math.min(MOST_PIECE_BYTES, archiving.chunkBytes());
        evictAfter = archiving.evictAfter();
        readBacks = new ReadBacks(loop, maps, hosts, network, volumes);
        spares = new SpareLocation(loop, volumes, readBacks);
    }

    /** Reads the catalogues, for what it reports. */
    void look() {
        listed.keySet().removeIf(shard -> hosts.get(shard) == null);
        List<Integer> led = hosts.all().stream().filter(ShardHost::leads).map(ShardHost::number).toList();
        failures.keySet().retainAll(led);
        counts.keySet().retainAll(led);
        ArchiveSettings archive = maps.current().archive();
        Round last = lastRound;
        if (last != null && !last.archive.settings.isKeptBy(archive)) {
            lastRound = null;
            abandonedRounds++;
            failures.clear();
            last.abandoned.complete(null);
        }
        spares.retain(led, archive == null ? null : archive.spare());
        for (ShardHost host : hosts.all()) {

            catalogueOf(host).thenAccept(
                    all -> listed.put(host.number(), all));
        }
    }

    /**
     * Does what is due on each shard. It does not fail. An archive may be replaced because it hangs, so the round then ends at once. What it
     * has begun goes on beside the next, with a scratch file of its own, but commits nothing.
     */
    CompletableFuture<?> round(Destination archive) {
        Path scratch = abandonedRounds == 0
                ? firstScratch
                : firstScratch.resolveSibling(firstScratch.getFileName() + "-" + abandonedRounds);
        var round = new Round(archive, scratch, new CompletableFuture<>());
        lastRound = round;
        CompletableFuture<Void> done = Chore.DONE;
        for (ShardHost host : hosts.all())
            done = done.thenCompose(_ -> tend(host, round)).thenCompose(_ -> tendSpare(host, round));
        return CompletableFuture.anyOf(done, round.abandoned);
    }

    /** The catalogues of the shards that this node leads. */
    Map<Integer, List<Volume>> led() {
        Map<Integer, List<Volume>> led = new TreeMap<>(listed);
        led.keySet().retainAll(hosts.all().stream().filter(ShardHost::leads).map(ShardHost::number).toList());
        return led;
    }

    /** How many volumes of the shards that this node leads are not known to be in the spare location, if there is one. */
    @Nullable
    Integer withoutSpare(@Nullable String spare) {
        return spare == null ? null : spares.missingOf(led(), spare);
    }

    private CompletableFuture<Void> tendSpare(ShardHost host, Round round) {
        ArchiveSettings archive = maps.current().archive();
        return archive == null || archive.spare() == null || !host.leads() || round.abandoned.isDone()
                ? Chore.DONE
                : spares.tend(host, listed.getOrDefault(host.number(), List.of()), archive.spare(), round.scratch)
                        .thenRun(() -> {});
    }

    long evictedMicros() {
        return listed.values().stream().flatMap(List::stream).mapToLong(volume -> volume.era().time()).max().orElse(0);
    }

    /** The other locations that have volumes which this one lacks, or may since it is no longer the archive that was counted. */
    List<String> beside(String location, @Nullable Long identity) {
        Stream<Volume> doubted = counts.entrySet().stream()
                .flatMap(count -> (Objects.equals(count.getValue().identity, identity)
                        ? count.getValue().lacking
                        : listed.getOrDefault(count.getKey(), List.of())).stream());
        return Stream
                .concat(listed.values().stream().flatMap(List::stream).map(Volume::location),
                        doubted.flatMap(volume -> Stream.ofNullable(volume.former())))
                .distinct()
                .filter(other -> !other.equals(location))
                .map(other -> volumes.resolve(other).text()).distinct().sorted().toList();
    }

    /** A sentence for an operator. */
    Optional<String> problem() {
        for (Count count : counts.values()) {
            if (count.lacking.isEmpty()) continue;
            Volume first = count.lacking.getFirst();
            return Optional.of(volumes.resolve(first.location()) + " lacks " + count.lacking.size()
                    + " volumes of the old history of shard " + first.shard()
                    + ". Mount the right archive, or copy its `ledger-` folder back from a backup");
        }
        return failures.entrySet().stream()
                .filter(each -> loop.nanoTime() - each.getValue().sinceNanos > PATIENCE_NANOS)
                .map(each -> "The old history of shard " + each.getKey() + " cannot be put in the archive: "
                        + each.getValue().reason)
                .findFirst();
    }

    private CompletableFuture<Void> tend(ShardHost host, Round round) {
        Destination archive = round.archive;
        ArchiveSettings settings = archive.settings;
        Long identity = archive.identity();
        Failure last = failures.get(host.number());
        long began = loop.nanoTime();
        if (!settings.equals(maps.current().archive()) || !host.leads() || !host.fitness().isTrusted()
                || (last != null && began - last.retryNanos < 0))
            return Chore.DONE;
        Count known = counts.get(host.number());
        boolean isWhole = known != null && known.lacking.isEmpty() && Objects.equals(known.identity, identity)
                && began - known.atNanos < COUNT_EVERY_NANOS;
        return catalogueOf(host).thenCompose(
                all -> (isWhole ? completedFuture(List.<Volume>of()) : count(host, all, settings.location(), identity))
                        .thenCompose(lacking -> identity == null
                                ? Chore.DONE
                                : relocate(host, all, lacking, settings, round)))
                .handle((_, uncopied) -> uncopied).thenCompose(uncopied -> evict(host, round, identity)
                        .thenCompose(_ -> uncopied == null ? Chore.DONE : CompletableFuture.failedFuture(uncopied)))
                .handle((_, failure) -> {
                    if (round.abandoned.isDone()) return null;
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

    /** Completes with the volumes that a location should have, and lacks. */
    private CompletableFuture<List<Volume>> count(ShardHost host, List<Volume> all, String location,
            @Nullable Long identity) {
        List<Volume> due = all.stream().filter(volume -> volume.location().equals(location)).toList();
        CompletableFuture<Set<VolumeFiles.Name>> there = due.isEmpty()
                ? completedFuture(Set.of())
                : loop.offload(Loop.Workers.BACKGROUND,
                        () -> new HashSet<>(volumes.at(location, host.number()).list()));
        return there.thenApply(names -> {
            List<Volume> lacking = due.stream().filter(volume -> !names.contains(VolumeFiles.Name.of(volume))).toList();
            counts.put(host.number(), new Count(identity, loop.nanoTime(), lacking));
            return lacking;
        });
    }

    /** An archive that has lost all of a shard's volumes would lose the next too, unless it was begun after their time. */
    private CompletableFuture<Void> requireSameArchive(ShardHost host, Destination archive, @Nullable Long identity) {
        return catalogueOf(host)
                .thenCompose(all -> count(host, all, archive.settings.location(), identity).thenAccept(lacking -> {
                    long begunMicros = archive.begunMicros(identity).orElse(Long.MAX_VALUE);
                    if (lacking.size() == all.size()
                            && all.stream().anyMatch(volume -> volume.era().time() >= begunMicros))
                        throw new Unavailable("it has none of the shard's earlier volumes", false);
                }));
    }

    /** It fails while the replica is behind. */
    private CompletableFuture<List<Volume>> catalogueOf(ShardHost host) {
        return host.locally((_, store) -> new Catalogue(store).volumes())
                .whenCompleteAsync((_, _) -> {}, loop);
    }

    private CompletableFuture<Boolean> evict(ShardHost host, Round round, @Nullable Long identity) {
        Destination archive = round.archive;
        Path scratch = round.scratch;
        ArchiveSettings settings = archive.settings;
        Integer days = settings.daysOnNodes();
        if (days == null || round.abandoned.isDone() || maps.current().clusterVersion() < Gateway.VERSION_7)
            return completedFuture(false);
        var due = new Query.Evictable(
                TimeUnit.MICROSECONDS.convert(Objects.requireNonNullElse(evictAfter, Duration.ofDays(days))),
                evictAfter == null);
        long probation = Math.min(PROBATION_MICROS,
                due.outlastsKeys() ? maps.current().rules().windowMicros() : due.hotMicros());
        if (!archive.hasLasted(identity, probation)) return completedFuture(false);
        return new Evictor(calls, host.number()).run(due, era -> {
            VolumeFiles files = volumes.at(settings.location(), host.number());
            var writer = new VolumeWriter(files, era, pieceBytes, scratch);
            var walk = new EraWalk(loop, host, maps.current().rules(), era);
            return walk.run(into(writer)).thenCompose(sums -> walk.onWorker(writer::finish).thenCompose(digest -> {
                var volume = new Volume(host.number(), era, settings.location(), digest);
                return readBacks.confirm(host, volume, sums)
                        .thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                            files.keepSpare(VolumeFiles.Name.of(volume), scratch);
                            return true;
                        }))
                        .thenCompose(_ -> spares.keep(host, volume, settings.spare(), scratch))
                        .thenCompose(_ -> requireSameArchive(host, archive, identity))
                        // The mount may have gone since the last upload of the log looked at it.
                        .thenCompose(_ -> archive.write(found -> found))
                        .thenCompose(_ -> keepOn(settings)).thenApplyAsync(latest -> {
                            if (!settings.withHistory().equals(latest.archive())
                                    || archive.begunMicros(identity).isEmpty())
                                throw new Unavailable("the archive has changed", false);
                            return new Command.Evict(volume, sums);
                        }, loop);
            }));
        });
    }

    /** The archive is turned off by a change of the map too, so only one of the two can come first and succeed. */
    private CompletableFuture<ClusterMap> keepOn(ArchiveSettings settings) {
        ClusterMap known = maps.current();
        return settings.hasHistory() != null
                ? completedFuture(known)
                : register.change(map -> settings.equals(map.archive()) && map.clusterVersion() >= Gateway.VERSION_7
                        ? map.withArchive(settings.withHistory())
                        : map);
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
    private CompletableFuture<Void> relocate(ShardHost host, List<Volume> all, List<Volume> lacking,
            ArchiveSettings settings, Round round) {
        Path scratch = round.scratch;
        String location = settings.location();
        String spare = settings.spare();
        List<CompletableFuture<Reply>> each = new ArrayList<>();
        for (Volume volume : all) {
            String source = lacking.contains(volume) ? volume.former() : volume.location();
            boolean isElsewhere = source != null && !source.equals(location);
            if (!isElsewhere && (spare == null || !lacking.contains(volume))) continue;
            String from = requireNonNull(isElsewhere ? source : spare);
            CompletableFuture<?> turn = each.isEmpty() ? Chore.DONE : each.getLast().handle((_, _) -> true);
            each.add(turn.thenRun(() -> requireCurrent(round))
                    .thenCompose(_ -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                        // The archive may have been lost, and each call to it would wait for long. Nothing that is here already is read again.
                        if (isElsewhere && spare != null) volumes.restores(volume, spare, location, scratch);
                        return copy(volume, from, location, scratch);
                    }))
                    .thenCompose(moved -> readBacks.confirmCopy(host, moved).thenApply(_ -> moved))
                    .thenCompose(moved -> {
                        requireCurrent(round);
                        return calls.write(volume.shard(), new Command.Relocate(moved));
                    }));
        }
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new));
    }

    private static void requireCurrent(Round round) {
        if (round.abandoned.isDone()) throw new Unavailable("the archive has changed", false);
    }

    private Volume copy(Volume volume, String source, String location, Path scratch) throws IOException {
        VolumeFiles target = volumes.at(location, volume.shard());
        VolumeFiles.Name name = VolumeFiles.Name.of(volume);
        try {
            List<BadObject> faults = target.copy(name, volumes.at(source, volume.shard()), scratch);
            if (!faults.isEmpty()) throw faults.getFirst();
        } catch (IOException e) {
            String former = volume.former();
            if (former == null || former.equals(source)) throw e;
            try {
                return copy(volume, former, location, scratch);
            } catch (IOException also) {
                e.addSuppressed(also);
                throw e;
            }
        }
        target.verify(name);
        target.keepSpare(name, scratch);
        return volume.at(location);
    }
}
