package org.payledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatherTimeTest {
    @ParameterizedTest
    @CsvSource({"-1, 1", "NaN, 1", "0.5, 1", "0.6, 2", "0.7, 3", "1, 3"})
    void followsTheLatestLoadWithinItsBounds(double load, long millis) {
        var time = new GatherTime(Duration.ofMillis(1), Duration.ofMillis(3));
        time.follow(0.9);
        time.follow(load);
        assertThat(time.get()).isEqualTo(Duration.ofMillis(millis));
    }
}
