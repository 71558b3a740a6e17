package org.payledger.server.http;

import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.payledger.server.http.Admission.Waiter;

/**
 * The requests of one caller that wait for room. They start in the order in which they joined, so that connections take
 * turns, and are refused in the order in which they arrived.
 */
final class Line {
    private record Ticket(long number, long sinceNanos, Waiter waiter) implements Comparable<Ticket> {
        @Override
        public int hashCode() {
            return (int) number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Ticket ticket && number == ticket.number;
        }

        @Override
        public int compareTo(Ticket other) {
            return sinceNanos == other.sinceNanos
                    ? Long.compare(number, other.number)
                    : Long.compare(sinceNanos, other.sinceNanos);
        }
    }

    final Object caller;
    /** When it last was short, by the clock of its lane's work. */
    long shortNanos;
    private final SequencedSet<Ticket> byJoining = new LinkedHashSet<>();
    private final NavigableSet<Ticket> byArrival = new TreeSet<>();
    private long joined;

    Line(Object caller) {
        this.caller = caller;
    }

    void add(Waiter waiter, long sinceNanos) {
        Ticket ticket = new Ticket(joined++, sinceNanos, waiter);
        byJoining.add(ticket);
        byArrival.add(ticket);
    }

    int size() {
        return byJoining.size();
    }

    boolean isEmpty() {
        return byJoining.isEmpty();
    }

    long oldestNanos() {
        return byArrival.getFirst().sinceNanos;
    }

    Waiter first() {
        return byJoining.getFirst().waiter;
    }

    Waiter last() {
        return byJoining.getLast().waiter;
    }

    Waiter takeFirst() {
        return take(byJoining.getFirst());
    }

    Waiter takeLast() {
        return take(byJoining.getLast());
    }

    Waiter takeOldest() {
        return take(byArrival.getFirst());
    }

    private Waiter take(Ticket ticket) {
        byJoining.remove(ticket);
        byArrival.remove(ticket);
        return ticket.waiter;
    }
}
