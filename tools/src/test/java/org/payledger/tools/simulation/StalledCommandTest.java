package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StalledCommandTest {
    @Test
    void everyCommandEndsAfterAForcedQuorum() {
        assertThat(Run.ofLosses(92_003_002_951L, _ -> {}, _ -> {}).reached()).contains(Rare.QUORUM_FORCED);
    }
}
