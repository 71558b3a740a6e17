package org.payledger.server.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after one shard while this node leads it: takes the {@link Step}s to its goal, and reports the nodes of it that
 * stay silent. One thread at a time calls it.
 */
public final class Steward {
    private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
    /** A new leader waits before handing over, since what it knows of its heir may date from before that node left. */
    private static final long TENURE_NANOS = Duration.ofSeconds(2).toNanos();
    /** The wait doubles up to this while handovers do not last, so a sick node is not made leader again and again. */
    private static final long MAX_TENURE_NANOS = Duration.ofSeconds(64).toNanos();

    /** Nodes that start together change the goal several times, and a copy to the wrong one cannot be called back. */
    private static final long GOAL_AGE_NANOS = Duration.ofSeconds(2).toNanos();
    /** The same, while other nodes have been added and may be about to start. */
    private static final long CROWDED_GOAL_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** What the stewards of a node share. */
    public record Context(int self, Maps maps, MapRegister register, Gossip gossip, Duration rebuildAfter) {}

    private final Context node;
    private final int shard;
    private final Replica<?> replica;
    private final Probation probation = new Probation(System::nanoTime);
    private long followedNanos = System.nanoTime();
    private long handedNanos = followedNanos - 2 * MAX_TENURE_NANOS;
    private long tenureNanos = TENURE_NANOS;
    private List<Integer> goal = List.of();
    private long goalNanos;

    public Steward(Context node, int shard, Replica<?> replica) {
        this.node = node;
        this.shard = shard;
        this.replica = replica;
    }

    /** Takes at most one step, and waits for it. */
    public void tend() {
        if (replica.status().phase() != ReplicaStatus.Phase.LEADING) {
            followedNanos = System.nanoTime();
            probation.restart();
            return;
        }
        reportSilentNodes();
        Optional<Step> likely = next(node.maps().current());
        if (!(likely.orElse(null) instanceof Step.HandOver(int heir)) || node.gossip().isColder(heir)) {
            probation.restart();
        } else if (node.maps().current().member(node.self()).state() == Member.State.ACTIVE) {
            // A node that is being drained does not wait for its heir to keep pace.
            probation.compare(node.gossip().askAppliedIndex(heir, shard).join(), replica.status().appliedIndex());
        }
        if (isGoalNew() || likely.isEmpty()) return;
        if (likely.get() instanceof Step.HandOver(int heir)) {
            handOver(heir);
            return;
        }
        // Membership changes only by the latest map, and only on a leader whose view of the voters is current.
        ClusterMap latest = node.register().latest().join();
        var leads = new CompletableFuture<Boolean>();
        replica.read(() -> leads.complete(true), () -> leads.complete(false));
        if (leads.join()) next(latest).ifPresent(step -> take(step, latest.placements().get(shard)));
    }

    /** Hands leadership to any voter that can take it, as a node does before it stops. */
    public CompletableFuture<Void> resign() {
        ReplicaStatus status = replica.status();
        if (status.phase() != ReplicaStatus.Phase.LEADING) return CompletableFuture.completedFuture(null);
        var fit = status.members().stream()
                .filter(other -> other != node.self() && node.gossip().isFitToLead(other, shard)).toList();
        var warm = fit.stream().filter(other -> !node.gossip().isColder(other)).toList();
        var heirs = warm.isEmpty() ? fit : warm;
        return heirs.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : replica.transferLeadership(heirs.get(shard / status.members().size() % heirs.size()));
    }

    private boolean isGoalNew() {
        ClusterMap map = node.maps().current();
        List<Integer> latest = map.placements().get(shard).goal();
        if (!latest.equals(goal)) goalNanos = System.nanoTime() - (goal.isEmpty() ? CROWDED_GOAL_AGE_NANOS : 0);
        goal = latest;
        long age = System.nanoTime() - goalNanos;
        return age < GOAL_AGE_NANOS || (age < CROWDED_GOAL_AGE_NANOS
                && map.members().stream().anyMatch(member -> member.state() == Member.State.JOINING));
    }

    private void handOver(int heir) {
        long now = System.nanoTime();
        if (now - handedNanos >= 2 * MAX_TENURE_NANOS) tenureNanos = TENURE_NANOS;
        if (now - followedNanos < tenureNanos || !probation.isPassed()) return;
        followedNanos = now;
        handedNanos = now;
        tenureNanos = Math.min(2 * tenureNanos, MAX_TENURE_NANOS);
        replica.transferLeadership(heir).join();
    }

    private Optional<Step> next(ClusterMap map) {
        return Step.next(map, shard, node.self(), replica.status().members(), node.gossip()::isAnswering,
                other -> node.gossip().isFitToLead(other, shard));
    }

    private void take(Step step, Placement from) {
        LOG.info("Shard {}: {}", shard, step);
        switch (step) {
            case Step.Add(int other) -> replica.addMember(other).join();
            case Step.Remove(int other) -> replica.removeMember(other).join();
            case Step.HandOver _ -> {
            }
            case Step.Publish(Placement to) -> node.register()
                    .change(map -> map.placements().get(shard).equals(from) && next(map).equals(Optional.of(step))
                            ? map.with(shard, to)
                            : map)
                    .join();
        }
    }

    private void reportSilentNodes() {
        ClusterMap map = node.maps().current();
        for (int other : map.placements().get(shard).involved().toList()) {
            if (other != node.self() && map.member(other).state() == Member.State.ACTIVE
                    && node.gossip().takeSilence(other, node.rebuildAfter())) {
                LOG.warn("Node {} has been silent for {} s, so its replicas will be rebuilt elsewhere if there is room",
                        other,
                        node.rebuildAfter().toSeconds());
                node.register().change(latest -> latest.dead(other)).join();
            }
        }
    }
}
