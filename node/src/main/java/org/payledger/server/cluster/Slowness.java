package org.payledger.server.cluster;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * How long this machine takes over a fixed piece of work, and which replica of a shard should therefore lead it. The
 * figure does not depend on what the node does, so a change of leader cannot cause the next. One thread calls
 * {@link #measure}, and any may ask.
 */
final class Slowness {
    static final long UNKNOWN = 0;
    /** The median of so many leaves out the times when the work was interrupted. */
    private static final int SAMPLES = 151;
    /** A leader stays unless the move would lighten the heavier burden by this factor. */
    private static final double WORTHWHILE = 1.25;

    private final LongSupplier probeNanos;
    private final long[] samples = new long[SAMPLES];
    private int next;
    private volatile long nanos = UNKNOWN;

    Slowness(LongSupplier probeNanos) {
        this.probeNanos = probeNanos;
    }

    /** Call it several times a second. */
    void measure() {
        samples[next++] = probeNanos.getAsLong();
        if (next < SAMPLES) return;
        next = 0;
        Arrays.sort(samples);
        nanos = samples[SAMPLES / 2];
    }

    long nanos() {
        return nanos;
    }

    /**
     * The node that should lead a shard in place of the map's choice. A node's <b>burden</b> is its slowness times the
     * shards that it leads. Each move lowers the heavier of two burdens, so moves come to an end.
     *
     * @param slowness of each replica's node; {@link #UNKNOWN} for one that is not fit to lead
     */
    static Optional<Integer> betterLeader(ClusterMap map, int shard, IntToLongFunction slowness) {
        List<Integer> goal = map.placements().get(shard).goal();
        IntToLongFunction led = node -> IntStream.range(0, map.placements().size())
                .filter(each -> map.preferredLeaderOf(each) == node).count();
        IntToLongFunction burdenWithShard = node -> slowness.applyAsLong(node)
                * (led.applyAsLong(node) + (node == goal.getFirst() ? 0 : 1));
        return goal.stream().skip(1).filter(node -> slowness.applyAsLong(node) != UNKNOWN)
                .min(Comparator.comparingLong(burdenWithShard::applyAsLong))
                .filter(node -> WORTHWHILE * burdenWithShard.applyAsLong(node) < burdenWithShard
                        .applyAsLong(goal.getFirst()));
    }
}
