package org.payledger.server.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine whose clock is wrong from its boot until its time daemon has set it. */
final class SynchronisedStartTest {
    private static final Instant STOP = Instant.parse("2027-01-01T00:00:00Z");
    private static final Duration NEVER = Duration.ofDays(1);

    private final SynchronisedStart start;
    private Duration waited = Duration.ZERO;
    private Duration ahead = Duration.ZERO;
    private Duration synchronisedAfter = Duration.ZERO;

    SynchronisedStartTest(@TempDir Path directory) throws IOException {
        start = new SynchronisedStart(directory.resolve("note"), this::daemon, this::date);
        start.renewNote();
    }

    @Test
    void aClockThatBootsDaysAheadIsCorrectedBeforeTheNodeStarts() {
        boot(Duration.ofDays(6), Duration.ofSeconds(20));
        assertThat(date()).isEqualTo(STOP.plusSeconds(20));
    }

    @Test
    void aShortStopWaitsForNoDaemon() {
        boot(Duration.ofMinutes(59), NEVER);
        assertThat(waited).isZero();
    }

    @Test
    void aDaemonThatIsGoneIsWaitedForOnce() throws IOException {
        boot(Duration.ofDays(6), NEVER);
        assertThat(waited).isEqualTo(SynchronisedStart.PATIENCE);
        start.renewNote();
        boot(Duration.ofDays(12), NEVER);
        assertThat(waited).isZero();
    }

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

    private void boot(Duration error, Duration untilSynchronised) {
        waited = Duration.ZERO;
        ahead = error;
        synchronisedAfter = untilSynchronised;
        start.await(pause -> waited = waited.plus(pause));
    }

    private Optional<TimeDaemon.Reading> daemon() {
        return waited.compareTo(synchronisedAfter) < 0
                ? Optional.empty()
                : Optional.of(new TimeDaemon.Reading(STOP.plus(waited).toEpochMilli() * 1000, 0));
    }

    private Instant date() {
        return STOP.plus(waited).plus(daemon().isPresent() ? Duration.ZERO : ahead);
    }
}
