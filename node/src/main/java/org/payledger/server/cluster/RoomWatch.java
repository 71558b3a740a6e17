package org.payledger.server.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;

/** What other nodes last said of the room on their disks. A node is asked only while somebody here wants to know. Thread-safe. */
public final class RoomWatch {
    private static final Duration DURING_MOVES = Duration.ofMillis(500);
    /** Every leader whose shard waits for its turn asks every node that receives a copy. */
    private static final Duration DURING_COPIES = Duration.ofSeconds(30);

    private static final class Watched {
        volatile @Nullable NodeReport report;
        /** Whether a question has been answered or has failed. */
        volatile boolean wasAsked;
        boolean asking;
        long answeredNanos;
    }

    private final Loop loop;
    private final Gossip gossip;
    private final Map<Integer, Watched> nodes = new ConcurrentHashMap<>();

    RoomWatch(Loop loop, Gossip gossip) {
        this.loop = loop;
        this.gossip = gossip;
    }

    /** Whether every replica of a shard has {@linkplain DiskRoom room} for more slots. A silent node counts as it last did, or as having room. */
    public boolean mayTakeSlots(ClusterMap map, int shard) {
        return map.holdersOf(shard).stream().map(node -> watch(node, DURING_MOVES)).toList().stream().allMatch(
                node -> node.wasAsked && Optional.ofNullable(node.report).filter(DiskRoom::isLackingOn).isEmpty());
    }

    /** Whether the node that a shard is being copied to has said that the copy does not fit. */
    boolean lacksRoomForCopy(ClusterMap map, int shard) {
        return Optional.ofNullable(map.placements().get(shard).joining()).map(node -> watch(node, DURING_COPIES).report)
                .flatMap(report -> report.replicaOf(shard))
                .filter(NodeReport.Replica::lacksRoom).isPresent();
    }

    private Watched watch(int node, Duration period) {
        Watched watched = nodes.computeIfAbsent(node, _ -> new Watched());
        loop.execute(() -> {
            if (watched.asking || (watched.wasAsked && loop.nanoTime() - watched.answeredNanos < period.toNanos()))
                return;
            watched.asking = true;
            gossip.askReport(node).thenAcceptAsync(report -> {
                report.ifPresent(heard -> watched.report = heard);
                watched.answeredNanos = loop.nanoTime();
                watched.wasAsked = true;
                watched.asking = false;
            }, loop);
        });
        return watched;
    }
}
