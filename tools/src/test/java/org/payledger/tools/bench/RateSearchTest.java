package org.payledger.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    @ParameterizedTest
    @ValueSource(ints = {40, 4999, 5000, 123_456, 2_000_000})
    void endsJustBelowTheLimitFromEitherSide(int limit) {
        assertThat(RateSearch.highest(5000, rate -> rate <= limit, rate -> rate <= limit)).isBetween(limit * 94 / 100,
                limit);
    }

    @Test
    void reportsOnlyARateThatPassedAFullRun() {
        assertThat(RateSearch.highest(5000, rate -> rate <= 90_000, rate -> rate <= 60_000)).isBetween(54_000, 60_000);
    }

    @Test
    void findsNothingWhenNoRatePasses() {
        assertThat(RateSearch.highest(5000, _ -> false, _ -> false)).isZero();
    }
}
