package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.tools.chaos.load.Population;

/**
 * The sizes, settings and faults of one run. Each seed leaves most faults out, since a few that come often line up in
 * ways that many rare ones never do.
 *
 * @param shortKeys whether keys are kept for minutes, and the run goes on until some have expired
 * @param rounds how often faults strike
 * @param burst the most stories that start around each fault
 * @param probeEvery replicas' states are compared at the log indexes that this divides
 * @param reordersNames whether a power loss may keep a later change to a directory and lose an earlier one
 * @param stretched whether the zones are regions, far apart, with {@link RegionFaults}
 * @param keepsLog whether there is room to keep old log for an absent node, which otherwise copies a checkpoint
 */
record Plan(int nodes, int replicas, int shards, int zones, int mostLoops, boolean thrifty, long checkpointLogBytes,
        long storeMemoryBytes, Duration rebuildAfter, Duration idleAfter, boolean shortKeys, Population people,
        Set<Fault> faults,
        int rounds, int burst, int probeEvery, boolean reordersNames, boolean stretched, boolean keepsLog) {
    static final long FIRST_SEED_WITH_KEPT_LOG = 100_000_000_000L;

    Plan(int nodes, int replicas, int shards, int zones, int mostLoops, boolean thrifty, long checkpointLogBytes,
            long storeMemoryBytes, Duration rebuildAfter, Duration idleAfter, boolean shortKeys, Population people,
            Set<Fault> faults, int rounds, int burst, int probeEvery, boolean reordersNames) {
        this(nodes, replicas, shards, zones, mostLoops, thrifty, checkpointLogBytes, storeMemoryBytes, rebuildAfter,
                idleAfter, shortKeys, people, faults, rounds, burst, probeEvery, reordersNames, false, false);
    }

    /** Consecutive seeds take the faults in turn, so that a few of them include every one. */
    static Plan draw(long seed, RandomGenerator random) {
        boolean large = seed % 83 == 82;
        int nodes = large ? random.nextInt(9, 22) : random.nextBoolean() ? 3 : random.nextInt(3, 7);
        int shards = !large ? random.nextInt(1, 5) : random.nextInt(4) == 0 ? 25 : random.nextInt(4, 10);
        var people = new Population(3, 2, random.nextInt(1, 5), random.nextInt(1, 4), random.nextInt(2, 12));
        Set<Fault> faults = EnumSet.of(Fault.values()[Math.floorMod(seed, Fault.values().length)]);
        for (int left = random.nextInt(1 << random.nextInt(1, 4)); left > 0; left--)
            faults.add(Fault.values()[random.nextInt(Fault.FORCED_QUORUM_WITH_LOSS.ordinal())]);
        // Most accidents do harm only while some replica is behind.
        if (random.nextInt(4) != 0)
            faults.add(List.of(Fault.KILL, Fault.ISOLATION, Fault.PAUSE).get(random.nextInt(3)));
        if (faults.contains(Fault.ROT) || random.nextInt(8) == 0) faults.add(Fault.AUDIT);
        if (random.nextInt(4) == 0) faults.add(Fault.KILL_BEFORE_A_SYNC);
        if (seed >= HttpCallers.FIRST_SEED && seed % 4 == 3) faults.add(Fault.UPGRADE);
        return new Plan(nodes, nodes >= 5 && random.nextInt(3) == 0 ? 5 : 3, shards, random.nextBoolean() ? 0 : 3,
                random.nextInt(1, 4), random.nextBoolean(),
                1L << (random.nextInt(4) == 0 ? random.nextInt(14, 17) : random.nextInt(17, 22)),
                1L << random.nextInt(17, 25),
                Duration.ofSeconds(random.nextBoolean() ? 600 : random.nextInt(1, 6)),
                Duration.ofMillis(random.nextBoolean() ? 600_000 : random.nextInt(1, 3000)), seed % 101 == 100, people,
                faults,
                random.nextInt(4, 17), random.nextInt(3, 16), 4 << random.nextInt(4), random.nextBoolean());
    }

    /** A small cluster that goes almost straight to its {@link Losses}, so that many such seeds can be run. */
    static Plan ofLosses(RandomGenerator random) {
        int nodes = List.of(3, 3, 3, 4, 4, 4, 5, 6).get(random.nextInt(8));
        Set<Fault> faults = EnumSet.of(Fault.FORCED_QUORUM_WITH_LOSS);
        if (random.nextInt(8) == 0) faults.add(Fault.UPGRADE);
        return new Plan(nodes, nodes >= 5 && random.nextInt(6) == 0 ? 5 : 3,
                List.of(1, 1, 2, 2, 2, 3).get(random.nextInt(6)),
                random.nextBoolean() ? 0 : 3, random.nextInt(4) == 0 ? 2 : 1, random.nextBoolean(),
                1L << random.nextInt(16, 20),
                1L << random.nextInt(20, 23), Duration.ofSeconds(random.nextInt(4) != 0 ? 600 : random.nextInt(1, 6)),
                Duration.ofMillis(random.nextInt(4) != 0 ? 600_000 : random.nextInt(1, 3000)), false,
                new Population(3, 2, 1, 1, 2), faults, 0, random.nextInt(1, 5), 256, random.nextBoolean());
    }

    /** Three nodes with one shard and no faults, for a test that has its own script. */
    static Plan calm() {
        return calm(Set.of());
    }

    /** The same, at the cluster version of the release before. */
    static Plan beforeFinalizing() {
        return calm(Set.of(Fault.UPGRADE));
    }

    /** A larger cluster with no faults, whose leaders spare some followers. */
    static Plan calm(int nodes, int replicas, int shards) {
        return calm(nodes, replicas, shards, true, Set.of());
    }

    private static Plan calm(Set<Fault> faults) {
        return calm(3, 3, 1, false, faults);
    }

    static Plan calm(int nodes, int replicas, int shards, boolean thrifty, Set<Fault> faults) {
        return new Plan(nodes, replicas, shards, 0, 1, thrifty, 1 << 20, 1 << 20, Duration.ofMinutes(10),
                Duration.ofMinutes(10), false,
                new Population(3, 2, 1, 1, 2), faults, 0, 0, 32, false);
    }

    /** Half of the drawn plans leave room for the filters of only a few hundred keys, or fewer. */
    long indexMemoryBytes() {
        return Long.numberOfTrailingZeros(storeMemoryBytes) % 2 == 0 ? Long.MAX_VALUE : storeMemoryBytes >> 11;
    }

    long logRoomBytes() {
        return keepsLog ? 64 * checkpointLogBytes : 0;
    }

    /** The seeds that give a node up within seconds bench its replicas before that. */
    Duration deactivateAfter() {
        return Collections.min(List.of(ConsensusOptions.DEACTIVATE_AFTER, rebuildAfter.dividedBy(16)));
    }

    boolean isOfLosses() {
        return rounds == 0 && losesWrites();
    }

    boolean losesWrites() {
        return faults.contains(Fault.FORCED_QUORUM_WITH_LOSS);
    }

    Plan withCheckpointsEvery(long logBytes) {
        return new Plan(nodes, replicas, shards, zones, mostLoops, thrifty, logBytes, storeMemoryBytes, rebuildAfter,
                idleAfter, shortKeys, people, faults, rounds, burst, probeEvery, reordersNames, stretched, keepsLog);
    }

    /** The same, with a region for each replica. */
    Plan inRegions() {
        return new Plan(nodes, replicas, shards, replicas, mostLoops, thrifty, checkpointLogBytes, storeMemoryBytes,
                rebuildAfter, idleAfter, shortKeys, people, faults, rounds, burst, probeEvery, reordersNames, true,
                keepsLog);
    }

    Plan withKeptLogIfDue(long seed) {
        return new Plan(nodes, replicas, shards, zones, mostLoops, thrifty, checkpointLogBytes, storeMemoryBytes,
                rebuildAfter, idleAfter, shortKeys, people, faults, rounds, burst, probeEvery, reordersNames, stretched,
                seed >= FIRST_SEED_WITH_KEPT_LOG);
    }

    Plan withShortKeys() {
        return new Plan(nodes, replicas, shards, zones, mostLoops, thrifty, checkpointLogBytes, storeMemoryBytes,
                rebuildAfter, idleAfter, true, people, faults, rounds, burst, probeEvery, reordersNames, stretched,
                keepsLog);
    }

    Plan withoutFaults() {
        return new Plan(nodes, replicas, shards, zones, mostLoops, thrifty, checkpointLogBytes, storeMemoryBytes,
                rebuildAfter,
                idleAfter, shortKeys, people, Set.of(), 0, burst, probeEvery, reordersNames, stretched, keepsLog);
    }
}
