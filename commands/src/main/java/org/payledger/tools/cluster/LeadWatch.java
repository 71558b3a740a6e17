package org.payledger.tools.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Follows the lead to the first region. A machine that keeps stalling is never handed a shard, so the wait has an end. */
final class LeadWatch {
    /** A node that has been out of touch must stay in touch for a minute, and then keep pace for a while. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private int fewestWaiting = Integer.MAX_VALUE;
    private long progressNanos;

    /** Whether some shard has yet to reach its leader, and one has done so lately. */
    boolean isMoving(JsonNode status, long nowNanos) {
        int waiting = awaitedLeaders(status).size();
        if (waiting < fewestWaiting) {
            fewestWaiting = waiting;
            progressNanos = nowNanos;
        }
        return waiting > 0 && nowNanos - progressNanos < PATIENCE.toNanos();
    }

    /** What to tell an operator for whom the wait has ended. */
    static Optional<String> problem(JsonNode status) {
        List<Integer> nodes = awaitedLeaders(status).stream().distinct().sorted().toList();
        return nodes.isEmpty()
                ? Optional.empty()
                : Optional.of("The nodes " + nodes + " have not taken the lead. Their machines may be stalling or slow."
                        + " Mend or replace them, and the lead then moves by itself.");
    }

    /** One for each shard. A node that is down is not waited for, and a shard that has no leader is changing hands. */
    private static List<Integer> awaitedLeaders(JsonNode status) {
        var down = ClusterCommand.nodesThatAre("down", status);
        return status.path("shards").valueStream().filter(shard -> !firstOf(shard).equals(shard.path("leader")))
                .map(LeadWatch::firstOf).filter(node -> !down.contains(node)).map(JsonNode::asInt).toList();
    }

    private static JsonNode firstOf(JsonNode shard) {
        return shard.path("goal").path(0);
    }
}
