package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MILLI = 1_000_000;

    private final Pace pace = new Pace();

    @Test
    void followsALastingChangeUpToItsLimit() {
        assertThat(pace.share(100)).isZero();
        calls(100, 20 * MILLI);
        assertThat(pace.share(50)).isBetween(9 * MILLI, 10 * MILLI);
        calls(100, 2_000 * MILLI);
        assertThat(pace.share(50)).isEqualTo(Pace.LONGEST_HOLD_NANOS);
        calls(40, MILLI);
        assertThat(pace.share(50)).isLessThan(MILLI);
    }

    @Test
    void barelyNoticesOneStall() {
        calls(100, 2 * MILLI);
        calls(1, 3_000 * MILLI);
        assertThat(pace.share(100)).isLessThan(3 * MILLI);
    }

    private void calls(int count, long nanos) {
        for (int call = 0; call < count; call++)
            pace.took(nanos);
    }
}
