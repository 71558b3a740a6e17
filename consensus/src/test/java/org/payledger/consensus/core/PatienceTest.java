package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A timeout is four ticks. */
class PatienceTest {
    private final ScriptedGroup group = new ScriptedGroup(1, 3, 3, /* thrifty= */ false);

    @BeforeEach
    void electTheFirst() {
        assertThat(group.elect(0, 1, 2)).isTrue();
        group.talk(0, 1, 2);
    }

    @Test
    void oneStallChangesNothing() {
        stall(6);

        assertThat(ticksUntilTheSecondStands()).isEqualTo(5);
    }

    @Test
    void aSecondStallDoublesTheWait() {
        stall(6);
        stall(6);

        assertThat(ticksUntilTheSecondStands()).isEqualTo(9);
    }

    @Test
    void theWaitDoublesOnlyTwice() {
        for (int i = 0; i < 6; i++)
            stall(20);

        assertThat(ticksUntilTheSecondStands()).isEqualTo(17);
    }

    @Test
    void longSilencesAreFailuresAndChangeNothing() {
        for (int i = 0; i < 3; i++)
            stall(50);

        assertThat(ticksUntilTheSecondStands()).isEqualTo(5);
    }

    @Test
    void stallsAreForgotten() {
        for (int i = 0; i < 3; i++)
            stall(20);
        for (int i = 0; i < 2001; i++)
            group.talk(0, 1, 2);

        assertThat(ticksUntilTheSecondStands()).isEqualTo(5);
    }

    @Test
    void aLeaderThatIsDeposedWhileAliveLearnsToo() {
        for (int i = 0; i < 2; i++) {
            assertThat(group.elect(1, 2)).isTrue();
            group.talk(1, 2, 0);
            group.act(1, leader -> assertThat(leader.handOver(0)).isTrue());
            group.talk(1, 0, 2);
            assertThat(group.leads(0)).isTrue();
        }

        assertThat(group.raft(0).patience()).isEqualTo(2 * group.raft(0).timing.timeout());
        assertThat(group.raft(1).patience()).as("one that handed over").isEqualTo(group.raft(1).timing.timeout());
    }

    /** The second node's requests for votes are lost, so the leader stays. */
    private void stall(int ticks) {
        group.tick(1, ticks);
        group.pending.clear();
        group.tick(0, 1);
        group.settle(letter -> !ScriptedGroup.isAboutVotes(letter), 0, 1, 2);
        assertThat(group.raft(1).leader()).isZero();
    }

    private int ticksUntilTheSecondStands() {
        group.pending.clear();
        int ticks = 0;
        for (; group.take(ScriptedGroup::isAboutVotes).isEmpty(); ticks++)
            group.tick(1, 1);
        return ticks;
    }
}
