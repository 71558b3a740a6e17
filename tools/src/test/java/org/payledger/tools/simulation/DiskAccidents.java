package org.payledger.tools.simulation;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.Machine;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.simulation.Invariants.Excuse;

/** Makes disks forget or change places. No promise covers the loss of a majority, so only a minority forgets at a time. */
final class DiskAccidents {
    private record Image(Snapshot disk, Snapshot memory, long wallMicros) {}

    /** A running system that is put back to a younger image than this leaves no trace, though a copy of its files does. */
    private static final Duration TRACELESS = Duration.ofSeconds(6);

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, List<Image>> images = new HashMap<>();
    /** The nodes whose disks have forgotten, until the cluster is well again. */
    private final Set<Integer> forgetful = new HashSet<>();
    /** The nodes whose files may hold damage that nobody has noticed yet. They count as forgetful for good. */
    private final Set<Integer> rotten = new HashSet<>();
    private final Set<Integer> foreign = new HashSet<>();

    DiskAccidents(Cluster cluster) {
        this.cluster = cluster;
        random = cluster.scheduler.random().split();
    }

    /** Takes an image of every running machine. */
    void remember() {
        if (foreign.isEmpty() && cluster.isWell()) forgetful.clear();
        for (NodeProcess node : cluster.running()) {
            Machine machine = node.machine;
            if (foreign.contains(node.id)) continue;
            images.computeIfAbsent(node.id, _ -> new ArrayList<>())
                    .add(new Image(machine.disk().snapshot(), machine.memory().snapshot(), machine.wallMicros()));
        }
    }

    /** Returns what brings the node back, or nothing if too many disks are in doubt already. */
    Optional<Runnable> forget(int id, Fault how, int other) {
        cluster.running().stream().filter(DiskAccidents::hasGivenUpFiles).forEach(node -> forgetful.add(node.id));
        long inDoubt = Stream.of(forgetful, rotten, Set.of(id)).flatMap(Set::stream).distinct()
                .count();
        if (inDoubt > (cluster.plan.replicas() - 1) / 2 || foreign.contains(id) || !images.containsKey(id))
            return Optional.empty();
        forgetful.add(id);
        cluster.invariants.excuseLoss(id);
        Optional.ofNullable(cluster.up(id)).ifPresent(cluster.invariants::expectBack);
        Machine machine = cluster.machine(id);
        List<Image> old = images.get(id);
        Image image = old.get(random.nextInt(old.size()));
        if (random.nextInt(4) == 0) machine.losePower();
        else if (how != Fault.ROT || random.nextBoolean()) machine.kill();
        switch (how) {
            case ROT -> rot(id);
            case OLD_DISK -> machine.disk().restore(image.disk);
            case RESTORED_MACHINE -> restore(machine, image);
            case CLONED_DISK -> {
                if (other != id && !foreign.contains(other) && !rotten.contains(other))
                    return Optional.of(clone(id, other));
            }
            default -> cluster.erase(id);
        }
        return Optional.of(() -> cluster.start(id));
    }

    /** A bare majority commits, and then one of it forgets while the rest of it is away. Call it on a cluster that is well. */
    void forgetWhenNeeded(Fault how, Traffic traffic) {
        var last = new OpenAccount("last-" + random.nextLong(Long.MAX_VALUE), "customer", "EUR", 0, 0);
        int shard = cluster.map().slots().shardOf(SlotMap.slotOf(last.id()));
        List<Integer> holders = new ArrayList<>(cluster.map().holdersOf(shard));
        Collections.shuffle(holders, random);
        int majority = holders.size() / 2 + 1;
        List<Integer> behind = holders.subList(majority, holders.size());
        images.clear();
        remember();
        if (how == Fault.RESTORED_MACHINE && random.nextBoolean()) cluster.scheduler.runFor(TRACELESS);
        behind.forEach(id -> cluster.ids().stream().filter(other -> !behind.contains(other))
                .forEach(other -> cluster.simulation.network().cut(id, other)));
        traffic.burst(500);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        if (how == Fault.OLD_DISK && random.nextBoolean()) {
            // The smallest loss is the hardest to notice, so the disk goes back by just one acknowledged write.
            images.clear();
            remember();
            cluster.await(traffic.callers.ask(last)::isDone, Duration.ofSeconds(5));
        }
        List<Integer> away = holders.subList(1, majority);
        away.forEach(id -> cluster.machine(id).kill());
        behind.forEach(cluster.simulation.network()::reset);
        forget(holders.getFirst(), how, holders.getFirst()).ifPresent(Runnable::run);
        cluster.simulation.network().heal();
        traffic.burst(1000);
        cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(2000)));
        away.forEach(cluster::start);
    }

    /** Two nodes start on each other's disks, and then on their own again. Call it on a cluster that is well. */
    void swap(int one, int other) {
        ClusterMap map = cluster.map();
        // A node would rebuild a shard that the other's disk lacks, and so both would forget.
        if (one == other || !rotten.isEmpty() || !map.shardsOn(one).equals(map.shardsOn(other))) return;
        for (int time = 0; time < 2; time++) {
            Snapshot first = stopped(one).disk().snapshot();
            cluster.machine(one).disk().restore(stopped(other).disk().snapshot());
            cluster.machine(other).disk().restore(first);
            cluster.start(one);
            cluster.start(other);
            if (time == 0) cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(2000)));
        }
        cluster.demand("a cluster that is well after a swap", cluster::isWell);
    }

    /** Starts an old copy of a node's directory at another address, and returns what ends it. */
    Optional<Runnable> startCopy(int id) {
        List<Image> old = images.get(id);
        Machine spare = cluster.machine(Cluster.SPARE_MACHINE);
        if (old == null || spare.process() != null) return Optional.empty();
        spare.disk().restore(old.get(random.nextInt(old.size())).disk);
        cluster.startCopy(id);
        return Optional.of(spare::losePower);
    }

    /** A replica does so by itself if it cannot read them. */
    private static boolean hasGivenUpFiles(NodeProcess node) {
        Path replicas = NodeProcess.directoryOn(node.machine.disk()).consensus();
        return node.hosts().stream().anyMatch(host -> !host.replica().status().caughtUp()
                && Files.exists(replicas.resolve("group-" + host.number()).resolve("leftovers")));
    }

    private Machine stopped(int id) {
        cluster.invariants.excuse(id, Excuse.FOREIGN_DISK);
        cluster.invariants.excuseLoss(id);
        cluster.machine(id).kill();
        return cluster.machine(id);
    }

    private void rot(int id) {
        rotten.add(id);
        cluster.invariants.excuse(id, Excuse.ROTTEN);
        Machine machine = cluster.machine(id);
        Path data = NodeProcess.directoryOn(machine.disk()).data();
        for (int left = random.nextInt(1, 4); left > 0; left--)
            cluster.diary.note("rot in " + machine.disk().rot(file -> file.startsWith(data)));
    }

    private void restore(Machine machine, Image image) {
        machine.disk().restore(image.disk);
        boolean leavesTrace = machine.wallMicros() - image.wallMicros > TRACELESS.toNanos() / 1000
                && !cluster.plan.faults().contains(Fault.CLOCK_JUMP)
                && !cluster.plan.faults().contains(Fault.ALL_CLOCKS_JUMP);
        if (leavesTrace) machine.memory().rewind(image.memory);
        else
            machine.memory().restore(image.memory);
    }

    /** The node refuses the copy, and in the end its operator empties the disk. */
    private Runnable clone(int id, int other) {
        foreign.add(id);
        stopped(id).disk().restore(cluster.machine(other).disk().snapshot());
        cluster.configure(id);
        cluster.start(id);
        return () -> {
            foreign.remove(id);
            cluster.machine(id).kill();
            cluster.erase(id);
            cluster.start(id);
        };
    }
}
