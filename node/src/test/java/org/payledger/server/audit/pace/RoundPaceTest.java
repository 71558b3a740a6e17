package org.payledger.server.audit.pace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RoundPaceTest {
    @Test
    void roundsComeSoonEnoughForNotesThatWouldOverflowInASecondAndSlowDownWhenIdle() {
        RoundPace pace = new RoundPace();
        double spacesPerNano = 3e-9;
        for (int round = 0; round < 10; round++) {
            double fullness = spacesPerNano * pace.restNanos();
            if (round > 0) assertThat(fullness).isLessThan(1);
            pace.ended(Math.min(2, fullness));
        }
        for (int round = 0; round < 5; round++)
            pace.ended(0);
        assertThat(pace.restNanos()).isEqualTo(RoundPace.LONGEST.toNanos());
    }
}
