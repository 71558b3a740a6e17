package org.payledger.server.node;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * How long a busy node lets work gather into batches. Waiting costs latency and saves processor time. That pays once the
 * machine has little to spare, since every pause then leaves a backlog that is slow to clear. Any thread may read it.
 */
final class GatherTime implements Supplier<Duration> {
    static final Duration PERIOD = Duration.ofMillis(250);
    /** Shares of the machine's processor time, between which the wait grows from its shortest to its longest. */
    private static final double EASY_LOAD = 0.5;
    private static final double HEAVY_LOAD = 0.7;

    private final Duration shortest;
    private final Duration longest;
    private volatile Duration current;

    GatherTime(Duration shortest, Duration longest) {
        this.shortest = shortest;
        this.longest = longest;
        current = shortest;
    }

    /** Takes the share of processor time that was used in the last period; negative if that is unknown. */
    void follow(double load) {
        double strain = Math.clamp((load - EASY_LOAD) / (HEAVY_LOAD - EASY_LOAD), 0, 1);
        current = shortest.plusNanos(Math.round(strain * longest.minus(shortest).toNanos()));
    }

    @Override
    public Duration get() {
        return current;
    }

    /** A payment crosses the network a dozen times, so each crossing gets less. */
    Duration betweenPeers() {
        return Duration.ofNanos(current.toNanos() / 4);
    }
}
