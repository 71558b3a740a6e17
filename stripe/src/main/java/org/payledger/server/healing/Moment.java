package org.payledger.server.healing;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** A time to measure waits from. A clock that goes back does not make them longer. */
record Moment(InstantSource clock, Instant date, long nanos) {
    static Moment now(InstantSource clock) {
        return new Moment(clock, clock.instant(), System.nanoTime());
    }

    Duration age() {
        Duration steady = Duration.ofNanos(System.nanoTime() - nanos);
        Duration dated = Duration.between(date, clock.instant());
        return dated.compareTo(steady) > 0 ? dated : steady;
    }

    boolean isOlderThan(Duration time) {
        return age().compareTo(time) >= 0;
    }
}
