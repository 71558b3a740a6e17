package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.payledger.simulator.Machine;

/** Watches for a stop of a shard that the clocks cannot have measured, since one of them read less after it than one did before. */
final class ShardStops {
    private static final long SHORTEST_NANOS = Duration.ofSeconds(1).toNanos();

    private record Led(long nanos, long latestClockMicros) {}

    private final Cluster cluster;
    private final Map<Integer, Led> led = new HashMap<>();
    private boolean clocksWentBack;

    ShardStops(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Call it for each status of a leader. */
    void leads(int node, int shard, boolean isNew) {
        long now = cluster.scheduler.nowNanos();
        LongSummaryStatistics clocks = cluster.ids().stream().map(cluster::machine).mapToLong(Machine::wallMicros)
                .summaryStatistics();
        Led last = led.put(shard, new Led(now, clocks.getMax()));
        if (last == null || !isNew || clocks.getMin() >= last.latestClockMicros) return;
        clocksWentBack |= now - last.nanos > SHORTEST_NANOS || cluster.machine(node).starts().getLast() >= last.nanos;
    }

    /** A jump ahead by days looks like a stop too. */
    boolean mayHaveHiddenAHoldsAge() {
        return cluster.ids().stream().flatMap(id -> cluster.machine(id).shifts().stream())
                .anyMatch(shift -> shift.by().toDays() != 0 || (clocksWentBack && shift.by().isNegative()));
    }
}
