package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** For each rule of coming back, the shortest story in which a replica that lacked it would do harm. */
class QuorumRulesTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;

    @Test
    void anOldDiskElectsNobodyWhoIsBehind() {
        ScriptedGroup group = ledBy(3, A, C);
        group.start(C, group.founded, false);
        assertThat(group.elect(B, C)).isFalse();
        assertThat(group.elect(C, B)).isFalse();
    }

    @Test
    void anOldDiskRevivesNoDeposedLeaderForWritesOrReads() {
        ScriptedGroup group = ledBy(3, A, B, C);
        ScriptedGroup.Image old = group.disk(C);
        assertThat(group.elect(B, C)).isTrue();
        group.talk(B, C);
        group.start(C, old, false);
        long commit = group.raft(A).log.commit();
        group.read(A);
        group.propose(A);
        group.talk(A, C);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
        assertThat(group.readsServed).isZero();
        // It has synced the entry with its nonce, but that is not committed.
        assertThat(group.raft(C).log.synced()).isEqualTo(group.raft(A).log.last().index());
        assertThat(group.raft(C).trust()).isEqualTo(Trust.UNSURE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void allVotersTogetherEndAPowerLoss(int voters) {
        int[] all = IntStream.range(0, voters).toArray();
        ScriptedGroup group = ledBy(voters, all);
        for (int node : all)
            group.start(node, node > voters / 2 ? ScriptedGroup.EMPTY : group.disk(node), false);
        if (voters > 1) assertThat(group.elect(Arrays.copyOf(all, voters - 1))).isFalse();
        assertThat(group.elect(all)).isTrue();
        group.talk(all);
        assertThat(all).satisfies(_ -> IntStream.of(all)
                .forEach(node -> assertThat(group.raft(node).trust()).isEqualTo(Trust.SURE)));
    }

    @Test
    void anUnsureVoteCountsOnlyUnderTheNonceThatTheCandidateKnew() {
        ScriptedGroup group = new ScriptedGroup(1, 3, 3, false);
        for (int node : List.of(A, B, C))
            group.start(node, group.founded, false);
        group.canvass(A);
        group.settle(letter -> !(letter.message() instanceof Message.VoteRequest request && request.binding()), A, B,
                C);
        group.start(C, group.founded, false);
        group.settle(ScriptedGroup::isAboutVotes, A, B, C);
        assertThat(group.raft(C).term()).isEqualTo(2);
        assertThat(group.leads(A)).isFalse();
    }

    @Test
    void twoEmptyDisksStartNoNewHistoryEvenAfterAReboot() {
        ScriptedGroup group = ledBy(3, A, B);
        group.start(A, ScriptedGroup.EMPTY, false);
        group.start(B, ScriptedGroup.EMPTY, false);
        assertThat(group.elect(C, A, B)).isFalse();
        group.deliver(new ScriptedGroup.Letter(C, A, new Message.VoteRequest(9, 9, true, Position.START, null)));
        assertThat(group.sync(A)).isTrue();
        group.start(A, group.disk(A), false);
        assertThat(group.elect(C, A, B)).isFalse();
    }

    @Test
    void aVoteInATermThatIsKnownAlreadyOutlivesARestart() {
        ScriptedGroup group = ledBy(3, A, B, C);
        Position last = group.raft(B).log.last();
        group.losePatience(B);
        assertThat(grants(group, C, new Message.VoteRequest(9, 1, true, Position.START, null))).isFalse();
        assertThat(grants(group, A, new Message.VoteRequest(9, 2, true, last, null))).isTrue();
        group.start(B, group.disk(B), true);
        assertThat(grants(group, C, new Message.VoteRequest(9, 3, true, last, null))).isFalse();
    }

    @Test
    void aLateAnswerFromWhenAReplicaWasSureDoesNotVouchForItsLaterOnes() {
        ScriptedGroup group = ledBy(3, A, B, C);
        var late = new Message.Ack(group.raft(A).term(), 1, group.raft(C).voice(), 1);
        long commit = group.raft(A).log.commit();
        group.start(C, group.founded, false);
        group.propose(A);
        group.talk(A, C);
        group.deliver(new ScriptedGroup.Letter(C, A, late));
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNSURE", "DAMAGED"})
    void anOldCommittedEntryMakesNobodySure(Trust trust) {
        ScriptedGroup group = ledBy(3, A, B, C);
        var early = group.disk(C);
        group.start(C, early, false);
        group.pending.clear();
        group.tick(A, 1);
        List<ScriptedGroup.Letter> heartbeat = group.take(letter -> letter.to() == C);
        group.talk(A, B, C);
        assertThat(group.raft(C).trust()).isEqualTo(Trust.SURE);
        group.start(C, trust == Trust.UNSURE ? early : group.founded, false);
        group.talk(A, C);
        heartbeat.forEach(group::deliver);
        assertThat(group.raft(C).log.commit()).isEqualTo(group.raft(A).log.commit());
        assertThat(group.raft(C).trust()).isEqualTo(trust);
    }

    @Test
    void aReplicaIsSureOnlyOnceItHasSyncedItsWelcome() {
        ScriptedGroup group = ledBy(3, A, B, C);
        group.start(C, group.disk(C), false);
        group.tick(A, 1);
        group.take(letter -> letter.to() == C).forEach(group::deliver);
        group.tick(C, 1);
        group.take(letter -> letter.from() == C).forEach(group::deliver);
        group.settle(_ -> true, A, B);
        group.tick(A, 1);
        group.take(letter -> letter.to() == C).forEach(group::deliver);
        assertThat(group.raft(C).log.commit()).isGreaterThan(group.raft(C).log.synced());
        assertThat(group.raft(C).trust()).isEqualTo(Trust.UNSURE);
        group.sync(C);
        assertThat(group.raft(C).trust()).isEqualTo(Trust.SURE);
    }

    @Test
    void oldVotesDoNotElectACandidateTwice() {
        ScriptedGroup group = new ScriptedGroup(1, 5, 5, false);
        group.canvass(A);
        group.settle(letter -> letter.message().term() == 1 || letter.from() == A, A, B, C, D);
        List<ScriptedGroup.Letter> votes = group.take(letter -> letter.message() instanceof Message.Vote);
        votes.forEach(group::deliver);
        assertThat(group.leads(A)).isTrue();
        group.start(A, group.founded, false);
        group.deliver(new ScriptedGroup.Letter(E, A, new Message.TimeoutNow(1)));
        group.settle(ScriptedGroup::isAboutVotes, A, B, C, D);
        votes.forEach(group::deliver);
        assertThat(group.raft(A).term()).isEqualTo(2);
        assertThat(group.leads(A)).isFalse();
    }

    @Test
    void aVoteCountsOnlyOnceItIsOnDisk() {
        ScriptedGroup group = new ScriptedGroup(1, 3, 3, false);
        group.deliver(new ScriptedGroup.Letter(C, A, new Message.TimeoutNow(1)));
        group.take(letter -> letter.to() == B).forEach(group::deliver);
        assertThat(group.pending).noneMatch(letter -> letter.from() == B);
        group.sync(B);
        group.take(letter -> letter.from() == B).forEach(group::deliver);
        assertThat(group.leads(A)).isFalse();
        group.sync(A);
        assertThat(group.leads(A)).isTrue();
    }

    @Test
    void aLeaderSendsBeforeItSyncsButCountsItselfOnlyAfter() {
        ScriptedGroup group = ledBy(3, A, B, C);
        long commit = group.raft(A).log.commit();
        group.propose(A);
        group.take(letter -> letter.to() == B).forEach(group::deliver);
        group.tick(B, 1);
        group.take(letter -> letter.from() == B).forEach(group::deliver);
        group.sync(B);
        group.take(letter -> letter.from() == B).forEach(group::deliver);
        assertThat(group.raft(B).log.synced()).isEqualTo(commit + 1);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
        group.sync(A);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit + 1);
    }

    @Test
    void aFollowerAcknowledgesOnlyWhatItHasSynced() {
        ScriptedGroup group = ledBy(3, A, B, C);
        long commit = group.raft(A).log.commit();
        group.propose(A);
        group.sync(A);
        group.take(letter -> letter.to() == B).forEach(group::deliver);
        group.tick(B, 1);
        group.take(letter -> letter.from() == B).forEach(group::deliver);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
    }

    @Test
    void aSmallerGroupDoesNotOverruleACommitOfTheLargerOne() {
        ScriptedGroup group = ledBy(3, A, B, C);
        ScriptedGroup.Image old = group.disk(B);
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().removing(C)));
        group.sync(A);
        assertThat(group.elect(B, C)).isTrue();
        group.talk(B, C);
        group.start(B, old, false);
        group.start(A, group.disk(A), true);
        assertThat(group.elect(A, B)).isFalse();
    }

    @Test
    void aRemovedReplicaThatAloneHasTheLongestLogStandsAndHandsOver() {
        ScriptedGroup group = ledBy(4, A, B, C, D);
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().removing(D)));
        group.take(letter -> letter.to() == D).forEach(group::deliver);
        group.sync(D);
        for (int node : List.of(A, B, C, D))
            group.start(node, group.disk(node), false);
        assertThat(group.elect(A, B, C, D)).isFalse();
        group.tick(D, 17);
        group.settle(_ -> true, A, B, C, D);
        assertThat(group.leads(D)).isTrue();
        group.talk(A, B, C, D);
        group.talk(A, B, C, D);
        assertThat(IntStream.of(A, B, C).filter(group::leads)).hasSize(1);
    }

    @Test
    void aVoterAndItsSuccessorShareOneVote() {
        Membership joint = Membership.of(List.of(A, B, C)).adding(D).replacing(A, D);
        assertThat(Membership.decode(joint.encode())).isEqualTo(joint);
        assertThat(isQuorum(joint, B, C)).isTrue();
        assertThat(isQuorum(joint, A, D, B)).isTrue();
        assertThat(isQuorum(joint, A, B)).isFalse();
        assertThat(isQuorum(joint, D, B)).isFalse();
        assertThat(isQuorum(joint, A, D)).isFalse();
        assertThat(joint.removing(A)).isEqualTo(Membership.of(List.of(B, C, D)).adding(A));
    }

    /** Without B, A and D would be a quorum, and so would B and C under a leader that had not heard of that. */
    @Test
    void theyGetAVoteEachBeforeAnyOtherVoterChanges() {
        Membership joint = Membership.of(List.of(A, B, C)).adding(D).replacing(A, D);
        assertThat(joint.removing(B)).isEqualTo(Membership.of(List.of(A, B, C, D)));
        assertThat(joint.adding(E).adding(E)).isEqualTo(Membership.of(List.of(A, B, C, D)).adding(E));
    }

    private static boolean isQuorum(Membership members, Integer... nodes) {
        return Quorum.isReached(members, node -> List.of(nodes).contains(node) ? Trust.SURE : null);
    }

    @Test
    void membersChangeOneAtATimeAndOnlyAfterACommitInTheTerm() {
        ScriptedGroup group = new ScriptedGroup(1, 3, 4, false);
        assertThat(group.elect(A, B)).isTrue();
        group.act(A, leader -> assertThat(leader.mayChangeMembers()).isFalse());
        group.talk(A, B);
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().adding(D)));
        group.act(A, leader -> assertThat(leader.mayChangeMembers()).isFalse());
    }

    @Test
    void anEntryOfAnEarlierTermIsNotCommittedByCounting() {
        ScriptedGroup group = ledBy(3, A, B, C);
        long commit = group.raft(A).log.commit();
        group.propose(A);
        group.settle(letter -> letter.from() == A, A, B);
        group.start(A, group.disk(A), true);
        assertThat(group.elect(A, B)).isTrue();
        group.take(letter -> letter.to() == B).forEach(group::deliver);
        group.tick(B, 1);
        List<ScriptedGroup.Letter> acks = group.take(letter -> letter.from() == B);
        assertThat(acks).anyMatch(it -> it.message() instanceof Message.Ack ack && ack.match() == commit + 1);
        acks.forEach(group::deliver);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
    }

    @Test
    void fourVotersNeedThree() {
        ScriptedGroup group = ledBy(4, A, B, C);
        long commit = group.raft(A).log.commit();
        group.propose(A);
        group.talk(A, B);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
    }

    @Test
    void aReadDoesNotRideOnAnEntryThatWasSentBeforeIt() {
        ScriptedGroup group = ledBy(3, A, B, C);
        group.propose(A);
        List<ScriptedGroup.Letter> sentBefore = group.take(letter -> letter.to() == B);
        group.read(A);
        sentBefore.forEach(group::deliver);
        group.sync(A);
        group.sync(B);
        group.take(letter -> letter.from() == B).forEach(group::deliver);
        assertThat(group.raft(A).log.commit()).isEqualTo(group.raft(A).log.last().index());
        assertThat(group.readsServed).isZero();
        group.settle(_ -> true, A, B);
        assertThat(group.readsServed).isOne();
    }

    @Test
    void aReplicaHaltsRatherThanDiscardWhatItKnowsToBeCommitted() {
        ScriptedGroup group = ledBy(3, A, C);
        var rival = Entry.after(group.raft(C).log.at(1), 7, Entry.Kind.WELCOME, new byte[0]);
        var append = new Message.Append(7, 1, false, 1, group.raft(C).log.at(1), List.of(rival));
        assertThatThrownBy(() -> group.deliver(new ScriptedGroup.Letter(B, C, append))).isInstanceOf(Diverged.class);
    }

    @Test
    void twoEntriesWithOneTermAndIndexDoNotPassForOne() {
        ScriptedGroup group = ledBy(3, A, B, C);
        Position before = group.raft(A).log.last();
        group.propose(A);
        group.take(letter -> letter.to() == B).forEach(group::deliver);
        var twin = Entry.after(before, before.term(), Entry.Kind.DATA, new byte[]{1});
        var append = new Message.Append(before.term(), 9, false, 1, before, List.of(twin));
        assertThatThrownBy(() -> group.deliver(new ScriptedGroup.Letter(A, B, append))).isInstanceOf(Diverged.class);
    }

    /** Asks B for its vote, and lets it write whatever it wants to before it answers. */
    private static boolean grants(ScriptedGroup group, int candidate, Message.VoteRequest request) {
        group.pending.clear();
        group.deliver(new ScriptedGroup.Letter(candidate, B, request));
        group.settle(_ -> false, B);
        return ((Message.Vote) group.take(ScriptedGroup::isAboutVotes).getFirst().message()).granted();
    }

    /** A group whose first node has been elected by the others that are named, and has committed with them. */
    static ScriptedGroup ledBy(int voters, int... nodes) {
        ScriptedGroup group = new ScriptedGroup(1, voters, voters, false);
        assertThat(group.elect(nodes)).isTrue();
        group.talk(nodes);
        assertThat(group.serves(nodes[0])).isTrue();
        return group;
    }
}
