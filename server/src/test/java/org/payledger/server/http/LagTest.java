package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** Drives a loop whose turns take as long as each test says. */
class LagTest {
    private final ArrayDeque<Runnable> timer = new ArrayDeque<>();
    private long nanos = -5_000_000_000L;
    private final Lag lag = new Lag(timer::add, () -> nanos);

    @Test
    void longTurnsInARowShortenTheQueueUntilTheLoopKeepsUp() {
        assertThat(turns(4, 150, false)).isEqualTo(Lag.SHORTEST_QUEUE_NANOS);
        assertThat(turns(50, 40, true)).isEqualTo(Lag.SHORTEST_QUEUE_NANOS);
        assertThat(turns(150, 10, false)).isEqualTo(Admission.WINDOW_NANOS);
    }

    @Test
    void onePauseIsNoOverloadHoweverLong() {
        turns(10, 10, false);
        assertThat(turns(1, 5_000, false)).isEqualTo(Admission.WINDOW_NANOS);
        assertThat(turns(1, 100, false)).isEqualTo(Admission.WINDOW_NANOS);
    }

    @Test
    void aLoopWithTimeToSpareLengthensItsQueueThoughItRefusesMuch() {
        turns(4, 150, true);
        assertThat(turns(150, 12, true)).isEqualTo(Admission.WINDOW_NANOS);
    }

    @Test
    void anIdleLoopStopsItsTimer() {
        turns(4, 150, true);
        for (int i = 0; i < 200 && !timer.isEmpty(); i++) {
            nanos += Lag.TICK_NANOS;
            timer.remove().run();
        }
        assertThat(timer).isEmpty();
    }

    /** Gives the queue that the last request was allowed. */
    private long turns(int count, long millis, boolean refusing) {
        long queueNanos = lag.queueNanos(nanos);
        for (int i = 0; i < count; i++) {
            nanos += millis * 1_000_000;
            queueNanos = lag.queueNanos(nanos);
            if (refusing) lag.refused();
            timer.remove().run();
        }
        return queueNanos;
    }
}
