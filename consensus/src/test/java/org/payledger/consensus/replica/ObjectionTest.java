package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Trust;
import org.payledger.net.Service;
import org.payledger.storage.files.Disk;

/** A request to force a quorum is declined while any node may run, or may hold more of the log. */
class ObjectionTest {
    /** Node 2 is stopped and lacks entries, which 0 and 1 hold. */
    private static Group withLaggard() {
        Group group = Group.started(3);
        group.kill(2);
        group.write(30);
        group.runFor(1_000);
        return group;
    }

    private static void requestForceOnLaggard(Group group) {
        group.start(2);
        group.runFor(2_000);
        group.requestForce(2, List.of(0));
        group.assertNoLeader();
    }

    @Test
    void aPeerThatIsHaltedByItsDiskObjectsAndKeepsItsEntries() {
        Group group = withLaggard();
        group.machine(1).disk().failWrites(_ -> true);
        group.propose(group.leader(), 0);
        group.await("a halt", () -> group.status(1).phase() == Phase.HALTED);
        group.losePower(0);
        // It now fails as it opens its files, too.
        group.machine(1).disk().failReads(() -> true);
        requestForceOnLaggard(group);
        group.awaitProblem(2, "node 1 has files that it cannot use (its disk failed");

        group.machine(1).disk().failWrites(_ -> false);
        group.machine(1).disk().failReads(() -> false);
        group.write(1);
        assertThat(group.node(group.leader()).diary().lines()).hasSizeGreaterThan(33);
    }

    @Test
    void aPeerWithDamagedFilesObjectsUntilItIsStopped() throws IOException {
        Group group = withLaggard();
        group.losePower(0, 1);
        group.hurt.add(1);
        Group.flipBit(Disk.list(group.directory(1).log()).getFirst(), 40);
        group.start(1);
        requestForceOnLaggard(group);
        group.awaitProblem(2, "node 1 has files that it cannot use");

        group.kill(1);
        group.requestForce(2);
        assertThat(group.leader()).isEqualTo(2);
    }

    @Test
    void aPeerThatStillKeepsItsOldFilesWhileItIsRebuiltObjects() throws IOException {
        Group group = withLaggard();
        group.losePower(0, 1);
        group.directory(1).renew(1, Lineage.FIRST, 1);
        group.start(1);
        requestForceOnLaggard(group);
        group.awaitProblem(2, "it was being rebuilt");
    }

    @Test
    void aNodeThatHasNotOpenedItsReplicaDoesNotAgree() {
        Group group = withLaggard();
        group.losePower(0, 1);
        group.startWithoutReplica(1);
        requestForceOnLaggard(group);
        group.runFor(110_000);
        group.awaitProblem(2, "node 1 has not yet opened its files");
    }

    @Test
    void aNodeThatWasTakenForGoneAndIsStartingIsWaitedFor() {
        Group group = withLaggard();
        group.losePower(0, 1);
        group.machine(1).start(1);
        group.start(2);
        group.runFor(2_000);
        group.requestForce(2, List.of(0, 1));
        group.assertNoLeader();
    }

    @Test
    void aPeerOfTheReleaseBeforeThatSaysItHasNothingMayBeHalted() {
        Group group = withLaggard();
        group.losePower(0, 1);
        group.machine(1).start(1).network().serve(Service.RECOVERY,
                (_, _, responder) -> responder.reply(Wire.ANSWERS.encode(Request.Answer.HAS_NOTHING)));
        requestForceOnLaggard(group);
        group.awaitProblem(2, "cannot tell an empty disk from a halted replica");
    }

    @Test
    void aNodeThatAnotherSurvivorHearsIsNotGone() {
        Group group = Group.started(5);
        group.simulation.network().cut(0, 2);
        group.kill(0, 1);
        group.write(30);
        group.losePower(3, 4);
        group.lost = _ -> true;
        group.start(0);
        group.start(1);
        group.runFor(2_000);
        group.requestForce(0, List.of(2, 3, 4));
        group.assertNoLeader();
        group.awaitProblem(0, "node 1 still hears node 2");
    }

    @Test
    void peersThatHaveAgreedAndAreThenCutOffAreNotOverruled() {
        Group group = Group.started(3);
        int requested = group.followers().getFirst();
        group.lost = _ -> true;
        group.runFor(2_000);
        group.requestForce(requested, List.of());
        group.runFor(1_500);
        group.hint.stream().filter(node -> node != requested)
                .forEach(node -> group.simulation.network().cut(requested, node));
        group.lost = _ -> false;
        group.write(3);
        group.runFor(20_000);
        assertThat(group.status(requested).forcedQuorums()).isZero();
    }

    @Test
    void peersThatHaveAgreedForGoodElectNobodyThemselves() {
        Group group = Group.started(3);
        group.lost = _ -> true;
        group.runFor(2_000);
        group.requestForce(0, List.of());
        group.await("the force request", () -> group.status(0).forcedQuorums() == 1);
        group.simulation.network().cut(0, 1);
        group.simulation.network().cut(0, 2);
        group.lost = _ -> false;
        group.runFor(10_000);
        assertThat(group.leaders()).containsExactly(0);
    }

    @Test
    void aForceRequestThatIsDeclinedCostsNoPeerItsVote() {
        Group group = Group.started(3);
        group.lost = _ -> true;
        group.simulation.network().cut(0, 2);
        group.runFor(2_000);
        group.requestForce(0, List.of());
        group.awaitProblem(0, "the nodes [2] do not answer");
        assertThat(Objects.requireNonNull(group.raft(1)).trust()).isEqualTo(Trust.SURE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatHasMovedToOtherNodesIsNotOverruled(boolean cutOff) {
        Group group = Group.started(3);
        group.await(group.replica(group.leader()).transferLeadership(1));
        group.awaitAgreement();
        group.kill(0);
        group.bystanders.addAll(List.of(3, 4, 5));
        for (int node : group.bystanders) {
            group.start(node);
            group.await(group.replica(1).addMember(node));
        }
        group.await(group.replica(1).removeMember(0));
        group.await(group.replica(1).removeMember(2));
        group.kill(1, 2);
        group.write(3);
        group.lost = letter -> letter.from() == 0 && letter.message() instanceof Message.VoteRequest;
        if (cutOff) group.bystanders.forEach(node -> group.simulation.network().cut(0, node));
        group.start(0);
        group.runFor(2_000);
        group.requestForce(0, List.of(1, 2));
        group.awaitProblem(0, cutOff ? "the nodes [3, 4, 5] do not answer" : "knows a leader");
    }

    /** Node 3 joined and was removed while node 0 was down, so neither node 0's log nor its roster names it. */
    @Test
    void aNodeThatWasRemovedAndHasMoreObjectsUntilItIsStopped() {
        Group group = Group.started(3);
        group.await(group.replica(group.leader()).transferLeadership(1));
        group.awaitAgreement();
        group.kill(0);
        group.start(3);
        group.await(group.replica(1).addMember(3));
        group.write(30);
        group.kill(1, 2);
        group.lost = _ -> true;
        group.start(0);
        group.runFor(2_000);
        group.requestForce(0, List.of(1, 2));
        group.assertNoLeader();
        group.awaitProblem(0, "node 3 has more");

        group.kill(3);
        group.requestForce(0, List.of(1, 2));
        assertThat(group.leader()).isZero();
    }

    @Test
    void aSilentNodeThatIsKnownToHaveNoPartInTheGroupIsNotWaitedFor() {
        Group group = Group.started(3);
        group.bystanders.add(3);
        group.hintIsCertain = true;
        group.losePower(1, 2);
        group.runFor(2_000);
        group.requestForce(0, List.of(1, 2));
        assertThat(group.leader()).isZero();
    }

    @Test
    void aForceRequestWaitsWhileANodeKnowsOfOthers() {
        Group group = Group.started(3);
        group.bystanders.add(3);
        group.betterInformed.add(3);
        group.startWithoutReplica(3);
        group.losePower(1, 2);
        group.runFor(2_000);
        group.requestForce(0, List.of(1, 2));
        group.assertNoLeader();
        group.betterInformed.add(0);
        assertThat(group.leader()).isZero();
    }
}
