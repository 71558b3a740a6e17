package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockAlarmsTest {
    @Test
    void aShardThatHasJustBeenGivenItsTimeRaisesNoAlarm() {
        assertThat(new ClockAlarms(() -> 0, () -> 3_000).problems()).isEmpty();
        assertThat(new ClockAlarms(() -> 0, () -> TimeUnit.DAYS.toMicros(8)).problems()).singleElement().asString()
                .contains("8 days behind");
    }
}
