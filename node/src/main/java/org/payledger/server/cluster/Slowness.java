package org.payledger.server.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How long this machine takes over a fixed piece of work, and which replicas of a shard should therefore have its heavy roles. The
 * figure does not depend on what the node does, so a change of leader cannot cause the next. One thread calls
 * {@link #measure}, and any may ask.
 */
final class Slowness {
    static final long UNKNOWN = 0;
    /** The median of so many leaves out the times when the work was interrupted. */
    private static final int SAMPLES = 151;
    /** A role stays unless the move would lighten the heavier burden by this factor. */
    private static final double WORTHWHILE = 1.25;

    /** A core that it shares with another thread makes a machine at most twice as slow, so no change of role comes to this. */
    private static final double FAR_SLOWER = 2.5;
    /** An interruption spoils single samples, so a machine is only as slow as the quickest of so many in a row. */
    private static final int SURELY = 12;
    /** Far fewer, so that a machine which slows together with another has said so before that one is sure. */
    private static final int PERHAPS = 3;
    /** A machine that comes and goes does not get the lead back each time. */
    private static final int REMEMBERED = 100;

    /**
     * The worst of the last ten seconds, for a machine that slows too much to wait for the median.
     *
     * @param perhapsNanos is remembered for longer, so that machines which recover together never look apart
     */
    record Lately(long surelyNanos, long perhapsNanos) {
        boolean isFarSlowerThan(Lately other) {
            return other.perhapsNanos > 0 && surelyNanos >= FAR_SLOWER * other.perhapsNanos;
        }
    }

    private final LongSupplier probeNanos;
    private final long[] samples = new long[SAMPLES];
    private int next;
    private volatile @Nullable Lately lately;
    private volatile long nanos = UNKNOWN;

    Slowness(LongSupplier probeNanos) {
        this.probeNanos = probeNanos;
    }

    /** Call it ten times a second. */
    void measure() {
        samples[next] = probeNanos.getAsLong();
        next = (next + 1) % SAMPLES;
        if (next == 0) nanos = Arrays.stream(samples).sorted().toArray()[SAMPLES / 2];
        if (next == 0 || lately != null)
            lately = new Lately(worst(SURELY, REMEMBERED), worst(PERHAPS, SAMPLES - 2 * SURELY));
    }

    /** Null for the first 15 s, in which the work may not have been compiled. */
    @Nullable
    Lately lately() {
        return lately;
    }

    /** The highest figure that so many samples in a row have reached, among the runs that ended within the latest few. */
    private long worst(int inARow, int latest) {
        long worst = 0;
        for (int end = 1; end <= latest; end++) {
            long quickest = Long.MAX_VALUE;
            for (int age = end; age < end + inARow; age++)
                quickest = Math.min(quickest, samples[Math.floorMod(next - age, SAMPLES)]);
            worst = Math.max(worst, quickest);
        }
        return worst;
    }

    long nanos() {
        return nanos;
    }

    /**
     * The goal in a better order, which has the leader first and then the follower that is the shard's gateway node. A leader that
     * gives way goes last, since that is the lightest role.
     *
     * @param able whether a follower is fit for a heavier role
     */
    static Optional<List<Integer>> betterOrder(ClusterMap map, int shard, IntToLongFunction slowness,
            IntPredicate able) {
        List<Integer> order = new ArrayList<>(map.placements().get(shard).goal());
        List<Integer> candidates = order.stream().skip(1)
                .filter(node -> slowness.applyAsLong(node) != UNKNOWN && able.test(node)).toList();
        Optional<Integer> heir = betterLeader(map, shard, slowness, candidates);
        Optional<Integer> moved = heir.or(() -> betterGateway(map, shard, slowness, candidates));
        if (moved.isEmpty()) return Optional.empty();
        int place = heir.isPresent() ? 0 : 1;
        order.removeIf(moved.get()::equals);
        order.add(order.set(place, moved.get()));
        return Optional.of(order);
    }

    /** Only a follower with no other work may take the role, so that a move cannot cause one in another shard. */
    private static Optional<Integer> betterGateway(ClusterMap map, int shard, IntToLongFunction slowness,
            List<Integer> candidates) {
        List<Integer> goal = map.placements().get(shard).goal();
        List<List<Integer>> gateways = map.gateways();
        if (goal.size() < 2 || gateways.isEmpty() || !gateways.get(shard).equals(List.of(goal.get(1))))
            return Optional.empty();
        return candidates.stream().filter(node -> map.shardsOn(node).size() == 1)
                .min(Comparator.comparingLong(slowness::applyAsLong))
                .filter(node -> WORTHWHILE * slowness.applyAsLong(node) < slowness.applyAsLong(goal.get(1)));
    }

    /**
     * The node that should lead a shard in place of the map's choice. A node's <b>burden</b> is its slowness times the
     * shards that it leads. Each move lowers the heavier of two burdens, so moves come to an end.
     */
    private static Optional<Integer> betterLeader(ClusterMap map, int shard, IntToLongFunction slowness,
            List<Integer> candidates) {
        List<Integer> goal = map.placements().get(shard).goal();
        IntToLongFunction led = node -> IntStream.range(0, map.placements().size())
                .filter(each -> map.preferredLeaderOf(each) == node).count();
        IntToLongFunction burdenWithShard = node -> slowness.applyAsLong(node)
                * (led.applyAsLong(node) + (node == goal.getFirst() ? 0 : 1));
        return candidates.stream().min(Comparator.comparingLong(burdenWithShard::applyAsLong))
                .filter(node -> WORTHWHILE * burdenWithShard.applyAsLong(node) < burdenWithShard
                        .applyAsLong(goal.getFirst()));
    }
}
