package org.payledger.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls that might reach their deadlines. One timer serves them all, set for the earliest. A call that a stream
 * answers promptly, as nearly all are, never comes here.
 */
final class Deadlines {
    /** How long a stream may have a call before it comes here. */
    static final long UNWATCHED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Keeps a run of deadlines from causing a sweep each. */
    private static final long SHORTEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Alarm(long nanos, Future<?> timer) {}

    private final Transport transport;
    private final Set<Call<?>> calls = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Alarm alarm;

    Deadlines(Transport transport) {
        this.transport = transport;
    }

    void add(Call<?> call) {
        calls.add(call);
        if (isTooLate(alarm, call.deadlineNanos)) wakeBy(call.deadlineNanos);
    }

    void remove(Call<?> call) {
        calls.remove(call);
    }

    private static boolean isTooLate(@Nullable Alarm alarm, long nanos) {
        return alarm == null || alarm.nanos() - nanos > SHORTEST_WAIT_NANOS;
    }

    private synchronized void wakeBy(long nanos) {
        Alarm old = alarm;
        if (!isTooLate(old, nanos)) return;
        if (old != null) old.timer().cancel(false);
        Duration wait = Duration.ofNanos(Math.max(SHORTEST_WAIT_NANOS, nanos - transport.surroundings().nanoTime()));
        alarm = new Alarm(nanos, transport.after(wait, this::sweep));
    }

    private void sweep() {
        synchronized (this) {
            alarm = null;
        }
        long nowNanos = transport.surroundings().nanoTime();
        long shortest = Long.MAX_VALUE;
        List<Call<?>> due = new ArrayList<>();
        for (Call<?> call : calls) {
            long left = call.deadlineNanos - nowNanos;
            if (left > 0) shortest = Math.min(shortest, left);
            else
                due.add(call);
        }
        due.sort(Comparator.comparingLong(call -> call.deadlineNanos - nowNanos));
        due.forEach(call -> transport.execute(call::expire));
        if (shortest < Long.MAX_VALUE) wakeBy(nowNanos + shortest);
    }
}
