package org.payledger.consensus.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.testkit.KnownIssue;

/** Whole replicas that go on without a voter which stays silent, and what that costs them. */
class DeactivationTest {
    /** How a second replica comes to be unsure. */
    enum Second {
        REBOOT, LONG_PAUSE, OLD_DISK, EMPTY_DISK
    }

    private final Group group = Group.started(3);
    private final int leader = group.leader();
    private final int follower = group.followers().getFirst();
    private final int absent = group.followers().getLast();

    @ParameterizedTest
    @CsvSource({"REBOOT, true", "REBOOT, false", "LONG_PAUSE, true", "LONG_PAUSE, false", "OLD_DISK, true",
            "OLD_DISK, false", "EMPTY_DISK, true", "EMPTY_DISK, false"})
    void withOneLongDeadTheGroupServesSoonAfterASecondReturnsUnsure(Second fault, boolean ofLeader) {
        int second = ofLeader ? leader : follower;
        Snapshot old = group.machine(second).disk().snapshot();
        group.kill(absent);
        group.write(5);
        group.runFor(15_000);
        group.write(5);
        if (fault == Second.LONG_PAUSE) group.node(second).process().pause();
        else
            group.losePower(second);
        if (fault == Second.OLD_DISK) group.machine(second).disk().restore(old);
        if (fault == Second.EMPTY_DISK) group.machine(second).disk().erase();
        group.runFor(5_500);
        long returned = group.scheduler.nowNanos();
        if (fault == Second.LONG_PAUSE) group.node(second).process().resume();
        else
            group.start(second);
        group.write(1);
        assertThat(Duration.ofNanos(group.scheduler.nowNanos() - returned)).isLessThan(Duration.ofSeconds(2));
        group.awaitAgreement();
    }

    @Test
    void aVoterIsDeactivatedOnlyAfterTenSecondsAndComesBackOnceItHasCaughtUp() {
        group.kill(absent);
        group.runFor(9_000);
        assertThat(group.status(leader).deactivated()).isEmpty();
        awaitAway(absent);
        group.start(absent);
        group.await("it to follow", () -> group.status(absent).caughtUp());
        assertThat(group.status(leader).isActive(absent)).isTrue();
        group.kill(leader);
        group.write(1);
    }

    @Test
    void aVotersSilenceCountsOnAcrossChangesOfLeader() {
        group.kill(absent);
        group.runFor(4_000);
        group.await(group.replica(leader).transferLeadership(follower));
        group.runFor(4_000);
        group.await(group.replica(follower).transferLeadership(leader));
        group.runFor(1_000);
        assertThat(group.status(leader).deactivated()).isEmpty();
        group.runFor(2_500);

        group.losePower(follower);
        group.start(follower);

        group.write(1);
    }

    @Test
    void standingOutlivesACheckpointAndARestart() {
        group.kill(absent);
        awaitAway(absent);
        for (int round = 0; round < 2; round++) {
            group.write(3);
            group.awaitAgreement();
            group.running().forEach(node -> group.await(group.replica(node).checkpoint()));
        }
        group.kill(leader);
        group.losePower(follower);
        group.start(leader);
        group.start(follower);
        group.write(1);
    }

    @Test
    void nobodyIsDeactivatedBeforeTheUpgradeIsFinalized() {
        group.unfinalized = true;
        group.kill(absent);
        group.runFor(30_000);
        assertThat(group.status(leader).deactivated()).isEmpty();
    }

    @Test
    void aVoterThatOnlyTheLeaderCannotReachStaysActive() {
        group.simulation.network().cut(leader, absent);
        group.runFor(30_000);
        assertThat(group.status(leader).phase()).isEqualTo(Phase.LEADING);
        assertThat(group.status(leader).deactivated()).isEmpty();
        group.kill(leader);
        group.write(1);
    }

    @Test
    void aGroupWhoseDeactivatedVoterIsReachedOnlyAfterAnotherHasDiedWaitsForTheDeadOne() {
        cutOffUntilAway();
        group.kill(follower);
        group.simulation.network().heal();
        group.runFor(1_500);
        group.assertNoLeader();
        group.awaitProblem(leader,
                "waits to hear from nodes [" + follower + "], since nodes [" + absent + "] were deactivated");
        group.start(follower);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aForcedQuorumEndsTheWaitForTheDeadOneAndClearsTheDeactivation() {
        cutOffUntilAway();
        group.write(3);
        group.kill(follower);
        group.simulation.network().heal();
        group.runFor(6_000);
        int lines = group.node(leader).diary().lines().size();
        group.requestForce(leader);
        group.write(1);
        assertThat(group.node(leader).diary().lines()).hasSize(lines + 1);
        assertThat(group.status(leader).deactivated()).isEmpty();
    }

    @Test
    void aVoterThatHasCaughtUpButIsStillDeactivatedSaysSoAndStandsInForNobody() {
        cutOffUntilAway();
        group.simulation.network().heal();
        group.await("its first step back", () -> requireNonNull(group.raft(leader)).log().members().away().isEmpty());
        // This keeps the leader from taking the second.
        group.unfinalized = true;
        group.runFor(1_000);
        assertThat(group.status(absent).appliedIndex()).isEqualTo(group.status(leader).appliedIndex());
        assertThat(group.status(absent).phase()).isEqualTo(Phase.CATCHING_UP);
        assertThat(group.status(absent).problem()).contains("it is deactivated");
        group.kill(follower);
        group.runFor(1_500);
        group.assertNoLeader();
    }

    @Test
    void ofFiveTwoThatWereCutOffDoNotMakeUpForAThirdThatDies() {
        Group five = Group.started(5);
        List<Integer> others = five.followers();
        for (int node : others.subList(0, 2))
            five.hint.stream().filter(peer -> peer != node).forEach(peer -> five.simulation.network().cut(node, peer));
        int head = five.leader();
        five.await("both to be away", () -> five.status(head).away().size() == 2);
        five.kill(others.getLast());
        five.simulation.network().heal();
        five.runFor(1_500);
        five.assertNoLeader();
        five.start(others.getLast());
        five.write(1);
        five.awaitAgreement();
    }

    @Test
    void aRebootDoesNotStopTheReplacementOfAVoterThatIsAway() {
        group.kill(absent);
        awaitAway(absent);
        group.hint.set(absent, 3);
        group.start(3);
        group.await(group.replica(leader).addMember(3));
        group.losePower(follower);
        group.runFor(2_000);
        group.start(follower);
        group.write(1);
        group.awaitAgreement();
        group.await(group.replica(group.leader()).removeMember(absent));
        assertThat(group.status(group.leader()).deactivated()).isEmpty();
        assertThat(group.status(group.leader()).members()).containsExactlyInAnyOrder(leader, follower, 3);
    }

    @Test
    void aReplacementVotesOnlyOnceItHasAppliedTheLogOrHasLongHadIt() {
        for (int node : List.of(3, 4)) {
            group.start(node);
            Diary diary = group.node(node).diary();
            diary.stalled = true;
            CompletableFuture<Void> added = group.replica(leader).addMember(node);
            group.runFor(10_000);
            assertThat(added).isNotDone();
            diary.stalled = node == 4;
            diary.wake.run();
            group.runFor(node == 4 ? 21_000 : 500);
            assertThat(added).isCompleted();
        }
    }

    @Test
    @KnownIssue(symptom = "the leaders] Expecting actual not to be empty")
    void aGroupServesThoughASecondRebootsJustAfterOneHasDied() {
        group.write(5);
        group.kill(absent);
        group.runFor(3_000);
        group.losePower(follower);
        group.start(follower);
        group.runFor(60_000);
        assertThat(group.leaders()).as("the leaders").isNotEmpty();
    }

    private void cutOffUntilAway() {
        group.simulation.network().cut(absent, leader);
        group.simulation.network().cut(absent, follower);
        awaitAway(absent);
    }

    private void awaitAway(int node) {
        group.await("it to be away", () -> group.status(leader).away().contains(node));
    }
}
