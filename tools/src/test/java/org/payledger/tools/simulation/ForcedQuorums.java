package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveTerms;

/** An operator's requests to force a quorum that lose nothing, needed or not. Each accident starts on a cluster that is well. */
record ForcedQuorums(Cluster cluster, Traffic traffic, Operator operator, RandomGenerator random) {
    /** Gives the force request on a node that is stopped, has a leader or is merely cut off. It must never fire. */
    void requestForceNeedlessly(int id) {
        if (random.nextInt(3) == 0) {
            cluster.isolate(id);
            runFor(1500);
            cluster.map().shardsOn(id).forEach(shard -> requestForce(id, shard));
            traffic.burst(7000);
            runFor(7000);
            cluster.simulation.network().heal();
            return;
        }
        boolean stopped = random.nextBoolean();
        if (stopped) cluster.machine(id).kill();
        cluster.map().shardsOn(id).forEach(shard -> requestForce(id, shard));
        if (!stopped) {
            runFor(1500);
            return;
        }
        // The others go on without it, and later it starts while they are out of reach.
        traffic.burst(500);
        runFor(random.nextInt(2000));
        cluster.isolate(id);
        cluster.start(id);
        traffic.burst(5000);
        runFor(random.nextInt(6000));
        cluster.simulation.network().heal();
    }

    /** The model allows no loss, so the power fails at a moment when survivors have applied all that anybody has. */
    void forceWithoutLoss() {
        List<Integer> doomed = majorityOfAShard();
        if (sparesRot(doomed)) return;
        ClusterMap map = cluster.map();
        traffic.burst(50);
        runFor(random.nextInt(60));
        if (cluster.scheduler.runUntil(() -> shards().allMatch(shard -> survives(shard, map, doomed)),
                Duration.ofSeconds(2))) {
            loseAndForce(doomed);
        }
    }

    private void loseAndForce(List<Integer> lost) {
        cluster.diary.note("nodes " + lost + " are lost");
        lost.forEach(id -> cluster.machine(id).losePower());
        cluster.simulation.network().heal();
        traffic.burst(5000);
        // A leader that has lost its majority takes a second to notice.
        runFor(random.nextInt(2000, 6000));
        Set<Integer> refused = new HashSet<>();
        long firstNanos = cluster.scheduler.nowNanos();
        for (int tries = 0, voided = 0; tries - voided < 5 && tries < 20 && !leaderless().isEmpty(); tries++) {
            // At first the survivors may be out of each other's reach too.
            if (tries == 0 && random.nextBoolean())
                cluster.isolate(cluster.running().get(random.nextInt(cluster.running().size())).id);
            Map<Holder, NodeProcess> requested = new HashMap<>();
            for (int shard : leaderless()) {
                for (NodeProcess node : cluster.running()) {
                    if (tries > 0 && wasRightlyRefusedForTheArchive(new Holder(node.id, shard), firstNanos))
                        refused.add(shard);
                    requestForce(node.id, shard, refused.contains(shard));
                    var copy = new Holder(node.id, shard);
                    if (cluster.hasUnreadForceRequest(copy)) requested.put(copy, node);
                }
            }
            cluster.await(() -> leaderless().isEmpty(), Duration.ofSeconds(tries == 0 ? 7 : 12));
            cluster.simulation.network().heal();
            if (requested.entrySet().stream()
                    .anyMatch(forceRequest -> isVoid(forceRequest.getKey(), forceRequest.getValue())))
                voided++;
        }
        cluster.demand("the forced quorums", () -> leaderless().isEmpty());
        cluster.diary.reached.add(Rare.QUORUM_FORCED);
        traffic.burst(1000);
        runFor(random.nextInt(2000));
        for (int id : lost) {
            // An aimed crash at the very moment of the loss starts its node again, and a running node's disk is never swapped.
            boolean stopped = cluster.machine(id).process() == null;
            if (random.nextBoolean() && stopped && cluster.isNeededNowhere(id)) cluster.erase(id);
            cluster.start(id);
        }
        operator.finish();
        cluster.demand("a cluster that is well after a forced quorum", cluster::isWell);
    }

    /** A force request does not outlive its process. That excuses a round only if the force request was needed, and had not been declined. */
    private boolean isVoid(Holder copy, NodeProcess requested) {
        return !requested.isUp() && leaderless().contains(copy.shard())
                && !cluster.answerToForceRequest(copy).filter(answer -> !answer.equals(ForceRequest.VOID)).orElse("")
                        .startsWith(ForceRequest.DECLINED);
    }

    private List<Integer> majorityOfAShard() {
        ClusterMap map = cluster.map();
        List<Integer> nodes = new ArrayList<>(map.holdersOf(random.nextInt(map.placements().size())));
        Collections.shuffle(nodes, random);
        return nodes.subList(random.nextInt(1, map.replicas() / 2 + 1), nodes.size());
    }

    /** If the survivor's files are damaged too, no sound copy is left, and no promise covers that. */
    private boolean sparesRot(List<Integer> doomed) {
        return cluster.ids().stream().anyMatch(id -> cluster.invariants.mayBeRotten(id) && !doomed.contains(id));
    }

    private IntStream shards() {
        return IntStream.range(0, cluster.map().placements().size());
    }

    /** The shards that have no leader, and a replica that runs or may be starting. */
    private List<Integer> leaderless() {
        return shards().filter(shard -> cluster.leadersOf(shard).isEmpty()
                && cluster.ids().stream()
                        .anyMatch(id -> cluster.up(id) == null
                                ? cluster.machine(id).process() != null
                                : cluster.status(id, shard).isPresent()))
                .boxed().toList();
    }

    private boolean survives(int shard, ClusterMap map, List<Integer> doomed) {
        ToLongFunction<Integer> applied = id -> cluster.status(id, shard).map(ReplicaStatus::appliedIndex).orElse(0L);
        long most = map.holdersOf(shard).stream().mapToLong(applied).max().orElseThrow();
        return map.holdersOf(shard).stream().anyMatch(id -> !doomed.contains(id) && applied.applyAsLong(id) == most);
    }

    private void requestForce(int id, int shard) {
        requestForce(id, shard, false);
    }

    /** @param wasRefused whether an earlier force request for this shard and loss could not use the archive */
    private void requestForce(int id, int shard, boolean wasRefused) {
        List<Integer> gone = cluster.stopped();
        boolean doesWithout = wasRefused || !cluster.bucket.failing.isEmpty();
        // The operator's map may be out of date.
        cluster.requestForce(id, shard, gone, id % 2 == 0 ? cluster.firstMapOf(id) : cluster.map(),
                doesWithout ? ArchiveTerms.WITHOUT : Cluster.naming(cluster.map(), null));
    }

    /** It throws if the refusal's reason is false. */
    private boolean wasRightlyRefusedForTheArchive(Holder copy, long sinceNanos) {
        String why = cluster.answerToForceRequest(copy).orElse("");
        if (!why.contains("The archive of shard")) return false;
        if (!new ArchivedCopies(cluster, random).explains(copy, why, sinceNanos))
            throw new AssertionError(
                    "A force request is declined for a false reason: " + copy + ": " + why + "\n" + cluster);
        return true;
    }

    private void runFor(long millis) {
        cluster.scheduler.runFor(Duration.ofMillis(millis));
    }
}
