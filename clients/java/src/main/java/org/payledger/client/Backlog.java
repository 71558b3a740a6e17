package org.payledger.client;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for room on a stream, oldest first. A retry keeps its call's age, so it goes before all that came later.
 * They belong to no stream yet, so whichever node is back first or works fastest takes them.
 */
final class Backlog {
    private record Waiting(long madeNanos, Errand errand) implements Comparable<Waiting> {
        @Override
        public int compareTo(Waiting other) {
            return Long.signum(madeNanos - other.madeNanos);
        }
    }

    private final Queue<Waiting> waiting = new PriorityQueue<>();
    private volatile int size;

    int size() {
        return size;
    }

    /** How long ago its oldest call was made, or 0. */
    synchronized long ageNanos(long nowNanos) {
        Waiting oldest = waiting.peek();
        return oldest == null ? 0 : nowNanos - oldest.madeNanos;
    }

    /** Returns whether it is the only one. */
    boolean add(Errand errand) {
        errand.call.watchDeadline();
        synchronized (this) {
            waiting.add(new Waiting(errand.call.madeNanos(), errand));
            size = waiting.size();
            return size == 1;
        }
    }

    /**
     * Sends calls from the oldest, until one finds no way. Those that have ended are dropped.
     *
     * @param way gives what sends a call, or null if it must wait
     */
    void send(Function<Errand, @Nullable Runnable> way) {
        for (Runnable sending; size > 0 && (sending = take(way)) != null;)
            sending.run();
    }

    private synchronized @Nullable Runnable take(Function<Errand, @Nullable Runnable> way) {
        Runnable sending = null;
        for (Waiting oldest; sending == null && (oldest = waiting.peek()) != null; waiting.remove()) {
            if (oldest.errand.call.hasEnded()) continue;
            sending = way.apply(oldest.errand);
            if (sending == null) break;
        }
        size = waiting.size();
        return sending;
    }
}
