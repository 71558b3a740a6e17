package org.payledger.ledger.model;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.Comparator;

/**
 * The whole state of a dispute at one moment. Its amounts replace those of earlier reports, where a fact's only grow.
 *
 * @param movements how often the processor had withdrawn or returned money for the dispute
 * @param second the processor's time, which is no finer
 */
public record DisputeReport(int movements, long second, Fact.Type type, long amount, long reinstated) {
    /** Movements are only ever added, so they order two reports whatever their times say. */
    public static final Comparator<DisputeReport> ORDER = Comparator.comparingInt(DisputeReport::movements)
            .thenComparingLong(DisputeReport::second).thenComparing(DisputeReport::type)
            .thenComparingLong(DisputeReport::amount).thenComparingLong(DisputeReport::reinstated);

    public static DisputeReport of(Fact fact, long reinstated, int movements, long micros) {
        return new DisputeReport(movements, MICROSECONDS.toSeconds(micros), fact.type(), fact.amount(), reinstated);
    }

    /** What the dispute takes from its payment. */
    public long net() {
        return type == Fact.Type.DISPUTE_WON ? 0 : Math.max(0, amount - reinstated);
    }

    /** Whether it has closed with no decision, and with nothing withdrawn. */
    public boolean isDismissal() {
        return type == Fact.Type.DISPUTE_LOST && movements == 0 && net() == 0;
    }

    public boolean isAfter(long micros) {
        return second > MICROSECONDS.toSeconds(micros);
    }

    public boolean isBefore(long micros) {
        return second < MICROSECONDS.toSeconds(micros);
    }
}
