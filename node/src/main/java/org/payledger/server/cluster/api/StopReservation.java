package org.payledger.server.cluster.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.NodeReport;

/**
 * A node's leave to stop. The node counts as down until it has restarted, or the leave has lapsed.
 *
 * @param process the one that may stop. Null if the node was silent, and then only a younger process than the leave shows a restart
 */
record StopReservation(int node, @Nullable Long process, long untilMicros) {
    static final Duration LIFE = Duration.ofMinutes(10);

    static StopReservation of(int node, List<NodeReport> reports, long nowMicros) {
        return new StopReservation(node, processOf(node, reports).map(NodeReport.Life::id).orElse(null),
                nowMicros + TimeUnit.MICROSECONDS.convert(LIFE));
    }

    /** @param hasPassed judges a time in microseconds */
    boolean holds(List<NodeReport> reports, LongPredicate hasPassed) {
        long givenMicros = untilMicros - TimeUnit.MICROSECONDS.convert(LIFE);
        boolean hasRestarted = processOf(node, reports).filter(present -> process == null
                ? hasPassed.test(givenMicros + TimeUnit.MILLISECONDS.toMicros(present.ageMillis()))
                : present.id() != process).isPresent();
        return !hasRestarted && !hasPassed.test(untilMicros);
    }

    private static Optional<NodeReport.Life> processOf(int node, List<NodeReport> reports) {
        return reports.stream().filter(report -> report.node() == node).findAny().map(NodeReport::process);
    }
}
