package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.payledger.server.cluster.Chore.DONE;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.Consensus;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loop.Workers;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.files.Disk;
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
    private final Inquests inquests;
    private final Founding founding;
    private final Map<Integer, Tended> tended = new HashMap<>();
    private final Leftovers leftovers;
    private final Set<Integer> deleting = new HashSet<>();
    private final Chore following;
    private final Chore sweeping;
    private final Chore saving;
    private final Chore recalling;
    private final long startedNanos;
    private volatile boolean everCaughtUp;
    private long followedVersion;
    private volatile long savedVersion;
    private volatile boolean savedWhole;
    private volatile boolean listening;
    /** Whether the replicas on the disk have been listed. */
    private boolean listed;
    /** Emptied once their logs have been looked for. */
    private List<Integer> foundingAtStart;

    /** Opens the replicas of the current map before it returns. */
    public NodeReconciler(ClusterContext node, NodeDirectory directory, Hosts hosts, Inquests inquests) {
        this.node = node;
        this.directory = directory;
        this.hosts = hosts;
        this.inquests = inquests;
        loop = node.loop();
        startedNanos = loop.nanoTime();
        founding = new Founding(node, hosts, this::open);
        leftovers = new Leftovers(node, hosts, this::delete);
        foundingAtStart = node.map().shardsOn(node.self()).stream().filter(node.map()::isFounding).toList();
        openReplicas(node.map());
        sweeping = new Chore(loop, "delete the replicas that have moved", PERIOD, this::sweep);
        following = new Chore(loop, "follow the cluster map", PERIOD, this::follow);
        saving = new Chore(loop, "save the cluster map", PERIOD, this::save);
        recalling = new Chore(loop, "read the cluster map", PERIOD,
                () -> node.maps().isWhole() && !node.maps().isNewcomer(node.self())
                        ? DONE
                        : node.register().read().exceptionally(_ -> null));
        node.gossip().whenHindered(() -> tended.values().forEach(shard -> shard.reconciler().giveWay()));
    }

    /** Says that the node now takes callers. */
    public void listens() {
        listening = true;
    }

    /** The version of the map that this process last saved. */
    public long savedVersion() {
        return savedVersion;
    }

    /** The same, or 0 while that map is not {@linkplain Maps#isWhole whole}. */
    public long vouchedVersion() {
        return savedWhole ? savedVersion : 0;
    }

    /** Sentences for an operator. */
    public List<String> problems() {
        return leftovers.problems();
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
        if (node.map().member(node.self()).state() == Member.State.JOINING && !problems().isEmpty()) return false;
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
        sweeping.close();
        saving.close();
        recalling.close();
        tended.values().forEach(shard -> shard.chore().close());
        return allOf(tended.values().stream().map(shard -> shard.reconciler().resign())
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> follow() {
        ClusterMap map = node.map();
        if (!everCaughtUp && !hosts.all().isEmpty() && isCaughtUp()) everCaughtUp = true;
        founding.prepare();
        if (!foundingAtStart.isEmpty()) return reopenFounded().whenComplete((_, _) -> foundingAtStart = List.of());
        if (!deleting.isEmpty()) return DONE;
        // The map may have given a shard back while it was being deleted.
        openReplicas(map);
        if (map.version() == followedVersion) return DONE;
        return announceStart(map).thenCompose(announced -> founding.advance(map).thenAccept(finished -> {
            if (announced && finished) followedVersion = map.version();
        }));
    }

    private CompletableFuture<?> sweep() {
        if (listed) return openForForceRequest().thenRun(this::openLeftovers).thenCompose(_ -> leftovers.sweep());
        return loop.offload(Workers.BACKGROUND, directory::shardsHeld).thenAccept(shards -> {
            listed = true;
            shards.forEach(leftovers::hold);
            openLeftovers();
        });
    }

    /** A founder that has restarted does not wait for shard 0 again, which may be waiting for a force request that needs the new shard. */
    private CompletableFuture<Void> reopenFounded() {
        return allOf(foundingAtStart.stream()
                .map(shard -> loop.offload(Workers.BACKGROUND, () -> Consensus.hasLog(directory.consensus(), shard))
                        .thenAccept(hasLog -> {
                            if (hasLog && !founding.wasOpened(shard)) open(shard);
                        }))
                .toArray(CompletableFuture<?>[]::new));
    }

    /**
     * A replica that the map has elsewhere may still be a voter, or the last copy, and a force request needs its word. So it runs until
     * it is deleted.
     */
    private void openLeftovers() {
        ClusterMap map = node.map();
        leftovers.by(map).stream().filter(shard -> !map.holdersOf(shard).isEmpty())
                .filter(shard -> !founding.wasOpened(shard) || leftovers.mayBeNeeded(shard))
                .forEach(this::open);
    }

    /** A new shard whose nodes are all lost can be forced to begin on one that it is meant to move to. */
    private CompletableFuture<Void> openForForceRequest() {
        ClusterMap map = node.map();
        List<Integer> unopened = map.newShardsFor(node.self()).stream().filter(shard -> hosts.get(shard) == null)
                .toList();
        if (unopened.isEmpty()) return DONE;
        return loop
                .offload(Workers.BACKGROUND,
                        () -> unopened.stream().filter(shard -> Consensus.hasForceRequest(directory.consensus(), shard))
                                .toList())
                .thenAccept(requested -> requested.forEach(this::open));
    }

    /**
     * Completes with false if the node is not yet fit to be given replicas. It must take callers, since the nodes that it
     * relieves will stop doing so, and a new one must hold no files that may be another's.
     */
    private CompletableFuture<Boolean> announceStart(ClusterMap map) {
        Member.State state = map.member(node.self()).state();
        if (state != Member.State.JOINING && state != Member.State.DEAD) return completedFuture(true);
        if (!listening || (state == Member.State.JOINING && (!listed || !leftovers.by(map).isEmpty())))
            return completedFuture(false);
        if (map.member(node.self()).admission() == null) return announceStart(List.of());
        return node.register().latest()
                .thenCompose(latest -> node.gossip()
                        .silentAmong(Succession.candidates(latest, node.self()).stream().map(Member::id).toList()))
                .thenCompose(this::announceStart);
    }

    private CompletableFuture<Boolean> announceStart(List<Integer> silent) {
        return node.register().change(latest -> Succession.started(latest, node.self(), silent)).thenApply(_ -> true);
    }

    private CompletableFuture<?> save() {
        boolean whole = node.maps().isWhole();
        ClusterMap map = node.map();
        if (map.version() == savedVersion && whole == savedWhole) return DONE;
        return loop.offload(Workers.BACKGROUND, () -> {
            if (!whole) Disk.replace(directory.mapInDoubt(), new byte[0]);
            Maps.save(directory, map);
            if (whole) Files.deleteIfExists(directory.mapInDoubt());
            return map.version();
        }).thenAccept(version -> {
            savedVersion = version;
            savedWhole = whole;
        });
    }

    private void openReplicas(ClusterMap map) {
        for (int shard : map.shardsOn(node.self())) {
            if (hosts.get(shard) == null && !map.isFounding(shard)) open(shard);
        }
    }

    /** A founding that was under way may find that a force request has opened the replica. */
    private void open(int shard) {
        if (hosts.get(shard) != null) return;
        ClusterMap map = node.map();
        founding.opened(shard);
        leftovers.hold(shard);
        ShardHost host = hosts.open(shard, map.rules(), map.genesis(), () -> node.map().holdersOf(shard),
                inquests);
        var reconciler = new ShardReconciler(node, shard, host.replica());
        tended.put(shard, new Tended(reconciler, new Chore(loop, "tend shard " + shard, PERIOD,
                () -> reconciler.tend(!host.fitness().shouldGiveWay()))));
    }

    private CompletableFuture<Void> delete(int shard) {
        LOG.info("Deleting this node's replica of shard {}, which has moved", shard);
        Tended gone = tended.remove(shard);
        if (gone != null) gone.chore().close();
        deleting.add(shard);
        return hosts.delete(shard, node.map().holdersOf(shard)).whenCompleteAsync((_, _) -> deleting.remove(shard),
                loop);
    }
}
