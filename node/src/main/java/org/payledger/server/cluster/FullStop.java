package org.payledger.server.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.payledger.net.Network;
import org.payledger.net.OutdatedPeer;
import org.payledger.net.Sockets;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.ClusterVersions;

/**
 * The upgrade of a node whose map is from before the oldest version that this release serves. Such a map proves nothing, since
 * an empty disk also starts from the cluster's first one. So the node {@linkplain Maps#awaitsVersion serves nothing} until a peer
 * or the register gives it a version. If the register is that old too, shard 0's leader takes the cluster to the newest.
 */
public final class FullStop {
    private static final long TIMEOUT_MILLIS = 2_000;

    private FullStop() {}

    /** Asks the nodes around this one for the cluster's version, before any replica has been opened. It blocks. */
    public static void askPeers(Maps maps, Sockets sockets, Network network) {
        ask(maps, sockets, network).join();
    }

    /** Asks them until the version is known, since no other question finds a node of 0.3.0 that turns up later. */
    public static Chore keepAsking(Maps maps, Sockets sockets, Network network, Loop loop) {
        return new Chore(loop, "ask for the cluster's version", Duration.ofSeconds(1),
                () -> maps.awaitsVersion() ? ask(maps, sockets, network) : Chore.DONE);
    }

    /**
     * Takes the cluster to the newest version, unless the register has one that is served. No earlier release is heard meanwhile,
     * so this succeeds only if most of shard 0's replicas run this one.
     *
     * @param own the register in this node's replica, which leads
     */
    public static CompletableFuture<?> end(Maps maps, MapRegister own) {
        return maps.isRecovering()
                ? Chore.DONE
                : own.change(map -> maps.awaitsVersion()
                        ? map.atClusterVersion(ClusterVersions.THIS_RELEASE.newest())
                        : map);
    }

    /** Sentences for an operator. */
    public static List<String> problems(Maps maps) {
        return maps.awaitsVersion()
                ? List.of(
                        "It serves nothing until it has heard of the cluster's version. Start shard 0's nodes with"
                                + " this release, or force that shard's quorum.")
                : List.of();
    }

    private static CompletableFuture<?> ask(Maps maps, Sockets sockets, Network network) {
        ClusterMap map = maps.current();
        List<Integer> peers = Stream.concat(map.neighboursOf(network.self()).stream(), map.holdersOf(0).stream())
                .filter(node -> node != network.self()).distinct().toList();
        var answers = peers.stream().map(node -> versionAt(node, sockets, network)).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            List<Integer> versions = answers.stream().map(CompletableFuture::resultNow).toList();
            // A peer with an empty disk may itself have yet to hear of the version.
            versions.stream().max(Integer::compare)
                    .ifPresent(highest -> maps.heardOf(peers.get(versions.indexOf(highest)), highest));
        });
    }

    private static CompletableFuture<Integer> versionAt(int node, Sockets sockets, Network network) {
        return new Question.Ping(0).ask(network, node, TIMEOUT_MILLIS, Question.Pong.class)
                .thenApply(Question.Pong::clusterVersion).exceptionallyCompose(_ -> versionByHandshake(node, sockets));
    }

    /** Finds a peer that is too old to be asked. This comes second, or the peer could answer on the connection that it closes. */
    private static CompletableFuture<Integer> versionByHandshake(int node, Sockets sockets) {
        return sockets.dial(0, node, false).thenApply(trial -> {
            trial.close();
            return Maps.NO_VERSION;
        }).exceptionally(
                failure -> failure.getCause() instanceof OutdatedPeer ? ClusterVersions.FIRST : Maps.NO_VERSION);
    }
}
