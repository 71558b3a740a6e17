package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.archive.Restoration;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.Span;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.shipping.Waiver;
import org.payledger.simulator.disk.Crash;
import org.payledger.tools.chaos.history.History;

/**
 * Gives some seeds an archive, which fails beside their other faults. In the end it must have caught up, and a cluster is restored
 * from it to some time of the run.
 */
final class Archives {
    private static final String SPARE = "s3://spare";
    private static final boolean ALWAYS = Boolean.getBoolean("simulation.archive") || Losses.END_IN_A_RESTORE;

    /** A ledger time that covers all that was answered before a moment, and how many quorums had been forced by then. */
    private record Moment(long nanos, long timeMicros, int forcings) {}

    private final Cluster cluster;
    private final Bucket bucket;
    private final SplittableRandom random;
    private final boolean isOn;
    private final boolean hasFaults;
    private final boolean damages;
    private final @Nullable Eras eras;
    private final List<Moment> moments = new ArrayList<>();
    private final Set<String> damaged;
    /** For each deleted chunk, a name that is later than all its entries: the next chunk's, if there was one. */
    private final Map<String, String> deleted = new TreeMap<>();
    private final Set<String> hitOnce = new HashSet<>();
    private boolean isSet;
    /** By how many quorums had been forced, the first point that the archive could restore then. */
    private final Map<Integer, RestorePoint> restorable = new TreeMap<>();
    /** How many had been forced when it first held a time, or -1. */
    private int forcingsWhenRestorable = -1;
    /** The earliest time that it held then. */
    private long firstHeldMicros;
    private boolean isCalm;
    private boolean hasRelented;

    /** Make it before the nodes start. */
    Archives(Cluster cluster, boolean evicts) {
        this.cluster = cluster;
        bucket = cluster.bucket;
        damaged = bucket.damaged;
        random = cluster.scheduler.random().split();
        isOn = random.nextInt(3) == 0 || ALWAYS || evicts;
        hasFaults = random.nextInt(4) != 0;
        damages = random.nextInt(4) == 0;
        eras = evicts ? new Eras(cluster, random.split()) : null;
        if (!isOn) return;
        var spare = new SimulatedStore(() -> 0);
        if (cluster.plan.stretched()) bucket.apart.put(SPARE, _ -> spare);
        bucket.chunkEvery = Duration.ofMillis(250L << random.nextInt(5));
        bucket.checkpointEvery = Duration.ofSeconds(1L << random.nextInt(1, 8));
        bucket.chunkBytes = 1 << random.nextInt(10, 20);
    }

    /** From now on, it sets the archive at some moment, and hurts it at others. */
    void begin() {
        if (!isOn) return;
        cluster.scheduler.after(Duration.ofMillis(random.nextInt(4) != 0 ? 0 : random.nextInt(8000)), this::set);
        tick();
    }

    /** Once the cluster is well, the archive must reach the present, and the status must claim no time that it lacks. */
    void relent() {
        if (!isOn) return;
        hasRelented = true;
        bucket.failing.clear();
        if (cluster.map().archive() == null) return;
        int before = moments.size();
        cluster.demand("a snapshot", () -> {
            if (moments.size() == before) noteMoment();
            return moments.size() > before;
        });
        long now = moments.getLast().timeMicros;
        cluster.demand("an archive that reaches the present", () -> bucket.planner(cluster.map())
                .map(RestorePlanner::spans).filter(spans -> !spans.isEmpty() && spans.getLast().untilMicros() >= now)
                .isPresent() || !damaged.isEmpty());
        if (damaged.isEmpty()) checkStatus();
    }

    /** Where requests need the archive, the calm in which each must be answered includes it. */
    void calm() {
        if (eras == null) return;
        isCalm = true;
        bucket.failing.clear();
        eras.relent();
    }

    void restore(Backups backups, History history, Consumer<String> log) {
        RestorePlanner planner = plannerIfRestorable();
        if (planner == null) return;
        List<Span> spans = planner.spans();
        if (spans.size() > 1) cluster.diary.reached.add(Rare.ARCHIVE_HAS_A_GAP);
        Span span = spans.get(random.nextInt(spans.size()));
        // Before the first moment, the accounts that the checks need may not be open.
        long first = moments.isEmpty() ? Long.MAX_VALUE : moments.getFirst().timeMicros;
        List<Long> times = Stream
                .concat(moments.stream().map(Moment::timeMicros), Stream.of(span.fromMicros(), span.untilMicros()))
                .map(time -> random.nextBoolean() ? time : time + random.nextInt(50_000))
                .filter(time -> time >= Math.max(first, span.fromMicros())
                        && time <= Math.min(span.untilMicros(), moments.getLast().timeMicros))
                .toList();
        if (times.isEmpty()) return;
        long timeMicros = times.get(random.nextInt(times.size()));
        boolean isOfFinalHistory = !cluster.lostWrites || moments.stream()
                .anyMatch(moment -> moment.timeMicros <= timeMicros && moment.forcings == cluster.lineages.forcings());
        try {
            if (restoreAsOf(planner, timeMicros, isOfFinalHistory, backups, history, log))
                cluster.diary.reached.add(Rare.ARCHIVE_RESTORED);
        } catch (RestorePlanner.NotRestorable e) {
            Aftermath.require(cluster.lostWrites, "a time in the archive's spans can be restored: " + e.getMessage());
        } catch (IOException | UncheckedIOException e) {
            Aftermath.require(namesDamage(String.valueOf(e.getMessage())),
                    "a restore fails only on a damaged object, which it names: " + e);
            cluster.diary.reached.add(Rare.DAMAGED_OBJECT_NAMED);
        }
    }

    /**
     * Gives the cluster up as it is, and restores the latest time that the archive holds. After a refusal it takes the time that
     * this names, or else the last before. The money goes unchecked only if the archive never caught up, or damage spoils all of it.
     */
    void restoreNewest(Backups backups, History history, Consumer<String> log) {
        RestorePlanner planner = plannerIfRestorable();
        if (planner == null) {
            boolean opens = bucket.planner(cluster.map()).isPresent();
            Aftermath.require(!heldAKeptTime() || (opens ? isAShardDamaged() : bucket.wasDamaged("/origin")),
                    "an archive that has caught up stays restorable, unless its origin or a shard's object is damaged");
            return;
        }
        for (long limit = Long.MAX_VALUE; latestIn(planner, limit).isPresent();) {
            long time = latestIn(planner, limit).orElseThrow();
            try {
                long asOf = limit == Long.MAX_VALUE ? planner.newest().point().timeMicros() : time;
                if (restoreAsOf(planner, asOf, false, backups, history, log))
                    cluster.diary.reached.add(Rare.RESTORED_IN_PLACE_OF_A_FORCE_REQUEST);
                return;
            } catch (IOException | UncheckedIOException e) {
                String message = String.valueOf(e.getMessage());
                Aftermath.require(
                        namesDamage(message) || (limit < Long.MAX_VALUE && e instanceof RestorePlanner.NotRestorable),
                        "a restore fails only on a damaged object, which it names: " + e);
                Matcher named = Pattern.compile("can restore the time (\\S+),").matcher(message);
                limit = named.find()
                        ? Math.min(ArchiveScript.micros(Instant.parse(named.group(1))), time - 1)
                        : moments.stream().mapToLong(Moment::timeMicros).filter(each -> each < time).max()
                                .orElse(-1);
            }
        }
    }

    /** The times of a survivor go with it if it is given up for a rival. */
    private boolean heldAKeptTime() {
        return forcingsWhenRestorable == 0 || restorable.values().stream().anyMatch(this::isKept)
                || (forcingsWhenRestorable > 0 && !cluster.diary.reached.contains(Rare.FORCED_ON_A_RIVAL));
    }

    /** Whether it held no time yet when a shard obeyed a force request that parted, and its first was later than this one. */
    private boolean beganAfterForceRequestsParted(long timeMicros) {
        return timeMicros < firstHeldMicros && cluster.lineages.parted().stream()
                .anyMatch(shard -> cluster.lineages.forcedShards().indexOf(shard) < forcingsWhenRestorable);
    }

    private boolean isAShardDamaged() {
        return damaged.stream().anyMatch(name -> name.matches(".*/shard-[0-9]+/.*"));
    }

    private boolean isKept(RestorePoint point) {
        List<RestorePoint.Route> routes = Objects.requireNonNull(point.replays()).shards();
        return IntStream.range(0, routes.size())
                .noneMatch(shard -> cluster.lineages.wasGivenUp(shard, routes.get(shard).stretch().lineageId()));
    }

    private void noteWhatIsRestorable() {
        int forcings = cluster.lineages.forcings();
        RestorePlanner planner = forcingsWhenRestorable == 0 || restorable.containsKey(forcings)
                ? null
                : plannerIfRestorable();
        if (planner == null) return;
        if (forcingsWhenRestorable < 0) {
            forcingsWhenRestorable = forcings;
            firstHeldMicros = planner.spans().getFirst().fromMicros();
        }
        try {
            restorable.put(forcings, planner.newest().point());
        } catch (IOException _) {
            // It is damaged, or its shards are from two sides of a forced quorum. The next tick looks again.
        }
    }

    private static OptionalLong latestIn(RestorePlanner planner, long limitMicros) {
        return planner.spans().stream().filter(span -> span.fromMicros() <= limitMicros)
                .mapToLong(span -> Math.min(limitMicros, span.untilMicros())).max();
    }

    /** Returns false if the restored ledger was stranded, and the archive lacks the time that it names. */
    private boolean restoreAsOf(RestorePlanner planner, long timeMicros, boolean isOfFinalHistory, Backups backups,
            History history, Consumer<String> log) throws IOException {
        long beganNanos = moments.stream().filter(moment -> moment.timeMicros <= timeMicros).mapToLong(Moment::nanos)
                .max().orElse(-1);
        var restoration = new Restoration("", planner.at(timeMicros).point(), List.of());
        OptionalLong earlier = backups.check(
                new Backups.Source(restoration, bucket.store, beganNanos, isOfFinalHistory),
                history, log);
        if (earlier.isEmpty()) return true;
        OptionalLong held = latestIn(planner, earlier.getAsLong());
        Aftermath.require(held.isPresent() || isAShardDamaged() || beganAfterForceRequestsParted(earlier.getAsLong()),
                "the archive holds the time that a stranded restore names, unless it began after that");
        return held.isPresent() && restoreAsOf(planner, held.getAsLong(), false, backups, history, log);
    }

    private @Nullable RestorePlanner plannerIfRestorable() {
        if (cluster.map().archive() == null) return null;
        return bucket.planner(cluster.map()).filter(planner -> !planner.spans().isEmpty()).orElse(null);
    }

    /** A leader may write a shorter chunk in place of one that was deleted. The rest of that one is then what is missing. */
    private boolean namesDamage(String message) {
        Matcher missing = Pattern.compile("cluster-.*/log/[0-9]{18}(?= is missing)").matcher(message);
        return damaged.stream().anyMatch(message::contains) || (missing.find() && deleted.entrySet().stream()
                .anyMatch(chunk -> bucket.store.objects.containsKey(chunk.getKey())
                        && chunk.getKey().compareTo(missing.group()) < 0
                        && missing.group().compareTo(chunk.getValue()) < 0));
    }

    /** It is refused until an upgrade is finalized. */
    private void set() {
        List<NodeProcess> nodes = cluster.running();
        isSet = cluster.map().archive() != null;
        if (hasRelented) return;
        ArchiveSettings settings = cluster.plan.stretched() ? Bucket.SETTINGS.withSpare(SPARE) : Bucket.SETTINGS;
        if (!isSet && !nodes.isEmpty() && cluster.map().format() == ClusterMap.FORMAT) {
            nodes.get(random.nextInt(nodes.size()))
                    .change(map -> map.format() == ClusterMap.FORMAT ? map.withArchive(settings) : map);
        }
        cluster.scheduler.after(Duration.ofMillis(isSet ? 2000 : 200), this::set);
    }

    private void tick() {
        if (hasRelented) return;
        noteMoment();
        noteWhatIsRestorable();
        if (eras != null) eras.tick();
        if (hasFaults && !isCalm && random.nextInt(6) == 0) strike();
        if (damages && random.nextInt(8) == 0) damage();
        if (hasFaults && !damages) perhapsDamageOneCopy();
        cluster.scheduler.after(Duration.ofMillis(random.nextInt(1500)), this::tick);
    }

    private void noteMoment() {
        List<NodeProcess> nodes = cluster.running();
        if (nodes.isEmpty()) return;
        long nanos = cluster.scheduler.nowNanos();
        int forcings = cluster.lineages.forcings();
        nodes.get(random.nextInt(nodes.size())).enter(random,
                gateway -> gateway.snapshot().thenAccept(now -> moments.add(new Moment(nanos, now.asOf(), forcings))));
    }

    private void strike() {
        double share = random.nextBoolean() ? 1 : random.nextDouble(0.5);
        List<Integer> nodes = cluster.ids().stream().filter(_ -> random.nextInt(4) != 0).toList();
        cluster.diary.note("FAULT: the archive fails " + share + " of the requests of " + nodes);
        nodes.forEach(node -> bucket.failing.put(node, share));
        cluster.scheduler.after(Duration.ofMillis(random.nextLong(1L << random.nextInt(8, 15))),
                () -> nodes.forEach(bucket.failing::remove));
    }

    private void damage() {
        List<String> names = bucket.store.namesWith("cluster-").stream().filter(name -> !name.contains("/spare-"))
                .toList();
        boolean wasNameless = isNameless();
        // The spare is hit too, or else the damage would have no effect.
        if (!names.isEmpty()) bucket.store.copiesOf(names.get(random.nextInt(names.size()))).forEach(this::damage);
        if (!wasNameless && isNameless()) skipWhereAsked();
    }

    /** Whether both objects are damaged that tell it from another archive. */
    private boolean isNameless() {
        return bucket.wasDamaged("/origin") && bucket.wasDamaged("/identity-");
    }

    /** Nothing can clear an election then. So the operator does as a replica's status says, on the terms that it names. */
    private void skipWhereAsked() {
        for (NodeProcess node : cluster.running()) {
            if (cluster.lineages.forcings() > 0 || node.hosts().stream().noneMatch(host -> String
                    .valueOf(host.replica().status().problem()).contains(NodeReport.Replica.WAITS_FOR_ARCHIVE)))
                continue;
            cluster.diary.note("node " + node.id + " may skip the archive");
            try {
                new Waiver(NodeProcess.directoryOn(node.machine.disk())).give(node.machine.wallMicros());
            } catch (IOException | Crash _) {
                // The operator tries again.
            }
        }
        cluster.scheduler.after(Duration.ofSeconds(10), this::skipWhereAsked);
    }

    private void damage(String name) {
        cluster.diary.note("FAULT: " + name + " is damaged");
        // A restore does without this note, so its damage excuses nothing.
        if (!name.endsWith("/reach")) damaged.add(name);
        if (random.nextBoolean()) {
            bucket.store.objects.remove(name);
            String folder = name.substring(0, name.lastIndexOf('/') + 1);
            if (folder.endsWith("/log/")) {
                deleted.put(name, bucket.store.namesWith(folder).stream().filter(other -> other.compareTo(name) > 0)
                        .min(String::compareTo).orElse(folder + "9".repeat(18)));
            }
        } else {
            bucket.store.flipBit(name, random);
        }
    }

    /** The other copy stays sound, so this excuses nothing. It has its own draws, which leaves those of the other faults alone. */
    private void perhapsDamageOneCopy() {
        var own = new SplittableRandom(cluster.scheduler.nowNanos());
        List<String> chunks = bucket.store.chunks();
        if (chunks.isEmpty() || own.nextInt(4) != 0) return;
        String chunk = chunks.get(own.nextInt(chunks.size()));
        SimulatedStore.Stored first = Objects.requireNonNull(bucket.store.objects.get(chunk));
        SimulatedStore.Stored spare = bucket.store.objects.get(Eras.spareOf(chunk));
        if (spare == null || !Arrays.equals(first.bytes(), spare.bytes()) || !hitOnce.add(chunk)) return;
        String copy = own.nextBoolean() ? chunk : Eras.spareOf(chunk);
        cluster.diary.note("FAULT: only the copy " + copy + " is damaged");
        if (own.nextBoolean()) bucket.store.objects.remove(copy);
        else
            bucket.store.flipBit(copy, own);
    }

    private void checkStatus() {
        List<NodeProcess> nodes = cluster.running();
        CompletableFuture<ArchiveStatus.Survey> asked = nodes.getFirst()
                .surveyArchive(nodes.stream().map(NodeProcess::report).toList());
        cluster.demand("the archive's status", asked::isDone);
        ArchiveStatus status = asked.join().status();
        List<Span> spans = bucket.planner(cluster.map()).orElseThrow().spans();
        Stream.concat(Stream.of(status.restorableFrom(), status.restorableUntil()),
                status.gaps().stream().flatMap(gap -> Stream.of(gap.after(), gap.before()))).filter(Objects::nonNull)
                .map(time -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time)))
                .forEach(time -> Aftermath.require(
                        spans.stream().anyMatch(span -> span.fromMicros() <= time && time <= span.untilMicros()),
                        status + " claims only what the archive holds, which is " + spans));
    }
}
