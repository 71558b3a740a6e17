package org.payledger.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this node do what the map says: it opens, founds and deletes replicas, and gives each a {@link Steward}. */
public final class Caretaker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration ELECTING = Duration.ofSeconds(10);

    private record Tended(Steward steward, Chore chore) {}

    private final Steward.Context node;
    private final NodeDirectory directory;
    private final Hosts hosts;
    private final Founding founding;
    private final Map<Integer, Tended> tended = new ConcurrentHashMap<>();
    private final Chore following;
    private final Chore saving;
    private final long startedNanos = System.nanoTime();
    private volatile boolean everCaughtUp;
    private long followedVersion;
    private long savedVersion;

    /** Opens the replicas of the current map before it returns. */
    public Caretaker(Steward.Context node, NodeDirectory directory, Hosts hosts) {
        this.node = node;
        this.directory = directory;
        this.hosts = hosts;
        founding = new Founding(node, hosts);
        openReplicas(node.maps().current());
        following = new Chore("follow the cluster map", PERIOD, this::follow);
        saving = new Chore("save the cluster map", PERIOD, this::save);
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
        if (!everCaughtUp && System.nanoTime() - startedNanos < ELECTING.toNanos()) return false;
        ClusterMap map = node.maps().current();
        boolean othersAreAhead = behind.stream().anyMatch(shard -> map.holdersOf(shard).stream()
                .anyMatch(holder -> holder != node.self() && node.gossip().isFitToLead(holder, shard)));
        return !othersAreAhead && (node.gossip().hearsOfALeader()
                || hosts.all().stream().anyMatch(host -> host.replica().status().caughtUp()));
    }

    private List<Integer> shardsBehind() {
        ClusterMap map = node.maps().current();
        return hosts.all().stream().filter(host -> {
            Placement placement = map.placements().get(host.number());
            return !host.replica().status().caughtUp() && placement.members().contains(node.self())
                    && placement.goal().contains(node.self());
        }).map(ShardHost::number).toList();
    }

    /** Stops following the map, and hands over the shards that this node leads. The replicas stay open. */
    public CompletableFuture<Void> resign() {
        close();
        return CompletableFuture.allOf(
                tended.values().stream().map(shard -> shard.steward().resign()).toArray(CompletableFuture[]::new));
    }

    @Override
    public void close() {
        following.close();
        saving.close();
        tended.values().forEach(shard -> shard.chore().close());
    }

    private void follow() throws IOException {
        ClusterMap map = node.maps().current();
        if (!everCaughtUp && !hosts.all().isEmpty() && isCaughtUp()) everCaughtUp = true;
        founding.prepare();
        if (map.version() == followedVersion) return;
        openReplicas(map);
        if (!leftovers(map).isEmpty()) deleteLeftovers();
        Member.State state = map.member(node.self()).state();
        if (state == Member.State.JOINING || state == Member.State.DEAD) {
            node.register().change(latest -> latest.started(node.self())).join();
        }
        if (founding.advance(map, this::open)) followedVersion = map.version();
    }

    private void save() throws IOException {
        ClusterMap map = node.maps().current();
        if (map.version() != savedVersion) Maps.save(directory, map);
        savedVersion = map.version();
    }

    private void openReplicas(ClusterMap map) {
        for (int shard : map.shardsOn(node.self())) {
            if (hosts.get(shard) == null && !map.isFounding(shard)) open(shard);
        }
    }

    private void open(int shard) {
        ClusterMap map = node.maps().current();
        founding.opened(shard);
        ShardHost host = hosts.open(shard, map.rules(), map.genesis(), () -> node.maps().current().holdersOf(shard));
        var steward = new Steward(node, shard, host.replica());
        tended.put(shard, new Tended(steward, new Chore("tend shard " + shard, PERIOD, steward::tend)));
    }

    private List<Integer> leftovers(ClusterMap map) {
        var leftovers = new ArrayList<>(IntStream.range(0, map.placements().size())
                .filter(shard -> hosts.get(shard) != null || Files.exists(directory.store(shard))).boxed().toList());
        leftovers.removeAll(map.shardsOn(node.self()));
        return leftovers;
    }

    /** Only the latest map may condemn a replica. */
    private void deleteLeftovers() throws IOException {
        for (int shard : leftovers(node.register().latest().join())) {
            LOG.info("Deleting this node's replica of shard {}, which has moved", shard);
            Tended gone = tended.remove(shard);
            if (gone != null) gone.chore().close();
            hosts.delete(shard).join();
        }
    }
}
