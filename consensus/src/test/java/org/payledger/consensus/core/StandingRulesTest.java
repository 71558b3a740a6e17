package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.consensus.core.QuorumRulesTest.ledBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** For each rule of deactivation, the shortest story in which a group that lacked it would do harm or get stuck. */
class StandingRulesTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;

    @Test
    void aVoterThatIsAwayLetsAnOldOrEmptyDiskCompleteAMajority() {
        for (boolean empty : List.of(false, true)) {
            ScriptedGroup group = scripted(3, A, B, C);
            sendAway(group, C, A, B);
            group.start(B, empty ? ScriptedGroup.EMPTY : group.founded, false);
            group.start(A, group.disk(A), true);
            assertThat(group.elect(B, A)).isFalse();
            assertThat(group.elect(A, B)).isTrue();
            group.talk(A, B);
            assertThat(group.serves(A)).isTrue();
            assertThat(group.raft(B).trust()).isEqualTo(Trust.SURE);
        }
    }

    @Test
    void aDeposedLeaderThatDeactivatesAVoterAloneCannotGoOnWithAnOldDisk() {
        ScriptedGroup group = scripted(3, A, B, C);
        ScriptedGroup.Image old = group.disk(C);
        assertThat(group.elect(C, B)).isTrue();
        group.talk(C, B);
        move(group, A, B, Standing.AWAY);
        group.sync(A);
        assertThatThrownBy(() -> move(group, A, B, Standing.AWAY)).hasMessageContaining("one change of members");
        group.start(C, old, false);
        group.start(A, group.disk(A), true);
        assertThat(group.elect(A, C)).isFalse();
    }

    @Test
    void aVoterOnItsWayBackCommitsNothingThatTheOthersCouldOverrule() {
        ScriptedGroup group = scripted(3, A, B, C);
        sendAway(group, C, A, B);
        long commit = group.raft(A).log.commit();
        move(group, A, C, Standing.ACTIVE);
        group.talk(A, C);
        assertThat(group.raft(C).log.synced()).isEqualTo(commit + 1);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
        assertThatThrownBy(() -> move(group, A, C, Standing.ACTIVE)).hasMessageContaining("one change of members");
        assertThat(group.elect(C, A)).isFalse();
    }

    @Test
    void aDeactivatedVoterElectsNobody() {
        ScriptedGroup group = scripted(3, A, B, C);
        move(group, A, B, Standing.AWAY);
        group.talk(A, C);
        assertThat(group.elect(C, B)).isFalse();
    }

    @Test
    void aVoterThatIsAwayCountsForNoCommitReadOrElection() {
        ScriptedGroup group = scripted(3, A, B, C);
        sendAway(group, C, A, B);
        long commit = group.raft(A).log.commit();
        group.read(A);
        group.propose(A);
        group.talk(A, C);
        assertThat(group.raft(C).log.synced()).isEqualTo(commit + 1);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
        assertThat(group.readsServed).isZero();
        group.start(A, group.disk(A), true);
        assertThat(group.elect(A, C)).isFalse();
        assertThat(group.elect(A)).isFalse();
    }

    @Test
    void eachVoterThatIsAwayExcusesOnlyOneThatIsUnsure() {
        ScriptedGroup three = scripted(3, A, B, C);
        sendAway(three, C, A, B);
        IntStream.of(A, B).forEach(node -> three.start(node, three.disk(node), false));
        assertThat(three.elect(A, B)).isFalse();
        assertThat(three.elect(A, B, C)).as("all the voters").isTrue();

        ScriptedGroup five = scripted(5, A, B, C, D, E);
        sendAway(five, E, A, B, C, D);
        IntStream.of(A, B).forEach(node -> five.start(node, five.disk(node), false));
        assertThat(five.elect(A, B, C)).isFalse();
        assertThat(five.elect(A, B, C, D)).isTrue();
    }

    @Test
    void twoOfFiveThatAreAwayLetTwoOthersForget() {
        ScriptedGroup group = scripted(5, A, B, C, D, E);
        sendAway(group, E, A, B, C);
        sendAway(group, D, A, B, C);
        group.start(A, group.founded, false);
        group.start(B, ScriptedGroup.EMPTY, false);
        assertThat(group.elect(C, A, D, E)).as("with only two that are active").isFalse();
        assertThat(group.elect(C, A, B)).isTrue();
        group.talk(C, A, B);
        assertThat(group.serves(C)).isTrue();
    }

    @Test
    void anUnsureAnswerInPlaceOfAnAbsentVoterCountsOnlyUnderTheNonceThatTheCandidateKnew() {
        ScriptedGroup group = scripted(3, A, B, C);
        sendAway(group, C, A, B);
        long commit = group.raft(A).log.commit();
        group.start(B, group.disk(B), false);
        group.propose(A);
        group.read(A);
        group.settle(_ -> true, A, B);
        assertThat(group.raft(B).log.synced()).isGreaterThan(commit);
        assertThat(group.raft(A).log.commit()).isEqualTo(commit);
        assertThat(group.readsServed).isZero();
    }

    @Test
    void twoDisksThatGoBackToWhenAVoterWasAwayStillNeedThatVoter() {
        ScriptedGroup group = scripted(3, A, B, C);
        sendAway(group, C, A, B);
        List<ScriptedGroup.Image> old = List.of(group.disk(A), group.disk(B));
        for (int step = 0; step < 2; step++) {
            move(group, A, C, Standing.ACTIVE);
            group.talk(A, B, C);
        }
        IntStream.of(A, B).forEach(node -> group.start(node, old.get(node), false));
        assertThat(group.elect(A, B)).isFalse();
        assertThat(group.elect(A, B, C)).isFalse();
        assertThat(group.elect(C, A, B)).isTrue();
    }

    @Test
    void aDeactivatedVoterThatAloneHasTheLongestLogStandsAndHandsOver() {
        ScriptedGroup group = scripted(3, A, B, C);
        move(group, A, C, Standing.AWAY);
        group.take(letter -> letter.to() == C).forEach(group::deliver);
        group.sync(C);
        IntStream.of(A, B, C).forEach(node -> group.start(node, group.disk(node), false));
        assertThat(group.elect(A, B, C)).isFalse();
        group.tick(C, 17);
        group.settle(_ -> true, A, B, C);
        assertThat(group.leads(C)).isTrue();
        assertThat(group.serves(C)).isFalse();
        group.talk(A, B, C);
        group.talk(A, B, C);
        assertThat(IntStream.of(A, B).filter(group::serves)).hasSize(1);
    }

    @Test
    void mostVotersStayActive() {
        ScriptedGroup group = scripted(3, A, B, C);
        sendAway(group, C, A, B);
        assertThatThrownBy(() -> move(group, A, B, Standing.AWAY)).hasMessageContaining("most voters stay active");
    }

    @Test
    void membersWithNoDeactivatedVoterHaveTheBytesThatEarlierReleasesRead() {
        Membership all = Membership.of(List.of(A, B, C));
        Membership away = all.moving(C, Standing.AWAY).moving(C, Standing.AWAY);
        assertThat(Membership.decode(away.encode())).isEqualTo(away);
        assertThat(away.moving(C, Standing.ACTIVE).moving(C, Standing.ACTIVE).encode()).containsExactly(6, 0, 2, 4, 0);
        assertThat(away.removing(C).absent()).isNull();
    }

    /** A group whose leaders change nobody's standing unasked. */
    private static ScriptedGroup scripted(int voters, int... nodes) {
        ScriptedGroup group = ledBy(voters, nodes);
        group.clusterVersion = Membership.VERSION_OF_STANDING - 1;
        return group;
    }

    private static void move(ScriptedGroup group, int leader, int voter, Standing goal) {
        group.act(leader, it -> it.changeMembers(group.raft(leader).log.members().moving(voter, goal)));
    }

    /** The first of the nodes leads. */
    private static void sendAway(ScriptedGroup group, int voter, int... nodes) {
        for (int step = 0; step < 2; step++) {
            move(group, nodes[0], voter, Standing.AWAY);
            group.settle(_ -> true, nodes);
        }
        group.talk(nodes);
        assertThat(group.raft(nodes[0]).log.members().away()).contains(voter);
    }
}
