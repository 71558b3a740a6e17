package org.payledger.ledger.protocol;

import org.payledger.codec.Exact;

/**
 * One side's count of the rights that have passed between a part and its home. Both only grow.
 *
 * @param era rises when a former home becomes a part, so that counters from its earlier life as one are ignored
 */
public record Counters(int era, Exact given, Exact received) {
    public static final Counters ZERO = new Counters(0, Exact.ZERO, Exact.ZERO);

    public Counters give(Exact amount) {
        return new Counters(era, given.add(amount), received);
    }

    public Counters receive(Exact amount) {
        return new Counters(era, given, received.add(amount));
    }

    /** What the other side has given and this side has not yet received. */
    public Exact dueFrom(Counters other) {
        return era == other.era ? other.given.subtract(received).max(Exact.ZERO) : Exact.ZERO;
    }

    /** Whether neither side has received more than the other has given, as may seem so if they were read apart. */
    public boolean agreeWith(Counters other) {
        return era == other.era && received.compareTo(other.given) <= 0 && other.received.compareTo(given) <= 0;
    }

    /** The same counters as the other side holds them when nothing is on its way. */
    public Counters mirrored() {
        return new Counters(era, /* given= */ received, /* received= */ given);
    }
}
