package org.payledger.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.Stopwatch;

class TimekeeperTest {
    @Test
    void vouchesOnlyForShortSteps() {
        AtomicLong nanos = new AtomicLong(-5_000);
        Timekeeper keeper = new Timekeeper(nanos::get, new AtomicLong()::incrementAndGet);
        Stopwatch first = keeper.read();
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
        assertThat(keeper.read()).isEqualTo(new Stopwatch(first.run(), first.micros() + 2_000_000));
        nanos.addAndGet(TimeUnit.DAYS.toNanos(365));
        assertThat(keeper.read().run()).isNotEqualTo(first.run());
    }
}
