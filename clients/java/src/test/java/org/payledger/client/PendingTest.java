package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The bound against a ledger that ends ten calls a millisecond. */
class PendingTest {
    private static final int MOST = 100_000;
    private static final int PEAK = 10;

    private long millis;
    private final Pending pending = new Pending("writes", MOST, () -> TimeUnit.MILLISECONDS.toNanos(millis));
    private int count;

    /** Returns how many were refused. */
    private int run(int duration, int callsInMillisecond) {
        int refused = 0;
        for (long end = millis + duration; millis < end; millis++) {
            for (int i = 0; i < PEAK && count > 0; i++, count--)
                pending.end.run();
            for (int i = 0; i < callsInMillisecond; i++) {
                if (pending.admit()) count++;
                else
                    refused++;
            }
        }
        return refused;
    }

    @Test
    void aCallerThatStaysWithinTheMostIsNeverRefusedHoweverLongItsCallsWait() {
        assertThat(run(1, MOST) + run(20_000, PEAK)).isZero();
    }

    @Test
    void aCallerThatNeverWaitsHasASecondOfCallsPendingUntilItStops() {
        run(15_000, 5 * PEAK);
        assertThat(run(1000, 5 * PEAK)).isBetween(3900 * PEAK, 4100 * PEAK);
        assertThat(count).isBetween(950 * PEAK, 1050 * PEAK);

        run(2000, 0);
        assertThat(run(1, MOST)).isZero();
    }
}
