package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** Drives a queue that is served at a fixed rate, a simulated millisecond at a time. */
class AdmissionTest {
    private static final int SIZE = 500;
    private static final int CAPACITY = 20;

    private record Phase(int served, int refused, long lastWaitMillis) {}

    private final Admission admission = new Admission();
    private final ArrayDeque<Long> queue = new ArrayDeque<>();
    private long queueNanos = Admission.WINDOW_NANOS;
    private long millis = -5_000;

    @Test
    void staysBusyWithBoundedWaitsAtThreeTimesCapacityAndRecovers() {
        run(3_000, 3 * CAPACITY, CAPACITY);
        Phase overloaded = run(5_000, 3 * CAPACITY, CAPACITY);
        assertThat(overloaded.served()).isEqualTo(5_000 * CAPACITY);
        assertThat(overloaded.lastWaitMillis()).isLessThanOrEqualTo(500);
        assertThat(run(1_200, CAPACITY / 2, CAPACITY).lastWaitMillis()).isZero();
        assertThat(run(1_000, CAPACITY / 2, CAPACITY).refused()).isZero();
    }

    @Test
    void refusesNothingOfABurstFromIdle() {
        assertThat(run(1, 10_000, CAPACITY).refused()).isZero();
    }

    @Test
    void refusesNothingDuringAFailover() {
        run(1_000, CAPACITY / 4, CAPACITY);
        assertThat(run(500, CAPACITY / 4, 0).refused() + run(1_000, CAPACITY / 4, CAPACITY).refused()).isZero();
    }

    @Test
    void opensUpAgainAfterALongOutage() {
        assertThat(run(3_000, CAPACITY / 2, 0).refused()).isPositive();
        run(1_000, CAPACITY / 2, CAPACITY);
        assertThat(run(1_000, CAPACITY / 2, CAPACITY).refused()).isZero();
    }

    @Test
    void aShortQueueBoundsWaitsAndLeavesRoomForRepeatedKeys() {
        run(Math.toIntExact(Admission.WARM_BYTES / SIZE / CAPACITY), CAPACITY, CAPACITY);
        queueNanos = Lag.SHORTEST_QUEUE_NANOS;
        Phase overloaded = run(5_000, 3 * CAPACITY, CAPACITY);
        assertThat(overloaded.served()).isEqualTo(5_000 * CAPACITY);
        assertThat(overloaded.lastWaitMillis()).isLessThanOrEqualTo(50);
        assertThat(run(1, 3 * CAPACITY, 0).refused()).isPositive();
        assertThat(admission.admit(SIZE, false, queueNanos, millis * 1_000_000)).isFalse();
        assertThat(admission.admit(SIZE, true, queueNanos, millis * 1_000_000)).isTrue();
    }

    @Test
    void refusesNothingWhileTheFirstRequestsLoadTheCode() {
        assertThat(run(1_500, CAPACITY / 4, 1).refused() + run(1_000, CAPACITY / 4, CAPACITY).refused()).isZero();
    }

    @Test
    void aColdLoopKeepsTheLongQueueThoughItLags() {
        queueNanos = Lag.SHORTEST_QUEUE_NANOS;
        assertThat(run(400, 2 * CAPACITY, CAPACITY).refused()).isZero();
    }

    private Phase run(int duration, int offered, int capacity) {
        int served = 0;
        int refused = 0;
        long wait = 0;
        for (long end = millis + duration; millis < end; millis++) {
            for (int i = 0; i < offered; i++) {
                if (admission.admit(SIZE, false, queueNanos, millis * 1_000_000)) queue.add(millis);
                else
                    refused++;
            }
            for (int i = 0; i < capacity && !queue.isEmpty(); i++, served++) {
                wait = millis - queue.remove();
                admission.finished(SIZE, millis * 1_000_000);
            }
        }
        return new Phase(served, refused, wait);
    }
}
