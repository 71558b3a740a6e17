package org.payledger.ledger.gateway.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ScoresTest {
    private static final long NOW = 1_800_000_000_000_000L;
    private static final long LIFE = 600_000_000;

    private final Scores scores = new Scores(LIFE);

    @Test
    void keepsAScoreForItsLife() {
        scores.set("shop", 3, NOW);
        assertThat(scores.get("shop", NOW + LIFE)).isEqualTo(3);
        assertThat(scores.get("shop", NOW + 2 * LIFE)).isZero();
        assertThat(scores.get("other", NOW)).isZero();
    }

    @Test
    void keepsNearlyAllOfManyAccountsButOnlySomeOfTooMany() {
        assertThat(keptOf(40_000)).isGreaterThan(39_000);
        assertThat(keptOf(500_000)).isBetween(100_000L, 140_000L);
    }

    private long keptOf(int accounts) {
        IntStream.range(0, accounts).forEach(i -> scores.set("m" + i, 1, NOW));
        return IntStream.range(0, accounts).filter(i -> scores.get("m" + i, NOW) == 1).count();
    }
}
