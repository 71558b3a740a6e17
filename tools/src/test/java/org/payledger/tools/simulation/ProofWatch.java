package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.server.host.ShardHost;

/** Times how long each of a node's stores goes without a proof. Its check begins with the next entry, and needs a replica that has caught up. */
final class ProofWatch {
    private static final long LONGEST_CHECK_NANOS = Duration.ofSeconds(20).toNanos();
    /** A process whose turns are further apart was paused. */
    private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(1).toNanos();

    private record Wait(long firstIndex, long lookedNanos, long nanos) {}

    private final Map<ShardHost, Wait> waits = new HashMap<>();

    /** Call it after each turn. */
    boolean isOverdue(ShardHost host, long nowNanos) {
        ReplicaStatus status = host.replica().status();
        if (host.isProved() || !status.caughtUp()) {
            waits.remove(host);
            return false;
        }
        Wait wait = waits.getOrDefault(host, new Wait(status.appliedIndex(), nowNanos, 0));
        long nanos = status.appliedIndex() == wait.firstIndex
                ? 0
                : wait.nanos + Math.min(nowNanos - wait.lookedNanos, LONGEST_TURN_NANOS);
        waits.put(host, new Wait(wait.firstIndex, nowNanos, nanos));
        return nanos > LONGEST_CHECK_NANOS;
    }
}
