package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Volume;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.SharedFiles;
import org.payledger.server.backup.Cuts;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Simulation;
import org.payledger.simulator.disk.Crash;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Transaction;

/** Takes backups among the faults, in the command's steps, and in the end restores the last into a new cluster. */
final class Backups {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int POLLS = 60;
    /** Only replacing a damaged object takes a scratch file, and these stores are new. */
    private static final Path UNUSED = Path.of("");

    /**
     * @param beganNanos all that was answered before then is in it
     * @param isOfFinalHistory false if a forced quorum may since have lost some of what it holds
     */
    record Source(Restoration restoration, ObjectStore store, long beganNanos, boolean isOfFinalHistory) {}

    private final class Backup {
        final ClusterMap map = cluster.map();
        final long beganNanos = cluster.scheduler.nowNanos();
        final SimulatedStore vault = new SimulatedStore(() -> 0);
        final Map<Integer, RestorePoint.Cut> cuts = new TreeMap<>();
        long timeMicros;
        boolean holdsAMending;
    }

    private final Cluster cluster;
    private final SplittableRandom random;
    private @Nullable Backup latest;
    private long forgottenNanos = -1;

    Backups(Cluster cluster) {
        this.cluster = cluster;
        random = cluster.scheduler.random().split();
    }

    /** A backup that meets a fault is given up. */
    void begin(int through) {
        var backup = new Backup();
        NodeProcess node = cluster.up(through);
        if (node == null) return;
        node.enter(random, gateway -> gateway.snapshot().thenAccept(now -> cluster.scheduler.after(0, () -> {
            backup.timeMicros = now.asOf() + random.nextLong(10_000, 1_000_000);
            for (int shard = 0; shard < backup.map.placements().size(); shard++) {
                List<Integer> members = backup.map.placements().get(shard).members().stream()
                        .filter(id -> !cluster.lostWrites || cluster.up(id) != null).toList();
                NodeProcess source = members.isEmpty() ? null : cluster.up(members.get(random.nextInt(members.size())));
                if (source != null && !cluster.invariants.mayBeRotten(source.id)) poll(backup, source, shard, POLLS);
            }
        })));
    }

    /** A forced quorum is about to lose some of what earlier backups hold. */
    void forget() {
        latest = null;
        forgottenNanos = cluster.scheduler.nowNanos();
    }

    void restore(History original, Consumer<String> log) {
        Backup backup = latest;
        if (backup == null) return;
        SlotMap slots = new SlotMap(backup.map.slots().version(), backup.cuts.size(), backup.map.slots().ranges());
        var point = new RestorePoint(backup.timeMicros, backup.map.rules(), backup.map.genesis(), slots,
                List.copyOf(backup.cuts.values()), null);
        var source = new Source(new Restoration("", point, List.of()), backup.vault, backup.beganNanos, true);
        Aftermath.require(check(source, original, log).isEmpty(), "a backup of a ledger that was mended can be mended");
        cluster.diary.reached.add(Rare.BACKUP_RESTORED);
        if (backup.holdsAMending) cluster.diary.reached.add(Rare.RESTORED_WHILE_MENDING);
    }

    /**
     * The restored ledger holds the first one's journals up to the point's time, replays their keys, and has sound books.
     *
     * @return an earlier time, if force requests had parted by the point's and the restored ledger says to restore that instead
     */
    OptionalLong check(Source source, History original, Consumer<String> log) {
        RestorePoint point = source.restoration.point();
        var simulation = new Simulation(random.nextLong());
        try (var diary = new Diary(simulation.scheduler(), log)) {
            diary.note("the ledger is restored as of " + point.timeMicros());
            var history = new SimulatedStore(() -> 0);
            Restoration restoration = withHistory(source, history, diary);
            var restored = new Cluster(simulation, cluster.plan.withoutFaults(), diary,
                    ClusterMap.empty(cluster.plan.replicas(), point.rules(), point.genesis(), point.slots()),
                    (shard, directory) -> {
                        restoration.fetch(source.store, shard, ClusterMap.FORMAT, Files.createDirectories(directory),
                                random,
                                new Restoration.Listener(_ -> {}, diary::note));
                        return directory;
                    });
            restored.restoredFrom = cluster;
            restored.bucket.store.objects.putAll(history.objects);
            Duration elapsed = timeOfRestoring(point);
            for (int id : restored.ids()) {
                restored.machine(id).shiftClock(elapsed);
                restored.start(id);
            }
            if (!cluster.lineages.parted().isEmpty() && !restored.await(restored::isMended, Duration.ofMinutes(1))) {
                var stranding = new Stranding(restored, new Traffic(restored));
                OptionalLong earlier = stranding.timeToRestore(cluster.lineages);
                Aftermath.require(earlier.orElse(Long.MAX_VALUE) < point.timeMicros(),
                        "an unmended restore names an earlier time");
                stranding.checkBooks(original.exchanges().stream().filter(
                        each -> each.operation() instanceof Operation.Keyed && each.answered() < source.beganNanos)
                        .toList(), cluster.lineages);
                return earlier;
            }
            restored.demand("a restored cluster that is well", restored::isWell);
            restored.scheduler.runFor(Duration.ofSeconds(5));
            var traffic = new Traffic(restored);
            if (!cluster.lostWrites) checkReplays(source.beganNanos, original, traffic.callers);
            new Owners(restored).awaitAgreement();
            List<List<Transaction>> feed = traffic.readEverything().feed();
            if (source.isOfFinalHistory) checkJournals(point.timeMicros(), original.feed(), feed);
            if (cluster.lostWrites && !cluster.plan.shortKeys()) {
                restored.lostWrites = true;
                feed = new Resending(restored, traffic, List.copyOf(original.exchanges())).check(
                        success -> success.answered() < source.beganNanos
                                && !cluster.lineages.mayHaveLost(Resending.shardOf(success.reply()), success.window()));
            }
            boolean clocksWentBack = point.timeMicros() > ArchiveScript.micros(Machine.START.plus(elapsed));
            new Aftermath(restored, traffic.callers, cluster.stops.mayHaveHiddenAHoldsAge() || clocksWentBack)
                    .check(feed);
            return OptionalLong.empty();
        }
    }

    /** The present, less the days for which {@link KeyExpiry} has stopped the cluster since the point. No hold ends in those. */
    private Duration timeOfRestoring(RestorePoint point) {
        Duration now = Duration.ofNanos(cluster.scheduler.nowNanos());
        boolean hasStoppedSince = point.timeMicros() < ArchiveScript
                .micros(Machine.START.plus(now).minus(KeyExpiry.STOP));
        return hasStoppedSince ? now.minus(KeyExpiry.STOP) : now;
    }

    private static Restoration withHistory(Source source, ObjectStore archive, Diary diary) {
        try {
            var history = new Restoration.History(Bucket.SETTINGS.location(),
                    source.restoration.point().volumesIn(source.store));
            return source.restoration.withHistory(source.store, history, archive, UNUSED, diary::note);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void poll(Backup backup, NodeProcess source, int shard, int pollsLeft) {
        ShardHost host = source.hosts().stream().filter(any -> any.number() == shard).findAny().orElse(null);
        if (host == null || !source.isUp() || pollsLeft == 0) return;
        CompletableFuture<Boolean> ready = source.cuts.request(host, backup.timeMicros);
        cluster.scheduler.after(POLL, () -> {
            if (ready.isCompletedExceptionally()) return;
            backup.holdsAMending |= ready.getNow(false) && host.isUnsound();
            if (ready.getNow(false) && source.isUp()) copy(backup, source, shard);
            else
                poll(backup, source, shard, pollsLeft - 1);
        });
    }

    private void copy(Backup backup, NodeProcess source, int shard) {
        // The command checks each file that it copies.
        if (cluster.invariants.mayBeRotten(source.id)) return;
        try {
            List<Path> files = Disk.list(source.cuts.directoryOf(Cuts.idOf(shard, backup.timeMicros)));
            for (Path file : files)
                backup.vault.upload(SharedFiles.ofBackups(backup.vault).folder() + file.getFileName(), file);
            List<Volume> volumes = source.cuts.volumesOf(Cuts.idOf(shard, backup.timeMicros));
            long ledgerId = backup.map.rules().ledgerId();
            for (Volume volume : volumes) {
                if (!new VolumeFiles(backup.vault, ledgerId, shard).copy(VolumeFiles.Name.of(volume),
                        new VolumeFiles(cluster.bucket.store, ledgerId, shard), UNUSED).isEmpty())
                    return;
            }
            files.stream().map(file -> file.getFileName().toString()).filter(CheckpointFiles::isManifest)
                    .forEach(manifest -> backup.cuts.put(shard, RestorePoint.Cut.of("", manifest, volumes)));
        } catch (IOException | UncheckedIOException | Crash _) {
            return;
        }
        if (backup.cuts.size() == cluster.map().placements().size() && backup.beganNanos > forgottenNanos)
            latest = backup;
    }

    private static void checkReplays(long beganNanos, History original, Callers callers) {
        Map<Operation, Reply> sent = new HashMap<>();
        for (Exchange first : original.exchanges()) {
            if (!(first.operation() instanceof Operation.Keyed) || !first.reply().succeeded()
                    || first.answered() >= beganNanos
                    || sent.put(first.operation(), first.reply()) != null)
                continue;
            callers.send(first.operation(), again -> {
                if (!again.replayed() || !again.sameResult(first.reply()))
                    throw new AssertionError("After a restore, " + first + " is answered by " + again);
            });
        }
        callers.awaitAnswers();
    }

    private static void checkJournals(long timeMicros, List<List<Transaction>> original,
            List<List<Transaction>> restored) {
        Instant time = Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
        for (int shard = 0; shard < original.size(); shard++) {
            List<Transaction> expected = original.get(shard).stream().filter(row -> !row.time().isAfter(time)).toList();
            List<Transaction> found = shard < restored.size() ? restored.get(shard) : List.of();
            // What follows is the restored janitor's own work.
            if (found.size() < expected.size() || !found.subList(0, expected.size()).equals(expected)
                    || found.stream().skip(expected.size()).anyMatch(row -> !row.time().isAfter(time)
                            || original.stream().anyMatch(rows -> rows.contains(row)))) {
                throw new AssertionError("After a restore, shard " + shard + " does not end with the " + expected.size()
                        + " transactions that it had at " + time);
            }
        }
    }
}
