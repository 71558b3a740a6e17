package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.api.ClusterStatus;
import org.payledger.server.host.ShardHost;
import org.payledger.simulator.SimulatedProcess;

/**
 * Up to three losses of a quorum in a row, which take acknowledged writes with them. A later one comes during the force requests of the one
 * before, during its mending, or after it. The cluster grows and its clocks go wrong before, between and after.
 */
final class Losses {
    /** Whether every machine is lost after one of the losses, so that only the archive is left. */
    static final boolean END_IN_A_RESTORE = Boolean.getBoolean("simulation.restore");

    /** Ends a run of which only the archive is left. */
    static final class EverythingLost extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Cluster cluster;
    private final Traffic traffic;
    private final Operator operator;
    private final Backups backups;
    private final RandomGenerator random;
    private final Rescue rescue;
    private final WrongClocks clocks;
    private final Bait bait;

    Losses(Cluster cluster, Traffic traffic, Operator operator, Backups backups, RandomGenerator random) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.operator = operator;
        this.backups = backups;
        this.random = random;
        rescue = new Rescue(cluster, random);
        clocks = new WrongClocks(cluster, random);
        bait = new Bait(cluster, traffic.callers, random);
    }

    /** It begins and ends with a cluster that is well. */
    void inflict() {
        // If a survivor's files are damaged too, no sound copy is left, and no promise covers that.
        if (cluster.ids().stream().anyMatch(cluster.invariants::mayBeRotten)) return;
        cluster.lostWrites = true;
        backups.forget();
        rescue.watch();
        bait.prepare();
        for (int left = pick(List.of(1, 2, 2, 2, 2, 3)); left > 0; left--)
            loseAndForce(left == 1 && !END_IN_A_RESTORE);
        if (END_IN_A_RESTORE) loseEverything();
        if (random.nextInt(cluster.plan.isOfLosses() ? 12 : 1) == 0) {
            runFor(random.nextInt(1 << random.nextInt(12)));
            cluster.running().stream().limit(1).forEach(node -> backups.begin(node.id));
            runFor(random.nextInt(2000));
        }
        bringAllBack();
        clocks.putRight();
        rescue.losePowerBesideAnEarlierSurvivor(traffic);
        // A survivor may lead for a moment before a rival overrules it, and a force request may need some node to be stopped.
        for (int round = 0; round < 2; round++) {
            cluster.await(cluster::isWell, Duration.ofSeconds(10));
            rescue.awaitFences();
            rescue.force(() -> false);
            bringAllBack();
        }
        operator.finish();
        cluster.demand("a cluster that is well after a forced quorum", cluster::isWell);
        rescue.finish();
    }

    private void loseAndForce(boolean isLast) {
        Set<Integer> forcedBefore = Set.copyOf(cluster.lineages.forcedShards());
        List<Integer> lostBefore = cluster.stopped();
        int shard = random.nextInt(cluster.map().slotsAfterMove().shards());
        List<Integer> holders = new ArrayList<>(cluster.map().holdersOf(shard));
        Collections.shuffle(holders, random);
        List<Integer> rivals = holders.stream().filter(lostBefore::contains).limit(1).toList();
        List<Integer> doomed = rivals.isEmpty()
                ? holders.subList(Math.min(holders.size() - 1, random.nextInt(1, cluster.plan.replicas() / 2 + 1)),
                        holders.size())
                : holders.stream().filter(id -> !lostBefore.contains(id)).toList();
        boolean sudden = !forcedBefore.isEmpty() && random.nextBoolean();
        if (!sudden) beginAChange(lostBefore.isEmpty());
        var circumstances = new LossCircumstances(cluster, doomed);
        List<Integer> others = cluster.running().stream().map(node -> node.id).filter(id -> !holders.contains(id))
                .toList();
        if (!sudden) goOnApart(doomed, pick(List.of(List.of(), circumstances.outsiders(), others, others)));
        circumstances.noteLoss();

        cluster.diary.note("nodes " + doomed + " are lost");
        // Otherwise what they sent into the partition arrives after all.
        if (random.nextInt(8) != 0) doomed.forEach(cluster.simulation.network()::reset);
        doomed.forEach(id -> cluster.machine(id).losePower());
        cluster.simulation.network().heal();
        rescue.notePartition(false);
        rivals.forEach(id -> rescue.bringBack(id, false));
        if (random.nextInt(3) == 0) clocks.jump(someNodes());
        traffic.burst(1, 5000);
        // A leader that has lost its majority takes a second to notice.
        runFor(random.nextInt(8) == 0 ? random.nextInt(2000, 6000) : 1300);
        int forcings = cluster.lineages.forcings();
        boolean cutShort = !isLast && random.nextInt(6) == 0;
        long since = cluster.scheduler.nowNanos();
        rescue.force(() -> {
            correctTiedClocks(since);
            return cutShort && cluster.lineages.forcings() > forcings;
        });
        List<Integer> forcedNow = cluster.lineages.forcedShards().stream().skip(forcings).toList();
        if (!forcedNow.isEmpty()) circumstances.noteForced(forcedBefore, forcedNow, clocks);
        if (!cutShort) goOnAfter(isLast);
    }

    /** Does what {@code status} asks, once the force requests have long waited beside two clocks between which nothing decides. */
    private void correctTiedClocks(long sinceNanos) {
        if (cluster.scheduler.nowNanos() - sinceNanos > Duration.ofSeconds(20).toNanos() && clocks.any(_ -> true)
                && cluster.running().stream().anyMatch(node -> isTrulyTied(node) || leadsATiedShard(node))) {
            clocks.putRight();
        }
    }

    /** Whether it reports a tie, and indeed has just one running neighbour, whose clock is over a second from its own. */
    private boolean isTrulyTied(NodeProcess node) {
        return node.node().cluster().gossip().isTied()
                && differsFromTheOnlyOther(node, node.map().neighboursOf(node.id));
    }

    /** The same among the voters of a shard that it leads, which it can give no time. Its status must say so. */
    private boolean leadsATiedShard(NodeProcess node) {
        return node.hosts().stream().filter(ShardHost::leads).anyMatch(host -> {
            ReplicaStatus status = host.replica().status();
            return differsFromTheOnlyOther(node, status.members()) && node.node().clock()
                    .microsFor(node.map(), host.number(), status.members(), status.forcedQuorums() > 0).isEmpty();
        }) && ClusterStatus
                .of(node.map(), node.report(), node.node().clock().dateMicros(),
                        cluster.running().stream().map(NodeProcess::report).toList(), null)
                .problems().stream().anyMatch(problem -> problem.contains("nothing shows which is right"));
    }

    private boolean differsFromTheOnlyOther(NodeProcess node, List<Integer> among) {
        List<Integer> others = among.stream().filter(id -> id != node.id && cluster.up(id) != null).toList();
        return others.size() == 1
                && Math.abs(cluster.machine(others.getFirst()).wallMicros() - node.machine.wallMicros()) > 1_000_000;
    }

    private void loseEverything() {
        cluster.windows.stopKilling();
        cluster.isGivenUp = true;
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        // Long enough for every request that was under way to be on record.
        runFor(30_000);
        throw new EverythingLost();
    }

    private void beginAChange(boolean canGrow) {
        if (random.nextInt(6) == 0) operator.changeSomething();
        else if (canGrow && cluster.map().areSlotsEven()
                && random.nextInt(4) < (cluster.lineages.forcings() == 0 ? 3 : 1))
            grow();
    }

    /** The loss then finds the new shard being founded, its slots on their way, or all of them there. */
    private void grow() {
        int shards = cluster.map().placements().size();
        operator.addOneShard();
        int stage = random.nextInt(6);
        cluster.await(() -> {
            ClusterMap map = cluster.map();
            return map.placements().size() > shards
                    && (stage == 0 || map.areSlotsEven() || (stage > 1 && map.moving() != null));
        }, Duration.ofSeconds(8));
    }

    /** The doomed nodes go on by themselves, or with some outsiders. A survivor may have been the leader until now. */
    private void goOnApart(List<Integer> doomed, List<Integer> outsiders) {
        traffic.burst(60);
        runFor(random.nextInt(60));
        List<Integer> cutOff = cluster.ids().stream().filter(id -> !doomed.contains(id) && !outsiders.contains(id))
                .toList();
        cutOff.forEach(id -> doomed.forEach(other -> cluster.simulation.network().cut(id, other)));
        cluster.diary.note("nodes " + doomed + " are cut off from " + cutOff);
        rescue.notePartition(true);
        if (!doomed.isEmpty()) bait.lay(doomed, cutOff);
        if (random.nextBoolean()) clocks.jump(random.nextBoolean() ? doomed : someNodes());
        for (int left = 3; left > 0; left--)
            traffic.burst(1000);
        if (random.nextInt(8) == 0) operator.changeSomething();
        runFor(random.nextInt(6) == 0 ? random.nextInt(800) : random.nextInt(800, 1800));
        if (!outsiders.isEmpty() && random.nextInt(3) == 0) pauseInTraffic(outsiders.getFirst());
    }

    /** Ends during the mending or after it, with the lost nodes still away, on their way back, or caught up. */
    private void goOnAfter(boolean isLast) {
        if (random.nextInt(4) == 0) clocks.putRight();
        else if (random.nextInt(6) == 0) clocks.jump(someNodes());
        if (random.nextInt(8) == 0) {
            operator.addOneShard();
            cluster.diary.reached.add(Rare.GROWTH_AFTER_A_LOSS);
        }
        bait.sendAgain();
        if (random.nextBoolean()) cluster.await(cluster::isMended, Duration.ofSeconds(5));
        if (random.nextBoolean()) bait.sendAgain();
        runFor(random.nextInt(1 << random.nextInt(3, 11)));
        if (isLast) return;
        if (random.nextBoolean()) {
            if (random.nextInt(4) == 0) rebootAndForceAgain();
            return;
        }
        bringAllBack();
        cluster.await(cluster::isWell, Duration.ofMillis(random.nextBoolean() ? random.nextInt(3000) : 10_000));
    }

    /** A lone survivor that reboots needs a new force request. It has then been forced more often than its rival will be. */
    private void rebootAndForceAgain() {
        List<Integer> survivors = cluster.running().stream().map(node -> node.id).filter(cluster.lineages::wasForced)
                .toList();
        survivors.forEach(id -> cluster.machine(id).losePower());
        survivors.forEach(cluster::start);
        runFor(1300);
        rescue.force(() -> false);
        traffic.burst(500);
        runFor(random.nextInt(2000));
    }

    private void bringAllBack() {
        cluster.stopped().forEach(id -> rescue.bringBack(id,
                random.nextInt(3) == 0 && cluster.isNeededNowhere(id) && !cluster.lineages.wasForced(id)));
    }

    /** It wakes at some point of the force requests or of the mending. */
    private void pauseInTraffic(int id) {
        traffic.burst(20);
        runFor(random.nextInt(20));
        SimulatedProcess process = cluster.machine(id).process();
        if (process == null) return;
        process.pause();
        cluster.scheduler.after(Duration.ofMillis(random.nextInt(6000, 14_000)), process::resume);
        cluster.diary.reached.add(Rare.LOSS_BESIDE_A_PAUSED_NODE);
    }

    private List<Integer> someNodes() {
        return random.nextBoolean() ? cluster.ids() : cluster.ids().stream().filter(_ -> random.nextBoolean()).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void runFor(long millis) {
        cluster.scheduler.runFor(Duration.ofMillis(millis));
    }
}
