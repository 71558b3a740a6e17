package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.allOf;
import static org.payledger.server.cluster.Chore.DONE;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loop.Workers;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node do what the map says: it opens, founds and deletes replicas, and gives each a {@link ShardReconciler}.
 * It belongs to the cluster's loop, but any thread may ask whether the node is ready.
 */
public final class NodeReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(NodeReconciler.class);
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration ELECTING = Duration.ofSeconds(10);

    private record Tended(ShardReconciler reconciler, Chore chore) {}

    private final ClusterContext node;
    private final Loop loop;
    private final NodeDirectory directory;
    private final Hosts hosts;
    private final Founding founding;
    private final Map<Integer, Tended> tended = new HashMap<>();
    private final Chore following;
    private final Chore saving;
    private final long startedNanos;
    private volatile boolean everCaughtUp;
    private long followedVersion;
    private long savedVersion;

    /** Opens the replicas of the current map before it returns. */
    public NodeReconciler(ClusterContext node, NodeDirectory directory, Hosts hosts) {
        this.node = node;
        this.directory = directory;
        this.hosts = hosts;
        loop = node.loop();
        startedNanos = loop.nanoTime();
        founding = new Founding(node, hosts, this::open);
        openReplicas(node.map());
        following = new Chore(loop, "follow the cluster map", PERIOD, this::follow);
        saving = new Chore(loop, "save the cluster map", PERIOD, this::save);
    }

    /** Whether every replica that this node is meant to keep has caught up. One that is still being copied is not counted. */
    public boolean isCaughtUp() {
        return shardsBehind().isEmpty();
    }

    /**
     * Whether callers should be sent here. A shard that is down is down through every node, so it counts against none,
     * as long as some other shard serves. A node that has just started first gives its shards time to elect.
     */
    public boolean canServe() {
        List<Integer> behind = shardsBehind();
        if (behind.isEmpty()) return true;
        if (!everCaughtUp && loop.nanoTime() - startedNanos < ELECTING.toNanos()) return false;
        ClusterMap map = node.map();
        boolean othersAreAhead = behind.stream().anyMatch(shard -> map.holdersOf(shard).stream()
                .anyMatch(holder -> holder != node.self() && node.gossip().isFitToLead(holder, shard)));
        return !othersAreAhead && (node.gossip().hearsOfALeader()
                || hosts.all().stream().anyMatch(host -> host.replica().status().caughtUp()));
    }

    private List<Integer> shardsBehind() {
        ClusterMap map = node.map();
        // A forced quorum can bring back a map from before a shard was added.
        return hosts.all().stream().filter(host -> host.number() < map.placements().size()).filter(host -> {
            Placement placement = map.placements().get(host.number());
            return !host.replica().status().caughtUp() && placement.members().contains(node.self())
                    && placement.goal().contains(node.self());
        }).map(ShardHost::number).toList();
    }

    /** Stops following the map, and hands over the shards that this node leads. The replicas stay open. */
    public CompletableFuture<Void> resign() {
        following.close();
        saving.close();
        tended.values().forEach(shard -> shard.chore().close());
        return allOf(tended.values().stream().map(shard -> shard.reconciler().resign())
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> follow() {
        ClusterMap map = node.map();
        if (!everCaughtUp && !hosts.all().isEmpty() && isCaughtUp()) everCaughtUp = true;
        founding.prepare();
        if (map.version() == followedVersion) return DONE;
        openReplicas(map);
        return deleteLeftovers(map).thenComposeAsync(_ -> announceStart(map), loop)
                .thenCompose(_ -> founding.advance(map)).thenAccept(finished -> {
                    if (finished) followedVersion = map.version();
                });
    }

    private CompletableFuture<?> announceStart(ClusterMap map) {
        Member.State state = map.member(node.self()).state();
        return state == Member.State.JOINING || state == Member.State.DEAD
                ? node.register().change(latest -> latest.started(node.self()))
                : DONE;
    }

    private CompletableFuture<?> save() {
        ClusterMap map = node.map();
        if (map.version() == savedVersion) return DONE;
        return loop.offload(Workers.BACKGROUND, () -> {
            Maps.save(directory, map);
            return map.version();
        }).thenAccept(version -> savedVersion = version);
    }

    private void openReplicas(ClusterMap map) {
        for (int shard : map.shardsOn(node.self())) {
            if (hosts.get(shard) == null && !map.isFounding(shard)) open(shard);
        }
    }

    private void open(int shard) {
        ClusterMap map = node.map();
        founding.opened(shard);
        ShardHost host = hosts.open(shard, map.rules(), map.genesis(), () -> node.map().holdersOf(shard));
        var reconciler = new ShardReconciler(node, shard, host.replica());
        tended.put(shard, new Tended(reconciler, new Chore(loop, "tend shard " + shard, PERIOD,
                () -> reconciler.tend(host.isTrusted()))));
    }

    /** Only the latest map may condemn a replica. */
    private CompletableFuture<Void> deleteLeftovers(ClusterMap map) {
        return leftovers(map).thenCompose(suspects -> suspects.isEmpty()
                ? DONE
                : node.register().latest().thenCompose(this::leftovers).thenCompose(
                        shards -> allOf(shards.stream().map(this::delete).toArray(CompletableFuture<?>[]::new))));
    }

    private CompletableFuture<List<Integer>> leftovers(ClusterMap map) {
        List<Integer> kept = map.shardsOn(node.self());
        return loop.offload(Workers.BACKGROUND,
                () -> IntStream.range(0, map.placements().size())
                        .filter(shard -> !kept.contains(shard) && !isSoleSurvivor(shard))
                        .filter(shard -> hosts.get(shard) != null || Files.exists(directory.store(shard))).boxed()
                        .toList());
    }

    /** A replica whose quorum was forced holds the only copy, whatever the map says. It will have itself listed again. */
    private boolean isSoleSurvivor(int shard) {
        ShardHost host = hosts.get(shard);
        return host != null && host.replica().status().forcedQuorums() > 0
                && host.replica().status().members().equals(List.of(node.self()));
    }

    private CompletableFuture<Void> delete(int shard) {
        LOG.info("Deleting this node's replica of shard {}, which has moved", shard);
        Tended gone = tended.remove(shard);
        if (gone != null) gone.chore().close();
        return hosts.delete(shard, node.map().holdersOf(shard));
    }
}
