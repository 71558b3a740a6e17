package org.payledger.tools.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.shipping.Archiving;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;

/** The object store that a cluster's nodes reach, with its faults. Every location is the same store, unless it is {@link #apart}. */
final class Bucket {
    static final ArchiveSettings SETTINGS = new ArchiveSettings("s3://simulated", 1);

    /** As an operator's command sees it, which meets no fault. */
    final SimulatedStore store;
    /** The share of each node's requests that fail. */
    final Map<Integer, Double> failing = new TreeMap<>();
    /** The nodes that, once they restart, find an empty store of their own in its place. */
    final Set<Integer> elsewhere = new TreeSet<>();
    /** For some locations, what each node finds there. */
    final Map<String, IntFunction<ObjectStore>> apart = new TreeMap<>();
    /** The objects that the seed has deleted or altered, even if they have been repaired since. */
    final Set<String> damaged = new TreeSet<>();
    /** Added to the dates of new objects. */
    Duration dateShift = Duration.ZERO;
    Duration chunkEvery = Archiving.DEFAULT.chunkEvery();
    Duration checkpointEvery = Archiving.DEFAULT.checkpointEvery();
    int chunkBytes = Archiving.DEFAULT.chunkBytes();
    @Nullable
    Duration evictAfter;
    /** Null if the operator never names one. */
    @Nullable
    StaleArchives stale;

    private final Map<Integer, Long> failedNanos = new TreeMap<>();
    private final Scheduler scheduler;
    private final SplittableRandom random = new SplittableRandom(0);

    Bucket(Scheduler scheduler) {
        this.scheduler = scheduler;
        store = new SimulatedStore(() -> Machine.START.plusNanos(scheduler.nowNanos()).plus(dateShift).toEpochMilli());
    }

    Archiving seenBy(int node) {
        SimulatedStore view = (elsewhere.contains(node) ? new SimulatedStore(() -> 0) : store).failing(
                () -> luckOf(node),
                write -> scheduler.after(Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 14))), write));
        return new Archiving(location -> apart.getOrDefault(location.text(), _ -> view).apply(node), chunkEvery,
                checkpointEvery, chunkBytes, evictAfter);
    }

    /** Surveys a cluster's archive, as {@code restore} does. Empty if that fails. */
    Optional<RestorePlanner> planner(ClusterMap map) {
        try {
            return Optional.of(new RestorePlanner(new ClusterArchive(store, map.cluster()), Runnable::run, _ -> {}));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    boolean isDamaged() {
        return !damaged.isEmpty();
    }

    boolean wasDamaged(String namePart) {
        return damaged.stream().anyMatch(name -> name.contains(namePart));
    }

    /** Whether a node may have failed in its last reading of the fences. */
    boolean hasFailedLately(int node) {
        return failedNanos.getOrDefault(node, Long.MIN_VALUE) > scheduler.nowNanos()
                - chunkEvery.plusSeconds(1).toNanos();
    }

    private SimulatedStore.Luck luckOf(int node) {
        SimulatedStore.Luck luck = draw(node);
        if (luck != SimulatedStore.Luck.ANSWERED) failedNanos.put(node, scheduler.nowNanos());
        return luck;
    }

    private SimulatedStore.Luck draw(int node) {
        double share = failing.getOrDefault(node, 0.0);
        if (share == 1) return SimulatedStore.Luck.REFUSED;
        return share == 0 || random.nextDouble() >= share
                ? SimulatedStore.Luck.ANSWERED
                : SimulatedStore.Luck.values()[random.nextInt(1, SimulatedStore.Luck.values().length)];
    }
}
