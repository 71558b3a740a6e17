package org.payledger.ledger.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, in microseconds. */
final class Scheduler {
    private record Event(long time, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events = new PriorityQueue<>(
            Comparator.comparingLong(Event::time).thenComparingLong(Event::sequence));
    private long now;
    private long sequence;

    long now() {
        return now;
    }

    void after(long delay, Runnable action) {
        events.add(new Event(now + delay, sequence++, action));
    }

    /** Runs events until a condition holds or the time is up, and returns whether it holds. */
    boolean runUntil(BooleanSupplier condition, long duration) {
        long end = now + duration;
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.time > end) {
                now = end;
                return false;
            }
            events.remove();
            now = next.time;
            next.action.run();
        }
        return true;
    }
}
