package org.payledger.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.shard.Stopwatch;

class TimekeeperTest {
    @Test
    void vouchesOnlyForShortSteps() {
        Timekeeper keeper = new Timekeeper(new AtomicLong(7)::getAndIncrement);
        keeper.read(-5);
        assertThat(keeper.read(2_000_000 - 5)).isEqualTo(new Stopwatch(7, 2_000_000));
        assertThat(keeper.read(TimeUnit.DAYS.toMicros(365)).run()).isNotEqualTo(7);
    }

    @Test
    void aNewLeaderCarriesOnFromTheLastEntryThatItApplied() {
        Timekeeper keeper = new Timekeeper(() -> 7);
        keeper.follow(new Stopwatch(3, 900), 5_000);
        assertThat(keeper.read(6_000)).isEqualTo(new Stopwatch(3, 1_900));
    }
}
