package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.simulator.Scheduler;

/** Changes the cluster as an operator would: through any node, again if no answer comes, and at times twice or late. */
final class Operator {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int MOST_ADDED = 3;

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Traffic traffic;
    private final RandomGenerator random;
    private int nextName;
    private int shards;
    private int unfinished;

    Operator(Cluster cluster, Traffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
        scheduler = cluster.scheduler;
        random = scheduler.random().split();
        nextName = cluster.plan.nodes();
        shards = cluster.plan.shards();
    }

    void addNode() {
        if (nextName == cluster.plan.nodes() + MOST_ADDED) return;
        int name = nextName++;
        Integer replaces = random.nextInt(3) == 0 ? random.nextInt(cluster.plan.nodes()) : null;
        // A late repeat would add the address anew if its node had been drained meanwhile.
        command(map -> memberOf(map, name).isPresent() ? map : cluster.adding(map, name, replaces),
                map -> memberOf(map, name).map(Member::id).filter(id -> !cluster.ids().contains(id)).ifPresent(id -> {
                    cluster.install(id, map, false);
                    cluster.start(id);
                }));
        perhapsAwait(Operator::isCopying);
    }

    void drain(int id) {
        command(map -> map.draining(id), _ -> {});
        perhapsAwait(Operator::isCopying);
    }

    void addShards() {
        shards = Math.min(shards + random.nextInt(1, 3), cluster.plan.shards() + MOST_ADDED);
        int count = shards;
        command(map -> map.withShards(count), _ -> {});
        perhapsAwait(map -> map.moving() != null);
    }

    void finish() {
        cluster.demand("the operator's commands", () -> unfinished == 0);
    }

    /** Orders a forced quorum on a node that is stopped or has a leader. It must never fire. */
    void orderNeedlessly(int id) {
        boolean stopped = random.nextBoolean();
        if (stopped) cluster.machine(id).kill();
        cluster.map().shardsOn(id).forEach(shard -> order(id, shard));
        if (!stopped) scheduler.runFor(Duration.ofMillis(1500));
    }

    /**
     * Loses a shard's majority under load, forces every shard that lacks one, and lets the lost nodes return.
     *
     * @param withLoss whether the survivors are cut off first. If not, the power fails at a moment when they have applied
     *        all that anybody has
     */
    void forceQuorum(boolean withLoss) {
        if (withLoss && random.nextBoolean()) addShards();
        ClusterMap map = cluster.map();
        List<Integer> lost = new ArrayList<>(map.holdersOf(random.nextInt(cluster.plan.shards())));
        Collections.shuffle(lost, random);
        lost.subList(0, random.nextInt(1, map.replicas() / 2 + 1)).clear();
        List<Integer> stuck = IntStream.range(0, map.placements().size()).boxed().filter(
                shard -> map.holdersOf(shard).stream().filter(lost::contains).count() > map.replicas() / 2).toList();
        traffic.burst(50);
        scheduler.runFor(Duration.ofMillis(random.nextInt(60)));
        if (withLoss) fallBehind(lost);
        else if (!scheduler.runUntil(() -> stuck.stream().allMatch(shard -> survives(shard, map, lost)), PATIENCE))
            return;
        List<Integer> before = IntStream.range(0, map.placements().size()).mapToObj(this::forcedQuorums).toList();
        cluster.diary.note("nodes " + lost + " are lost, and with them the quorums of " + stuck);
        lost.forEach(id -> cluster.machine(id).losePower());
        cluster.simulation.network().heal();
        traffic.burst(5000);
        scheduler.runFor(Duration.ofMillis(random.nextInt(500, 6000)));
        BooleanSupplier forced = () -> stuck.stream().allMatch(shard -> forcedQuorums(shard) > before.get(shard));
        for (int tries = 0; tries < 5 && !forced.getAsBoolean(); tries++) {
            stuck.forEach(shard -> map.holdersOf(shard).stream().filter(id -> !lost.contains(id))
                    .forEach(id -> order(id, shard)));
            cluster.await(forced, Duration.ofSeconds(12));
        }
        cluster.demand("the forced quorums", forced);
        cluster.diary.reached.add(Rare.QUORUM_FORCED);
        traffic.burst(1000);
        scheduler.runFor(Duration.ofMillis(random.nextInt(2000)));
        for (int id : lost) {
            if (random.nextBoolean() && hasNoOtherShard(id, map, stuck)) cluster.erase(id);
            cluster.start(id);
        }
        cluster.demand("a cluster that is well after a forced quorum", cluster::isWell);
    }

    /** The others are cut off from the doomed nodes, which go on with the shards where they are a majority. */
    private void fallBehind(List<Integer> doomed) {
        cluster.lostWrites = true;
        cluster.ids().stream().filter(id -> !doomed.contains(id))
                .forEach(id -> doomed.forEach(other -> cluster.simulation.network().cut(id, other)));
        for (int left = 3; left > 0; left--)
            traffic.burst(1000);
        scheduler.runFor(Duration.ofMillis(random.nextInt(1500)));
    }

    /** A change begins seconds after its command and is soon over, so traffic and faults would seldom meet it by chance. */
    private void perhapsAwait(Predicate<ClusterMap> underWay) {
        if (random.nextInt(4) == 0) return;
        traffic.burst(100);
        if (!cluster.await(() -> underWay.test(cluster.map()), Duration.ofSeconds(4))) return;
        for (int left = 3; left > 0; left--)
            traffic.burst(10L << left);
    }

    private static boolean isCopying(ClusterMap map) {
        return map.placements().stream().anyMatch(placement -> placement.joining() != null);
    }

    private int forcedQuorums(int shard) {
        return cluster.ids().stream().flatMap(id -> cluster.status(id, shard).stream())
                .mapToInt(ReplicaStatus::forcedQuorums).max().orElse(0);
    }

    private static boolean hasNoOtherShard(int id, ClusterMap map, List<Integer> shards) {
        return shards.containsAll(map.shardsOn(id));
    }

    private boolean survives(int shard, ClusterMap map, List<Integer> lost) {
        ToLongFunction<Integer> applied = id -> cluster.status(id, shard).map(ReplicaStatus::appliedIndex).orElse(0L);
        long most = map.holdersOf(shard).stream().mapToLong(applied).max().orElseThrow();
        return map.holdersOf(shard).stream().anyMatch(id -> !lost.contains(id) && applied.applyAsLong(id) == most);
    }

    private void order(int id, int shard) {
        try {
            Consensus.forceQuorum(NodeProcess.directoryOn(cluster.machine(id).disk()).consensus(), shard);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<Member> memberOf(ClusterMap map, int name) {
        return map.members().stream().filter(member -> member.url().equals(Cluster.urlOf(name))).findAny();
    }

    private void command(UnaryOperator<ClusterMap> change, Consumer<ClusterMap> then) {
        UnaryOperator<ClusterMap> unlessRefused = map -> {
            try {
                return change.apply(map);
            } catch (IllegalArgumentException refusal) {
                cluster.diary.note("refused: " + refusal.getMessage());
                return map;
            }
        };
        for (int copy = random.nextInt(1, 3); copy > 0; copy--) {
            unfinished++;
            long delayMillis = copy == 1 || random.nextBoolean() ? 0 : random.nextInt(3000);
            scheduler.after(Duration.ofMillis(delayMillis), () -> insist(unlessRefused, then));
        }
    }

    private void insist(UnaryOperator<ClusterMap> change, Consumer<ClusterMap> then) {
        List<NodeProcess> nodes = cluster.running();
        CompletableFuture<ClusterMap> answer = nodes.isEmpty()
                ? new CompletableFuture<>()
                : nodes.get(random.nextInt(nodes.size())).change(change);
        scheduler.after(Duration.ofMillis(random.nextInt(20, 1000)), () -> {
            if (answer.state() != Future.State.SUCCESS) {
                insist(change, then);
                return;
            }
            unfinished--;
            then.accept(answer.resultNow());
        });
    }
}
