package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;
import org.payledger.simulator.SimulatedNetwork;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.tools.simulation.Invariants.Excuse;

/** Inflicts a plan's faults. Each ends by itself after a while, so they overlap in every way. */
final class Nemesis {
    private static final Duration USUAL_DELAY = Duration.ofNanos(500_000);
    /** These last for the whole run, or come at moments of their own. */
    private static final Set<Fault> NOT_STRUCK = EnumSet.of(Fault.KILL_BEFORE_A_SYNC, Fault.LITTLE_ROOM, Fault.AUDIT,
            Fault.FORCED_QUORUM_WITH_LOSS);

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<Fault> faults;
    private final Traffic traffic;
    private final Operator operator;
    private final Backups backups;
    private final ForcedQuorums quorums;
    private final DiskAccidents disks;
    private final RegionFaults regions;
    private final Set<Runnable> endings = new LinkedHashSet<>();
    private int slowAccidentsLeft = 2;

    Nemesis(Cluster cluster, Traffic traffic, Backups backups) {
        this.traffic = traffic;
        this.backups = backups;
        this.cluster = cluster;
        scheduler = cluster.scheduler;
        network = cluster.simulation.network();
        random = scheduler.random().split();
        faults = cluster.plan.faults().stream().filter(fault -> !NOT_STRUCK.contains(fault)).toList();
        operator = new Operator(cluster, traffic);
        quorums = new ForcedQuorums(cluster, traffic, operator, random);
        disks = new DiskAccidents(cluster);
        regions = new RegionFaults(cluster, operator, random, this::inflict);
    }

    /** Often the older faults end just as new ones strike, so that whoever was behind is suddenly needed. */
    void strike() {
        List<Runnable> older = List.copyOf(endings);
        for (int left = random.nextInt(3) == 0 ? 2 : 1; left > 0; left--)
            strikeOnce();
        if (cluster.plan.stretched() && random.nextBoolean()) regions.strike();
        if (random.nextBoolean()) older.forEach(this::end);
    }

    /** Forces quorums that lose writes, if the plan has that. */
    void strikeLast() {
        if (!cluster.plan.losesWrites()) return;
        slowAccidentsLeft = 1;
        whenWell(new Losses(cluster, traffic, operator, backups, random)::inflict);
    }

    private void strikeOnce() {
        if (faults.isEmpty()) return;
        Fault fault = faults.get(random.nextInt(faults.size()));
        List<Integer> leaders = cluster.leadersOf(random.nextInt(cluster.plan.shards()));
        int id = !leaders.isEmpty() && random.nextBoolean() ? leaders.getFirst() : anyNode();
        disks.remember();
        cluster.diary.note("FAULT " + fault + " on node " + id);
        Machine machine = cluster.machine(id);
        switch (fault) {
            case KILL -> inflict(machine::kill, () -> cluster.start(id));
            case QUICK_RESTART -> restart(id);
            case GENTLE_STOP -> stopGently(id);
            case POWER_LOSS -> inflict(machine::losePower, () -> cluster.start(id));
            case CRASH_IN_A_WRITE -> crash(id);
            case BLACKOUT -> blackout();
            case PAUSE -> pause(machine.process());
            case ISOLATION -> split(other -> other == id);
            case PARTITION -> split(_ -> random.nextBoolean());
            case ONE_WAY_CUT -> inflict(() -> cluster.ids().stream().filter(_ -> random.nextBoolean())
                    .forEach(other -> cutOneWay(id, other)), network::heal);
            case RESET_CONNECTIONS -> network.reset(id);
            case LOST_MESSAGES -> loseMessages(random.nextDouble(0.3));
            case SLOW_NETWORK -> slow(network::setDelay);
            case SLOW_LOOPS -> slow(machine::setTurnDelay);
            case SLOW_DISK -> slow(machine::setDiskDelay);
            case HUNG_DISK -> hurt(id, Excuse.DISK_HUNG, machine::setDiskHangs);
            case FULL_DISK -> hurt(id, Excuse.DISK_ERRORS, machine.disk()::setFull);
            case FAILING_DISK -> failWrites(id, 1 << random.nextInt(7));
            case EMPTY_DISK, OLD_DISK, RESTORED_MACHINE -> {
                if (random.nextInt(3) == 0) whenWell(() -> disks.forgetWhenNeeded(fault, traffic));
                else if (random.nextBoolean())
                    disks.forget(id, fault, id).ifPresent(start -> interruptCatchingUp(id, start));
                else
                    disks.forget(id, fault, id).ifPresent(this::later);
            }
            case CLONED_DISK, ROT -> disks.forget(id, fault, anyNode())
                    .ifPresent(this::later);
            case SWAPPED_DISKS -> whenWell(() -> disks.swap(id, anyNode()));
            case COPY_ELSEWHERE -> disks.startCopy(id).ifPresent(this::later);
            case CLOCK_JUMP -> jump(List.of(id));
            case ALL_CLOCKS_JUMP -> jump(cluster.ids());
            case ADD_NODE -> operator.addNode();
            case DRAIN_NODE -> operator.drain(id);
            case ADD_SHARDS -> operator.addShards();
            case NEEDLESS_FORCE_REQUEST -> whenWell(() -> quorums.requestForceNeedlessly(id));
            case FORCED_QUORUM -> whenWell(quorums::forceWithoutLoss);
            case BACKUP -> backups.begin(id);
            case UPGRADE -> upgrade();
            case KILL_BEFORE_A_SYNC, LITTLE_ROOM, AUDIT, FORCED_QUORUM_WITH_LOSS ->
                throw new IllegalStateException(fault + " is not struck");
            case FAILING_READS -> failReads(id, 1 << random.nextInt(7));
        }
    }

    /** Ends every fault. */
    void relent() {
        cluster.diary.note("the faults end");
        while (!endings.isEmpty())
            end(endings.iterator().next());
        cluster.ids().forEach(this::revive);
        operator.finish();
    }

    private int anyNode() {
        List<Integer> ids = cluster.ids();
        return ids.get(random.nextInt(ids.size()));
    }

    private void inflict(Runnable fault, Runnable ending) {
        fault.run();
        later(ending);
    }

    /** At times at once, and at times after a replica's trust in its own disk has run out. */
    private void later(Runnable ending) {
        Runnable once = () -> ending.run();
        endings.add(once);
        long millis = random.nextInt(5) == 0 ? 0 : random.nextLong(1L << random.nextInt(7, 15));
        scheduler.after(Duration.ofMillis(millis), () -> end(once));
    }

    private void end(Runnable ending) {
        if (endings.remove(ending)) ending.run();
    }

    /** Some accidents are survivable only from a sound state. They take long, so a run has only a few. */
    private void whenWell(Runnable accident) {
        if (slowAccidentsLeft-- <= 0) return;
        relent();
        cluster.demand("a cluster that is well", cluster::isWell);
        accident.run();
    }

    private void restart(int id) {
        cluster.machine(id).kill();
        cluster.start(id);
    }

    /** In the middle of its usual work, or of its recovery. */
    private void crash(int id) {
        if (random.nextInt(3) == 0) restart(id);
        inflict(() -> cluster.machine(id).crashAfter(random.nextInt(1 << random.nextInt(8)), random.nextBoolean()),
                () -> revive(id));
    }

    /** Starts a node that has forgotten, and cuts it off as soon as one of its replicas has got something back. */
    private void interruptCatchingUp(int id, Runnable start) {
        start.run();
        int shard = random.nextInt(cluster.plan.shards());
        long first = Long.MAX_VALUE;
        for (int step = 0; step < 5000; step++) {
            scheduler.runFor(Duration.ofNanos(200_000));
            ReplicaStatus status = cluster.status(id, shard).orElse(null);
            if (status == null || status.isOpening()) continue;
            first = Math.min(first, status.appliedIndex());
            if (status.appliedIndex() > first) break;
        }
        split(other -> other == id);
    }

    private void revive(int id) {
        cluster.machine(id).disk().remount();
        cluster.start(id);
    }

    private void stopGently(int id) {
        NodeProcess node = cluster.up(id);
        if (node == null) return;
        node.stop().whenComplete((_, _) -> scheduler.after(0, () -> {
            if (node.isUp()) node.machine.kill();
        }));
        later(() -> {
            if (node.isUp()) node.machine.kill();
            cluster.start(id);
        });
    }

    void finalizeBy(Function<NodeProcess, CompletableFuture<ClusterMap>> command) {
        operator.finalizing = command;
    }

    void finalizeUpgrade() {
        operator.finalizeUpgrade();
    }

    /** Restarts the nodes in turn, without waiting for them as the manual asks, and finalizes before or after the last. */
    private void upgrade() {
        for (int id : cluster.ids()) {
            if (random.nextBoolean()) stopGently(id);
            scheduler.runFor(Duration.ofMillis(random.nextInt(200)));
        }
        if (random.nextInt(3) == 0) operator.finalizeUpgrade();
    }

    /** Power fails everywhere, on some machines in the middle of their work. */
    private void blackout() {
        cluster.ids().forEach(id -> cluster.machine(id).crashAfter(random.nextInt(40), true));
        scheduler.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(9))));
        cluster.ids().forEach(id -> inflict(cluster.machine(id)::losePower, () -> revive(id)));
    }

    private void pause(@Nullable SimulatedProcess process) {
        if (process != null) inflict(process::pause, process::resume);
    }

    private void split(IntPredicate apart) {
        Map<Boolean, List<Integer>> sides = cluster.ids().stream().collect(Collectors.partitioningBy(apart::test));
        inflict(() -> sides.getOrDefault(true, List.of()).forEach(
                one -> sides.getOrDefault(false, List.of()).forEach(other -> network.cut(one, other))), network::heal);
    }

    private void cutOneWay(int id, int other) {
        if (id == other) return;
        if (random.nextBoolean()) network.cutOneWay(id, other);
        else
            network.cutOneWay(other, id);
    }

    private void loseMessages(double share) {
        inflict(() -> network.lose(_ -> random.nextDouble() < share), network::heal);
    }

    private void slow(Consumer<Duration> delay) {
        inflict(() -> delay.accept(Duration.ofMillis(random.nextInt(1, 80))), () -> delay.accept(USUAL_DELAY));
    }

    private void failWrites(int id, int oneIn) {
        hurt(id, Excuse.DISK_ERRORS,
                on -> cluster.machine(id).disk().failWrites(_ -> on && random.nextInt(oneIn) == 0));
    }

    private void failReads(int id, int oneIn) {
        hurt(id, Excuse.DISK_ERRORS,
                on -> cluster.machine(id).disk().failReads(() -> on && random.nextInt(oneIn) == 0));
        if (random.nextBoolean()) restart(id);
    }

    private void hurt(int id, Excuse excuse, Consumer<Boolean> fault) {
        cluster.invariants.excuse(id, excuse);
        inflict(() -> fault.accept(true), () -> fault.accept(false));
    }

    /** By seconds, by days, which ledger time follows after a restart, or by a year, which it never does. */
    private void jump(List<Integer> ids) {
        Duration by = List.of(Duration.ofMillis(random.nextInt(10_000)), Duration.ofDays(2), Duration.ofDays(365))
                .get(random.nextInt(3)).multipliedBy(random.nextInt(3) == 0 ? -1 : 1);
        cluster.diary.note("by " + by);
        inflict(() -> ids.forEach(id -> cluster.machine(id).shiftClock(by)),
                () -> ids.forEach(id -> cluster.machine(id).shiftClock(by.negated())));
        if (random.nextBoolean()) ids.forEach(this::restart);
    }
}
