package org.payledger.server.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's leave to stop. The node counts as down until it has restarted, or the leave has lapsed.
 *
 * @param process the one that may stop. Null if the node was silent, so that its return does not show that it has restarted
 */
record StopReservation(int node, @Nullable Long process, long untilMicros) {
    static final Duration LIFE = Duration.ofMinutes(10);

    static StopReservation of(int node, List<NodeReport> reports, long nowMicros) {
        return new StopReservation(node, processOf(node, reports).orElse(null),
                nowMicros + TimeUnit.MICROSECONDS.convert(LIFE));
    }

    /** @param hasPassed judges a time in microseconds */
    boolean holds(List<NodeReport> reports, LongPredicate hasPassed) {
        boolean hasRestarted = process != null && !processOf(node, reports).orElse(process).equals(process);
        return !hasRestarted && !hasPassed.test(untilMicros);
    }

    private static Optional<Long> processOf(int node, List<NodeReport> reports) {
        return reports.stream().filter(report -> report.node() == node).findAny().map(NodeReport::process);
    }
}
