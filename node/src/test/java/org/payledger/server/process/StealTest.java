package org.payledger.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StealTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"100 200 300, 500", "0 200 200 200, 0"})
    void lastingStealCountsForEachCoreAndOnePauseDoesNot(String ticksEachSecond, long millis, @TempDir Path directory)
            throws IOException {
        Path stat = directory.resolve("stat");
        var steal = new Steal(stat, () -> nowNanos);
        for (String ticks : ticksEachSecond.split(" ", -1)) {
            Files.writeString(stat, "cpu  1 2 3 4 5 6 7 " + ticks + " 0 0\ncpu0 1\ncpu1 1\nintr 9\n");
            nowNanos += 1_000_000_000;
            steal.nanos();
        }
        assertThat(steal.nanos()).isEqualTo(millis * 1_000_000);
    }

    @ParameterizedTest
    @CsvSource({"30, 15, 1.5", "60, 30, 1.5", "60, 0, 1", "1, 1, 1.05"})
    void theSlowdownIsTheSameUnderAnyRealLoad(int worked, int stolen, double slowdown, @TempDir Path directory)
            throws IOException {
        Path stat = directory.resolve("stat");
        var steal = new Steal(stat, () -> nowNanos);
        for (int second = 1; second <= 90; second++) {
            Files.writeString(stat, "cpu  %d 0 0 %d 0 0 0 %d 0 0\ncpu0 1\n".formatted(worked * second,
                    (100 - worked - stolen) * second, stolen * second));
            nowNanos += 1_000_000_000;
            steal.slowdown();
        }
        assertThat(steal.slowdown()).isCloseTo(slowdown, within(0.01));
    }
}
