package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlewTest {
    private long aheadNanos = 12_345;

    @ParameterizedTest
    @CsvSource({"500, 0", "-500, 0", "83333, 833330", "-83333, -833330", "900000, 0"})
    void neitherTheCorrectionOfACrystalNorAJumpIsASlew(long microsPerSecond, long counted) {
        var slew = new Slew(() -> aheadNanos, 0);
        for (long second = 1; second <= 10; second++) {
            aheadNanos += microsPerSecond * 1000;
            slew.sample(second * 1_000_000_000);
        }
        assertThat(slew.micros()).isEqualTo(counted);
    }
}
