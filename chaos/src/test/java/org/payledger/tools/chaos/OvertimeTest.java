package org.payledger.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OvertimeTest {
    @ParameterizedTest
    @CsvSource({"90, 0", "91, 1", "900, 1"})
    void aSlowWaitEndsAllTheSameAndCountsAsAFailure(int neededSeconds, int failures) throws Exception {
        List<TimeoutException> missed = new ArrayList<>();

        new Overtime(Duration.ofSeconds(90), missed::add).await(patience -> {
            if (patience.toSeconds() < neededSeconds) throw new TimeoutException("answers");
        });

        assertThat(missed).hasSize(failures);
    }
}
