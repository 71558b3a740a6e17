package org.payledger.client;

import java.time.Duration;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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

    record Place(long deadlineNanos, long number) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return Long.signum(
                    deadlineNanos == other.deadlineNanos ? number - other.number : deadlineNanos - other.deadlineNanos);
        }
    }

    private record Alarm(long nanos, Future<?> timer) {}

    private final Transport transport;
    /** In order, so that a sweep costs no more for the calls that are not yet due. */
    private final ConcurrentNavigableMap<Place, Call<?>> calls = new ConcurrentSkipListMap<>();
    private final AtomicLong added = new AtomicLong();
    private volatile @Nullable Alarm alarm;

    Deadlines(Transport transport) {
        this.transport = transport;
    }

    Place add(Call<?> call) {
        var place = new Place(call.deadlineNanos, added.incrementAndGet());
        calls.put(place, call);
        if (isTooLate(alarm, call.deadlineNanos)) wakeBy(call.deadlineNanos);
        return place;
    }

    void remove(Place place) {
        calls.remove(place);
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
        for (var first = calls.firstEntry(); first != null; first = calls.firstEntry()) {
            if (first.getKey().deadlineNanos() - nowNanos > 0) {
                wakeBy(first.getKey().deadlineNanos());
                return;
            }
            calls.remove(first.getKey());
            first.getValue().expire();
        }
    }
}
