package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.payledger.server.audit.SimulatedAudit;
import org.payledger.server.audit.SimulatedComparison;
import org.payledger.simulator.disk.Crash;

/** Runs the nodes' audits among the faults. They must stay quiet on right books, and they have rotten replicas rebuilt. */
final class Audits {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Cluster cluster;
    private final Map<NodeProcess, SimulatedAudit> audits = new LinkedHashMap<>();
    private boolean afresh;

    Audits(Cluster cluster) {
        // On a full machine a comparison can take minutes.
        this(cluster, Duration.ofMillis(250L << cluster.scheduler.random().split().nextInt(8)));
    }

    Audits(Cluster cluster, Duration comparingEvery) {
        this.cluster = cluster;
        compareCopiesEvery(comparingEvery);
    }

    /** Once a loss has been mended, the books must be right again. */
    void startAfresh() {
        audits.clear();
        afresh = true;
    }

    void round() {
        if (!afresh && (!cluster.plan.faults().contains(Fault.AUDIT) || cluster.lostWrites)) return;
        for (NodeProcess node : cluster.running()) {
            try {
                if (node.isUp() && !node.process.isPaused()
                        && audits.computeIfAbsent(node, _ -> node.newAudit(answer -> await(node, answer)))
                                .round(cluster.scheduler.nowNanos()))
                    cluster.diary.reached.add(Rare.AUDITED);
            } catch (Crash _) {
                // Its machine has died meanwhile.
            }
        }
        audits.keySet().removeIf(node -> !node.isUp());
        audits.forEach((node, audit) -> cluster.diary.require(
                cluster.invariants.mayBeRotten(node.id) || audit.findings().isEmpty(),
                "The audit is quiet on right books", () -> audit.findings().getFirst().sentence()));
    }

    private void compareCopiesEvery(Duration period) {
        cluster.scheduler.after(period, () -> {
            for (NodeProcess node : cluster.running()) {
                node.hosts().stream().filter(host -> host.replica().origin().isCopy())
                        .forEach(host -> compare(node, host.number()));
            }
            compareCopiesEvery(period);
        });
    }

    private void compare(NodeProcess copy, int shard) {
        List<Integer> ids = copy.map().holdersOf(shard);
        if (ids.size() < 2 || !ids.contains(copy.id)) return;
        List<Integer> unheard = copy.node().cluster().gossip().unheardAmong(ids);
        new SimulatedComparison(shard, () -> cluster.diary.reached.add(Rare.COPY_COMPARED))
                .across(Duration.ofMillis(cluster.plan.stretched() ? 70 : 0)).begin(holder(copy),
                        cluster.running().stream().filter(node -> ids.contains(node.id) && !unheard.contains(node.id))
                                .map(this::holder).toList());
    }

    private SimulatedComparison.Holder holder(NodeProcess node) {
        return new SimulatedComparison.Holder(node.id, node.auditSite(), task -> cluster.scheduler.after(0, () -> {
            if (node.isUp()) task.run();
        }));
    }

    private CompletableFuture<?> await(NodeProcess node, CompletableFuture<?> answer) {
        cluster.scheduler.runUntil(() -> answer.isDone() || !node.isUp(), PATIENCE);
        return answer.isDone() ? answer : CompletableFuture.failedFuture(new TimeoutException());
    }
}
