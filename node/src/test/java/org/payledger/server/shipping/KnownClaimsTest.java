package org.payledger.server.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.Claims;

class KnownClaimsTest {
    private static final String NAME = Claims.ofTakeOver("new");
    private static final Claims CLAIMED = new Claims(Set.of(NAME));

    private final KnownClaims known = new KnownClaims();

    @Test
    void aDelayedListingDoesNotUndoANewerClaim() {
        known.learn(CLAIMED, 10, 11);
        known.learn(Claims.NONE, 0, 12);
        assertThat(known.current().successor()).contains("new");
    }

    @Test
    void ofTwoListingsThatOverlapTheOneThatBeganFirstMayBeTheNewer() {
        known.learn(CLAIMED, 0, 11);
        known.learn(Claims.NONE, 10, 12);
        assertThat(known.current().successor()).contains("new");
    }

    @Test
    void aDelayedListingDoesNotUndoAWithdrawal() {
        known.learn(new Claims(Set.of(Claims.withdrawalOf(NAME))), 10, 11);
        known.learn(CLAIMED, 0, 12);
        assertThat(known.current().successor()).isEmpty();
    }

    @Test
    void aLaterListingShowsADeletionOfAnyClaimThatIsNotHeld() {
        known.hold("held");
        known.learn(CLAIMED, 0, 1);
        known.learn(Claims.NONE, 2, 3);
        assertThat(known.current().names()).containsExactly("held");
    }
}
