package org.payledger.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.payledger.runtime.Loop;

/**
 * Measures this node's {@link Hindrance}. A loop that is late because the node works is only busy, so that CPU time is taken off.
 * It runs on one loop, and any thread may ask.
 */
public final class HindranceMeter {
    /** Each wait is random, or it would fall into step with a throttle's period. */
    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(100);
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);
    /** Stalls count once all but one of so many windows have had them. One long pause falls into a single window. */
    private static final int WINDOWS = 4;
    /** A node that has handed over has less to do, and may look well for a while. */
    private static final int REMEMBERED_WINDOWS = 20;

    private final Loop loop;
    private final LongSupplier cpuNanos;
    private final LongSupplier writeNanos;
    private final ArrayDeque<Integer> stalledPercents = new ArrayDeque<>();
    private final ArrayDeque<Hindrance> recent = new ArrayDeque<>();
    private long windowStart;
    private long stalledNanos;
    private volatile Hindrance worst = Hindrance.NONE;

    /**
     * Make it on the loop.
     *
     * @param cpuNanos how long this process's own work has had the core of the thread that asks
     * @param writeNanos how long the quickest recent write of a log took
     */
    public HindranceMeter(Loop loop, LongSupplier cpuNanos, LongSupplier writeNanos) {
        this.loop = loop;
        this.cpuNanos = cpuNanos;
        this.writeNanos = writeNanos;
        windowStart = loop.nanoTime();
        sample();
    }

    Hindrance hindrance() {
        return worst;
    }

    private void sample() {
        long wait = loop.random().nextLong(LONGEST_WAIT_NANOS);
        long due = loop.nanoTime() + wait;
        long cpuBefore = cpuNanos.getAsLong();
        loop.schedule(wait, () -> {
            long now = loop.nanoTime();
            stalledNanos += Math.max(0, now - due - (cpuNanos.getAsLong() - cpuBefore));
            if (now - windowStart >= WINDOW_NANOS) endWindow(now);
            sample();
        });
    }

    private void endWindow(long now) {
        keep(stalledPercents, (int) (100 * stalledNanos / (now - windowStart)), WINDOWS);
        windowStart = now;
        stalledNanos = 0;
        int lasting = stalledPercents.size() < WINDOWS
                ? 0
                : stalledPercents.stream().sorted().skip(1).findFirst().orElseThrow();
        keep(recent, new Hindrance(lasting, (int) NANOSECONDS.toMillis(writeNanos.getAsLong())), REMEMBERED_WINDOWS);
        worst = recent.stream().reduce(Hindrance.NONE, Hindrance::orWorse);
    }

    private static <T> void keep(ArrayDeque<T> latest, T value, int most) {
        if (latest.size() == most) latest.removeFirst();
        latest.add(value);
    }
}
