package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A turn of the loop may outlast the election timeout, on a leader or on a follower. */
class LongTurnTest {
    private final ScriptedGroup group = new ScriptedGroup(1, 3, 3, false);

    LongTurnTest() {
        assertThat(group.elect(0, 1, 2)).isTrue();
        group.talk(0, 1, 2);
        group.pending.clear();
    }

    @Test
    void aLeaderSendsHeartbeatsBetweenItsTicks() {
        Raft leader = group.raft(0);
        leader.advanceTo(leader.now + leader.timing.heartbeat());
        group.act(0, Leader::beat);
        assertThat(group.pending).filteredOn(letter -> letter.message() instanceof Message.Append)
                .extracting(ScriptedGroup.Letter::to).containsExactly(1, 2);
    }

    @Test
    void aFollowerMissesItsLeaderOnlyOnceItHasReadWhatArrived() {
        Raft follower = group.raft(1);
        follower.hasNotReadFor(8 * follower.timing.heartbeat());
        group.tick(1, 8);
        assertThat(follower.leader()).isZero();

        follower.hasNotReadFor(0);
        group.tick(1, 1);
        assertThat(group.pending).anyMatch(letter -> letter.message() instanceof Message.VoteRequest);
    }
}
