package org.payledger.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatheringTest {
    @ParameterizedTest
    @CsvSource({"0, 100, 0", "0, 160, 1000", "1000, 80, 500", "500, 40, 0", "1000, 100000, 2000"})
    void waitsOnlyWhenBusyAndNeverBeyondItsLimit(long interval, long events, long next) {
        assertThat(Gathering.interval(2000, interval, events)).isEqualTo(next);
    }
}
