package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmthTest {
    private long millis;
    private long compiling;
    private boolean working = true;
    private final Warmth warmth = new Warmth(() -> millis, () -> compiling);

    @Test
    void isWarmOnlyWhileItsCompilersRest() {
        assertThat(warmth.isWarm()).isFalse();
        assertThat(afterASecondOfCompiling(900)).isFalse();
        assertThat(afterASecondOfCompiling(50)).isTrue();
        assertThat(afterASecondOfCompiling(900)).isFalse();
    }

    @Test
    void isWarmInTheEndWhateverTheyDo() {
        for (int second = 1; second < 30; second++)
            assertThat(afterASecondOfCompiling(900)).isFalse();
        assertThat(afterASecondOfCompiling(900)).isTrue();
    }

    @Test
    void timeWithoutAReplicaDoesNotCount() {
        working = false;
        for (int second = 0; second < 60; second++)
            assertThat(afterASecondOfCompiling(0)).isFalse();
        working = true;
        assertThat(afterASecondOfCompiling(900)).isFalse();
    }

    private boolean afterASecondOfCompiling(long compiled) {
        millis += 1_000;
        compiling += compiled;
        warmth.look(working);
        return warmth.isWarm();
    }
}
