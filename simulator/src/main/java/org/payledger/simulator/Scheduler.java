package org.payledger.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;

/** Simulated time, and the events that are to come. */
public final class Scheduler {
    private static final class Event implements Comparable<Event>, Loop.Timer {
        final long serial;
        /** The machine by whose monotonic clock it falls due, or null for the true time. */
        final @Nullable Machine timedBy;
        long nanos;
        @Nullable
        Runnable task;

        Event(long nanos, long serial, @Nullable Machine timedBy, Runnable task) {
            this.nanos = nanos;
            this.serial = serial;
            this.timedBy = timedBy;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(serial, other.serial);
        }

        @Override
        public void cancel() {
            task = null;
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Runnable> checks = new ArrayList<>();
    private final SplittableRandom random;
    private long nowNanos;
    private long serial;
    private long trace;
    /** The loop whose turn it is. */
    @Nullable
    Loop current;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom random() {
        return random;
    }

    /** The time since the simulation began. */
    public long nowNanos() {
        return nowNanos;
    }

    /** A hash of when each event ran and of all that was {@linkplain #record recorded}. Two runs of a seed agree on it. */
    public long trace() {
        return trace;
    }

    public void record(long value) {
        trace = Long.rotateLeft(trace * 0x9E37_79B9_7F4A_7C15L, 23) ^ value;
    }

    public Loop.Timer after(long delayNanos, Runnable task) {
        return after(delayNanos, null, task);
    }

    Loop.Timer after(long delayNanos, @Nullable Machine timedBy, Runnable task) {
        var event = new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 4), serial++, timedBy, task);
        events.add(event);
        return event;
    }

    /** Brings a machine's timers forward by what its monotonic clock has gained. */
    void hasten(Machine machine, long gainNanos) {
        List<Event> timers = events.stream().filter(event -> machine.equals(event.timedBy)).toList();
        events.removeIf(event -> machine.equals(event.timedBy));
        timers.forEach(timer -> timer.nanos = Math.max(nowNanos, timer.nanos - gainNanos));
        events.addAll(timers);
    }

    public Loop.Timer after(Duration delay, Runnable task) {
        return after(delay.toNanos(), task);
    }

    /** Adds an invariant, which throws if it is broken. */
    public void checkAfterEachEvent(Runnable check) {
        checks.add(check);
    }

    public void runFor(Duration time) {
        runUntil(() -> false, time);
    }

    /** Returns false if the time ran out first. */
    public boolean runUntil(BooleanSupplier done, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (!done.getAsBoolean()) {
            if (events.isEmpty() || events.element().nanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event event = events.remove();
            Runnable task = event.task;
            if (task == null) continue;
            nowNanos = event.nanos;
            record(nowNanos);
            task.run();
            checks.forEach(Runnable::run);
        }
        return true;
    }

    /** A delay that is usually within twice the typical one, and one time in a hundred up to twenty times as long. */
    static long around(long typicalNanos, RandomGenerator random) {
        return 1 + (long) (typicalNanos * random.nextDouble() * (random.nextInt(100) == 0 ? 20 : 2));
    }
}
