package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.host.ShardHost;

/**
 * A leader that no other origin confirms refuses requests until it has checked its rows. That takes hours on a large shard and
 * no time here, so no caller would notice it. Instead, the check may not even begin while the shard has the replicas to do without.
 */
final class Confirmations {
    /** Under any other fault, a replica that runs may be unable to give its word. */
    private static final Set<Fault> HARMLESS = EnumSet.of(Fault.KILL, Fault.QUICK_RESTART, Fault.GENTLE_STOP,
            Fault.POWER_LOSS, Fault.CRASH_IN_A_WRITE, Fault.KILL_BEFORE_A_SYNC, Fault.ADD_NODE, Fault.DRAIN_NODE,
            Fault.ADD_SHARDS, Fault.BACKUP, Fault.AUDIT);
    /** A replica that has only just come to count may have been asked before that. */
    private static final Duration STEADY = Duration.ofSeconds(5);

    private record Source(ShardHost host, int origin) {}

    private final Cluster cluster;
    private final Map<Source, Long> steadySince = new HashMap<>();
    private final Set<ShardHost> checking = new HashSet<>();
    /** How often a leader has begun to refuse requests for its check, with or without cause. */
    int checks;
    /** Whether a test has promised to cause no faults but those that are harmless. Drawn plans say so themselves. */
    boolean isEnforced;

    Confirmations(Cluster cluster) {
        this.cluster = cluster;
        isEnforced = cluster.plan.rounds() > 0 && HARMLESS.containsAll(cluster.plan.faults());
    }

    /** Call it after each turn of the replica's node. */
    void look(int node, ShardHost host, String problem) {
        if (!isEnforced) return;
        ReplicaStatus status = host.replica().status();
        if (status.caughtUp()) steadySince.putIfAbsent(sourceOf(host), cluster.scheduler.nowNanos());
        else
            steadySince.keySet().removeIf(source -> source.host.equals(host));
        if (!problem.contains("until it has checked its rows")) checking.remove(host);
        else if (checking.add(host)) {
            checks++;
            List<Integer> origins = steadyOrigins(host.number(), status.members());
            cluster.diary.require(origins.size() <= cluster.plan.replicas() / 2,
                    "No shard waits for a check that it can do without",
                    () -> "node " + node + " shard " + host.number() + " " + status + " has the origins " + origins);
        }
    }

    private List<Integer> steadyOrigins(int shard, List<Integer> voters) {
        long now = cluster.scheduler.nowNanos();
        return cluster.running().stream().filter(node -> voters.contains(node.id) && !node.process.isPaused())
                .flatMap(node -> node.hosts().stream()).filter(host -> host.number() == shard)
                .map(Confirmations::sourceOf)
                .filter(source -> now - steadySince.getOrDefault(source, now) >= STEADY.toNanos())
                .map(Source::origin).distinct().toList();
    }

    private static Source sourceOf(ShardHost host) {
        return new Source(host, host.replica().origin().node());
    }
}
