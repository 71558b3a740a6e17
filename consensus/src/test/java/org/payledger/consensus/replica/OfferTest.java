package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.core.RaftLog;

/** What a leader keeps for a follower that it has offered a checkpoint. */
class OfferTest {
    private final Group group = new Group(1, 3);

    OfferTest() {
        group.checkpointLogBytes = 32 << 10;
        group.startAll();
        group.awaitAgreement();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noLogIsKeptForADeactivatedFollowerThatCopiesNothing(boolean killed) {
        int absent = group.followers().getFirst();
        int leader = group.leader();
        if (killed) group.kill(absent);
        else
            group.lost = letter -> letter.from() == absent || letter.to() == absent;
        group.awaitDeactivated(absent);
        for (int i = 0; i < 100; i++) {
            assertThat(group.await(group.propose(leader, 4 << 10))).isTrue();
            group.runFor(100);
            RaftLog log = Objects.requireNonNull(group.raft(leader)).log();
            assertThat(log.bytesBetween(log.base().index(), log.last().index()))
                    .isLessThan(3 * group.checkpointLogBytes);
        }
        group.lost = _ -> false;
        group.startAll();
        group.awaitAgreement();
    }

    /** The leader has deleted the checkpoint of its last offer by the time that it next hears from the follower. */
    @Test
    void aFollowerThatReturnsIsOfferedACheckpointThatStillExists() {
        int absent = group.followers().getFirst();
        int leader = group.leader();
        group.kill(absent);
        group.outgrowKeptLog();
        group.write(60);
        group.runFor(1_000);
        group.write(1);
        group.await(group.replica(leader).checkpoint());
        group.runFor(1_000);
        group.start(absent);
        group.awaitAgreement();
    }
}
