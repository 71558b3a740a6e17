package org.payledger.server.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

final class TimeDaemonTest {
    @Test
    void theKernelsAnswerCountsOnlyOnceADaemonHasBoundedItsError() {
        var timex = MemorySegment
                .ofArray(new long[]{0, 0, 0, 16_000_000, 16_000_000, 64, 2, 1, 32_768_000, 1_799_507_393, 952_411});
        assertThat(TimeDaemon.parse(timex)).isEmpty();
        timex.setAtIndex(JAVA_LONG, 3, 1500);
        assertThat(TimeDaemon.parse(timex)).as("while it is marked as unsynchronised").isEmpty();
        timex.setAtIndex(JAVA_LONG, 5, 1);
        timex.setAtIndex(JAVA_LONG, 4, 16);
        assertThat(TimeDaemon.parse(timex)).as("with ntpd's first estimate").isEmpty();
        timex.setAtIndex(JAVA_LONG, 4, 200);
        assertThat(TimeDaemon.parse(timex)).contains(new TimeDaemon.Reading(1_799_507_393_952_411L, 1500));
        timex.setAtIndex(JAVA_LONG, 5, 0x2001);
        assertThat(TimeDaemon.parse(timex)).contains(new TimeDaemon.Reading(1_799_507_393_000_952L, 1500));
    }
}
