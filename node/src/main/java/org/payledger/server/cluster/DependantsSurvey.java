package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.payledger.codec.Codec;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.recovery.Dependants;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.net.Grid;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;

/**
 * Both ends of the search for a shard's {@link Dependants}. A replica needs no leader to answer, since a lone survivor may have rebooted.
 * A silent node is passed over, which can cost a restore and never a right answer. Any loop may call it.
 */
public final class DependantsSurvey {
    private record Found(List<Milestones> all) {}

    private record StandIn(History history, Dependants dependants) {}

    private static final Codec<Found> FOUND = Codec.of(Found.class);
    private static final long DIRECT_MILLIS = 1_000;
    private static final long ROUTED_MILLIS = 3_000;

    private final ClusterContext node;
    private final Network network;
    private final Hosts hosts;
    private final Map<Integer, StandIn> standIns = new ConcurrentHashMap<>();
    /** The node's replicas share one round of calls. It belongs to the cluster's loop. */
    private CompletableFuture<List<Milestones>> round = completedFuture(List.of());

    public DependantsSurvey(ClusterContext node, Network network, Hosts hosts) {
        this.node = node;
        this.network = network;
        this.hosts = hosts;
    }

    /** It completes on the cluster's loop, and does not fail. */
    public CompletableFuture<Dependants> of(int shard) {
        return Chore.DONE.thenComposeAsync(_ -> {
            if (round.isDone()) round = askAll(node.map());
            return round;
        }, node.loop()).thenApply(answers -> Dependants.among(answers, shard));
    }

    /** Why this node's replica must not be elected, as part of a sentence. It does not fail. */
    public CompletableFuture<Optional<String>> objectionToElecting(int shard) {
        return of(shard).thenCompose(dependants -> {
            ShardHost host = hosts.get(shard);
            if (host == null || dependants.all().isEmpty()) return completedFuture(Optional.empty());
            return host.milestonesAtEnd().thenApply(own -> dependants.misfitOf(own).map(why -> why
                    + ". Stop the nodes that were taken for gone, and run `payledger cluster force-quorum` again where you"
                    + " first did. If that copy is lost, run it here with the archive, or else restore the cluster"))
                    .exceptionally(_ -> Optional.of("it has yet to apply its own log"));
        });
    }

    /** Says that a replica is to end the forced quorum of its shard's dependants, and can get no more of its log. */
    public void standIn(ShardHost host, Dependants dependants) {
        standIns.put(host.number(), new StandIn(host.replica().appliedLog().history(), dependants));
    }

    CompletableFuture<byte[]> answer() {
        return gather(List.copyOf(hosts.all()), this::answerOf).thenApply(all -> FOUND.encode(new Found(all)));
    }

    private CompletableFuture<List<Milestones>> answerOf(ShardHost host) {
        ReplicaStatus status = host.replica().status();
        boolean isLed = status.leader() != ReplicaStatus.NO_LEADER;
        StandIn standIn = standIns.computeIfPresent(host.number(),
                (_, noted) -> isLed || !noted.history.equals(host.replica().appliedLog().history()) ? null : noted);
        if (standIn != null) return host.milestonesAtEnd().thenApply(own -> List.of(standIn.dependants.joinedBy(own)));
        if (status.forcedQuorums() == 0 || (isLed && !host.isUnsound())) return completedFuture(List.of());
        return host.milestonesAtEnd().thenApply(own -> Dependants.mayInclude(own) ? List.of(own) : List.of());
    }

    private CompletableFuture<List<Milestones>> askAll(ClusterMap map) {
        if (map.placements().size() == 1 || map.clusterVersion() < Gateway.VERSION_9) return completedFuture(List.of());
        boolean isDirect = map.members().size() <= Grid.MOST_DIRECT;
        byte[] question = Codec.of(Inquests.Summons.class).encode(new Inquests.Recall());
        return gather(map.members(), other -> network
                .call(other.id(), Service.FORCE_REQUESTS, isDirect ? Lane.CONTROL : Lane.ROUTED, question,
                        isDirect ? DIRECT_MILLIS : ROUTED_MILLIS)
                .thenApply(answer -> FOUND.decode(answer).all));
    }

    private <T> CompletableFuture<List<Milestones>> gather(List<T> sources,
            Function<T, CompletableFuture<List<Milestones>>> ask) {
        List<CompletableFuture<List<Milestones>>> asked = sources.stream()
                .map(source -> ask.apply(source).exceptionally(_ -> List.of())).toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(_ -> asked.stream().flatMap(answer -> answer.join().stream()).toList(), node.loop());
    }
}
