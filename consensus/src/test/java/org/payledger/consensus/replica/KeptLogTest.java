package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.RaftLog;

/** The log that replicas keep for a voter that is out of reach, so that it need not copy a checkpoint. */
class KeptLogTest {
    private static final int ENTRY_BYTES = 31 << 10;

    private final Group group = new Group(1, 3);
    private final int absent;

    KeptLogTest() {
        group.checkpointLogBytes = 256 << 10;
        group.startAll();
        group.awaitAgreement();
        absent = group.followers().getFirst();
        group.lost = letter -> letter.from() == absent || letter.to() == absent;
    }

    @Test
    void aVoterThatReturnsBeforeItIsDeactivatedCopiesNothing() {
        writeStretches(6);
        assertThat(copiesOnReturn()).isZero();
    }

    @Test
    void aNewLeaderHasAlsoKeptWhatAnAbsentVoterLacks() {
        writeStretches(6);
        int heir = 3 - absent - group.leader();
        group.await(group.replica(group.leader()).transferLeadership(heir));
        assertThat(group.leader()).isEqualTo(heir);
        assertThat(copiesOnReturn()).isZero();
    }

    @Test
    void noMoreThanEightStretchesAreKeptForAnAbsentVoter() {
        for (int stretch = 0; stretch < 12; stretch++) {
            writeStretches(1);
            assertThat(mostKeptBytes()).isLessThan(9 * group.checkpointLogBytes);
        }
        assertThat(group.status(group.leader()).deactivated()).isEmpty();
        assertThat(mostKeptBytes()).isLessThan(3 * group.checkpointLogBytes);
        assertThat(copiesOnReturn()).isOne();
    }

    @Test
    void theLogThatWasKeptForAVoterGoesWhenItIsDeactivated() {
        writeStretches(6);
        assertThat(mostKeptBytes()).isGreaterThan(5 * group.checkpointLogBytes);
        group.runFor(group.deactivateAfter.toMillis());
        assertThat(mostKeptBytes()).isLessThan(3 * group.checkpointLogBytes);
    }

    private void writeStretches(int stretches) {
        for (int i = 0; i < stretches * group.checkpointLogBytes / ENTRY_BYTES; i++) {
            assertThat(group.await(group.propose(group.leader(), ENTRY_BYTES))).isTrue();
            group.runFor(60);
        }
    }

    private long mostKeptBytes() {
        return group.running().stream().mapToLong(node -> {
            RaftLog log = Objects.requireNonNull(group.raft(node)).log();
            return log.bytesBetween(log.base().index(), log.last().index());
        }).max().orElseThrow();
    }

    private int copiesOnReturn() {
        int before = group.node(absent).diary().restores;
        group.lost = _ -> false;
        group.awaitAgreement();
        return group.node(absent).diary().restores - before;
    }
}
