package org.payledger.server.cluster;

import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.payledger.consensus.ReplicaStatus.Phase;

/**
 * Ends the drains of a cluster with an archive, on the leader of shard 0. A node that has left its shards may alone have log that the
 * archive lacks, and its operator switches it off once it is removed. So it is removed only when it has deleted its
 * {@link Leftovers}, or is down. It belongs to the cluster's loop.
 */
public final class Drains {
    public static final Duration PERIOD = Duration.ofMillis(250);

    private final ClusterContext node;
    private final BooleanSupplier leads;

    public Drains(ClusterContext node, BooleanSupplier leads) {
        this.node = node;
        this.leads = leads;
    }

    public CompletableFuture<?> run(Census census) {
        if (!leads.getAsBoolean() || node.maps().isRegisterOverruled()) return DONE;
        List<Integer> relieved = node.map().relieved();
        if (relieved.isEmpty()) return DONE;
        return census.survey(relieved).thenComposeAsync(reports -> {
            List<Integer> unheard = relieved.stream()
                    .filter(id -> reports.stream().noneMatch(report -> report.node() == id)).toList();
            var empty = reports.stream().filter(Drains::runsNoReplica).map(NodeReport::node).toList();
            return node.gossip().silentAmong(unheard).thenComposeAsync(
                    down -> remove(Stream.concat(empty.stream(), down.stream()).toList()), node.loop());
        }, node.loop());
    }

    /** A replica that has halted, as on a hung disk, is as good as down. */
    private static boolean runsNoReplica(NodeReport report) {
        return report.replicas().stream().allMatch(replica -> replica.phase() == Phase.HALTED);
    }

    private CompletableFuture<Void> remove(List<Integer> nodes) {
        if (nodes.isEmpty()) return DONE;
        return node.register().change(latest -> {
            ClusterMap next = latest;
            for (int id : latest.relieved()) {
                if (nodes.contains(id)) next = next.with(next.member(id).with(Member.State.REMOVED));
            }
            return next;
        }).thenCompose(_ -> DONE);
    }
}
