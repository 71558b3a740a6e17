package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.consensus.core.QuorumRulesTest.ledBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** When a follower may take an entry for committed before its leader has said so. */
class EarlyCommitTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    private ScriptedGroup group = ledBy(3, A, B, C);

    @Test
    void oneOfThreeCommitsOnceItAndItsLeaderHaveSyncedInEitherOrder() {
        for (List<Integer> order : List.of(List.of(A, B), List.of(B, A))) {
            long entry = proposeFor(B);
            syncAndTell(order.getFirst(), B);
            assertThat(group.raft(B).log.commit()).isLessThan(entry);
            syncAndTell(order.getLast(), B);
            assertThat(group.raft(B).log.commit()).isEqualTo(entry);
            assertThat(group.raft(A).log.commit()).isLessThan(entry);
            group.talk(A, B, C);
        }
    }

    @Test
    void aReadWaitsForAnEntryThatOnlyAFollowerKnowsToBeCommitted() {
        assertThat(commitsBeforeItsLeader(B)).isTrue();
        group.act(A, leader -> assertThat(leader.readIndex()).isEqualTo(group.raft(B).log.commit()));
    }

    @Test
    void aFollowerAnswersBeforeItsFsyncOnlyForAReadThatNeedsNoNewEntry() {
        for (boolean readFollows : List.of(false, true)) {
            group.act(A, leader -> {
                if (!readFollows) leader.requestRound();
                leader.propose(new byte[1]);
                if (readFollows) leader.requestRound();
                leader.hasten(B);
            });
            tell(B);
            assertThat(group.take(letter -> letter.from() == B)).hasSize(readFollows ? 0 : 1);
            group.talk(A, B, C);
        }
    }

    @Test
    void oneOfFiveWaitsForItsLeader() {
        group = ledBy(5, 0, 1, 2, 3, 4);
        assertThat(commitsBeforeItsLeader(B)).isFalse();
    }

    @Test
    void oneThatHasBecomeUnsureUnknownToItsLeaderWaitsEvenBesideAVoterThatIsAway() {
        move(C, Standing.AWAY);
        move(C, Standing.AWAY);
        group.start(B, group.disk(B), false);
        assertThat(commitsBeforeItsLeader(B)).isFalse();
    }

    @Test
    void aDeactivatedVoterWaitsForItsLeader() {
        move(C, Standing.AWAY);
        assertThat(commitsBeforeItsLeader(C)).isFalse();
    }

    @Test
    void everyFollowerWaitsWhileTheMembersChange() {
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().moving(C, Standing.AWAY)));
        group.sync(A);
        syncAndTell(B, B);
        group.sync(B);
        assertThat(commitsBeforeItsLeader(B)).isFalse();
    }

    @Test
    void anEntryOfAnEarlierTermIsNotCommittedByAFollowerEither() {
        long entry = proposeFor(B);
        syncAndTell(B, B);
        Position last = group.raft(B).log.last();
        group.deliver(
                new ScriptedGroup.Letter(C, B,
                        new Message.Append(9, 1, false, entry - 1, last, List.of(), null, entry, null, null)));
        group.sync(B);
        assertThat(group.raft(B).log.commit()).isLessThan(entry);
    }

    private boolean commitsBeforeItsLeader(int follower) {
        long entry = proposeFor(follower);
        syncAndTell(A, follower);
        syncAndTell(follower, follower);
        assertThat(group.raft(follower).log.synced()).isEqualTo(entry);
        return group.raft(follower).log.commit() == entry;
    }

    private long proposeFor(int follower) {
        group.propose(A);
        group.act(A, leader -> leader.hasten(follower));
        tell(follower);
        return group.raft(A).log.last().index();
    }

    private void syncAndTell(int node, int follower) {
        group.sync(node);
        tell(follower);
    }

    private void tell(int follower) {
        group.take(letter -> letter.to() == follower).forEach(group::deliver);
    }

    private void move(int voter, Standing goal) {
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().moving(voter, goal)));
        group.settle(_ -> true, A, B, C);
    }
}
