package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.JoinTokens;
import org.payledger.server.cluster.Member;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.simulator.Scheduler;

/** Changes the cluster as an operator would: through any node, again if no answer comes, and at times twice, late or cut off. */
final class Operator {
    private static final int MOST_ADDED = 3;
    private static final int NEW_REGIONS_NODE = 100;
    private static final int MOST_CUT_OFFS = 3;
    private static final int NEWEST = ClusterVersions.THIS_RELEASE.newest();

    Function<NodeProcess, CompletableFuture<ClusterMap>> finalizing = node -> node.finalizeUpgrade(NEWEST);

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final Traffic traffic;
    private final RandomGenerator random;
    private int nextName;
    private int shards;
    private int unfinished;
    private int cutOffs;
    private boolean hasReplacedRegion;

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
        Consumer<ClusterMap> setUp = map -> memberOf(map, name).ifPresent(member -> cluster.setUp(member, map));
        if (replaces == null && name % 2 == 0 && cluster.map().clusterVersion() == NEWEST) {
            give(node -> join(node, name), setUp);
        } else {
            // A late repeat would add the address anew if its node had been drained meanwhile.
            command(map -> memberOf(map, name).isPresent() ? map : cluster.adding(map, name, replaces), setUp);
        }
        perhapsAwait(Operator::isCopying);
    }

    /** Every third machine that comes with a token only takes callers. */
    private CompletableFuture<ClusterMap> join(NodeProcess node, int name) {
        String token = "token-" + name;
        return node.tokens().issue(token, TimeUnit.DAYS.toMicros(1), null)
                .thenCompose(_ -> node.tokens().admit(token, cluster.applicant(name, name % 3 != 0)))
                .thenApply(JoinTokens.Admitted::map).exceptionallyCompose(failure -> {
                    if (!(failure.getCause() instanceof JoinTokens.Refused refusal))
                        return CompletableFuture.failedFuture(failure);
                    cluster.diary.note("refused: " + refusal.getMessage());
                    return node.change(map -> map);
                });
    }

    void drain(int id) {
        command(map -> map.draining(id), _ -> {});
        perhapsAwait(Operator::isCopying);
    }

    void listRegions(List<String> order) {
        command(map -> map.withRegions(order), _ -> {});
    }

    /** Starts a node in a new zone, lists that in place of a region, and drains the old one. A run does so once. */
    void replaceRegion(List<String> order, String old) {
        String fresh = Cluster.zone(cluster.plan.zones());
        if (hasReplacedRegion) return;
        hasReplacedRegion = true;
        List<String> next = order.stream().map(zone -> zone.equals(old) ? fresh : zone).toList();
        command(map -> memberOf(map, NEW_REGIONS_NODE).isPresent()
                ? map
                : Cluster.addingIn(fresh, map, NEW_REGIONS_NODE),
                map -> memberOf(map, NEW_REGIONS_NODE).ifPresent(member -> {
                    cluster.setUp(member, map);
                    unfinished++;
                    whenStarted(member.id(), () -> command(latest -> latest.withRegions(next),
                            _ -> command(latest -> latest.draining(old), _ -> {})));
                }));
        perhapsAwait(Operator::isCopying);
    }

    private void whenStarted(int node, Runnable then) {
        ClusterMap map = cluster.map();
        if (node < map.members().size() && map.member(node).state() == Member.State.JOINING) {
            scheduler.after(Duration.ofMillis(200), () -> whenStarted(node, then));
            return;
        }
        then.run();
        unfinished--;
    }

    void addShards() {
        growBy(random.nextInt(1, 3));
        perhapsAwait(map -> map.moving() != null);
    }

    void addOneShard() {
        growBy(1);
    }

    /** A cluster grows only once its upgrade is finalized. */
    private void growBy(int more) {
        shards = Math.min(shards + more, cluster.plan.shards() + MOST_ADDED);
        int count = shards;
        Runnable grow = () -> command(map -> map.withShards(count), _ -> {});
        if (cluster.map().clusterVersion() < NEWEST) give(finalizing, _ -> grow.run());
        else
            grow.run();
    }

    /** It is refused while a node is down, and then given again. */
    void finalizeUpgrade() {
        give(finalizing, _ -> {});
    }

    void finish() {
        cluster.demand("the operator's commands", () -> unfinished == 0);
    }

    /** Makes one change or another. */
    void changeSomething() {
        switch (random.nextInt(3)) {
            case 0 -> addNode();
            case 1 -> drain(random.nextInt(cluster.plan.nodes()));
            default -> addShards();
        }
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
        give(node -> node.change(unlessRefused), then);
    }

    private void give(Function<NodeProcess, CompletableFuture<ClusterMap>> command, Consumer<ClusterMap> then) {
        for (int copy = random.nextInt(1, 3); copy > 0; copy--) {
            unfinished++;
            long delayMillis = copy == 1 || random.nextBoolean() ? 0 : random.nextInt(3000);
            scheduler.after(Duration.ofMillis(delayMillis), () -> insist(command, then));
        }
    }

    private void insist(Function<NodeProcess, CompletableFuture<ClusterMap>> command, Consumer<ClusterMap> then) {
        List<NodeProcess> nodes = cluster.running();
        NodeProcess node = nodes.isEmpty() ? null : nodes.get(random.nextInt(nodes.size()));
        CompletableFuture<ClusterMap> answer = node == null ? new CompletableFuture<>() : command.apply(node);
        if (node != null && cutOffs < MOST_CUT_OFFS && random.nextInt(4) == 0) cutOff(node);
        scheduler.after(Duration.ofMillis(random.nextInt(20, 1000)), () -> {
            if (answer.state() != Future.State.SUCCESS) {
                insist(command, then);
                return;
            }
            unfinished--;
            then.accept(answer.resultNow());
        });
    }

    /** The node dies in one of the command's steps. */
    private void cutOff(NodeProcess node) {
        cutOffs++;
        scheduler.after(random.nextLong(20_000_000), () -> {
            if (!node.isUp()) return;
            node.machine.kill();
            cluster.start(node.id);
        });
    }
}
