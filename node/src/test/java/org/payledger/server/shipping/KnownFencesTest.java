package org.payledger.server.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.ArchiveFences;

class KnownFencesTest {
    private static final String NAME = ArchiveFences.ofTakeOver("new");
    private static final ArchiveFences FENCED = new ArchiveFences(Set.of(NAME));

    private final KnownFences known = new KnownFences();

    @Test
    void aDelayedListingDoesNotUndoANewerFence() {
        known.learn(FENCED, 10, 11);
        known.learn(ArchiveFences.NONE, 0, 12);
        assertThat(known.current().successor()).contains("new");
    }

    @Test
    void ofTwoListingsThatOverlapTheOneThatBeganFirstMayBeTheNewer() {
        known.learn(FENCED, 0, 11);
        known.learn(ArchiveFences.NONE, 10, 12);
        assertThat(known.current().successor()).contains("new");
    }

    @Test
    void aDelayedListingDoesNotUndoAWithdrawal() {
        known.learn(new ArchiveFences(Set.of(ArchiveFences.withdrawalOf(NAME))), 10, 11);
        known.learn(FENCED, 0, 12);
        assertThat(known.current().successor()).isEmpty();
    }

    @Test
    void aLaterListingShowsADeletionOfAnyFenceThatIsNotHeld() {
        known.hold("held");
        known.learn(FENCED, 0, 1);
        known.learn(ArchiveFences.NONE, 2, 3);
        assertThat(known.current().names()).containsExactly("held");
    }
}
