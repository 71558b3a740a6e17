package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;

/** A group that a forced quorum has left with one voter, and disks from that time. */
class SoleVoterTest {
    private final Group group = Group.started(3);

    @BeforeEach
    void forceNodeZero() {
        group.losePower(1, 2);
        group.machine(1).disk().erase();
        group.machine(2).disk().erase();
        group.runFor(2_000);
        group.requestForce(0);
        group.write(1);
    }

    @Test
    void anOldDiskThatIsCutOffDoesNotLead() {
        Snapshot old = group.machine(0).disk().snapshot();
        join(1, 2);
        group.write(40);
        group.losePower(0);
        group.machine(0).disk().restore(old);
        group.simulation.network().cut(0, 1);
        group.simulation.network().cut(0, 2);
        group.start(0);
        group.awaitProblem(0, "waits for nodes [1, 2] to say that they hold no more");
        group.runFor(20_000);
        assertThat(group.leaders()).doesNotContain(0);
        group.simulation.network().heal();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void anOldDiskDoesNotLeadWhileTheOthersWaitForIt() {
        Snapshot old = group.machine(0).disk().snapshot();
        join(1, 2);
        group.write(40);
        group.losePower(0, 1, 2);
        group.machine(0).disk().restore(old);
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void anOldDiskDoesNotElectALearnerThatWasLeftBehind() {
        Snapshot old = group.machine(0).disk().snapshot();
        group.start(1);
        // Without answers that it can count, the leader never makes it a voter.
        group.lost = letter -> letter.from() == 1 && letter.message() instanceof Message.Ack;
        group.replica(0).addMember(1);
        group.await("a learner", () -> {
            Raft raft = group.raft(1);
            return raft != null && raft.log().members().learners().contains(1) && raft.log().synced() > 1;
        });
        group.kill(1);
        group.lost = _ -> false;
        group.await(group.replica(0).removeMember(1));
        join(2);
        group.write(40);
        group.losePower(0, 2);
        group.machine(0).disk().restore(old);
        group.start(0);
        group.start(1);
        group.assertNoLeader();
    }

    @Test
    void aQuickRestartCostsNothing() {
        group.kill(0);
        group.start(0);
        group.write(1);
    }

    @Test
    void afterARebootASoleVoterGoesOnOnceEveryNodeHasSaidThatItHoldsNoMore() {
        group.bystanders.add(3);
        group.losePower(0);
        group.startAll();
        group.assertNoLeader();
        group.awaitProblem(0, "waits for nodes [3]");
        group.startWithoutReplica(3);
        group.write(1);
        assertThat(group.status(0).forcedQuorums()).isOne();
    }

    @Test
    void afterARebootASoleVoterGoesOnByANewForceRequest() {
        group.losePower(0);
        group.start(0);
        group.assertNoLeader();
        group.requestForce(0);
        group.write(1);
        assertThat(group.node(0).diary().lines()).hasSize(5);
    }

    @Test
    void aPowerLossAtAnyPointOfTheRepairNeedsNoOperator() {
        for (int millis = 0; Objects.requireNonNull(group.raft(group.leader())).log().members().voters()
                .size() < 2; millis++) {
            group.startAll();
            group.replica(group.leader()).addMember(1);
            group.propose(group.leader(), 0);
            group.runFor(millis);
            group.losePower(0, 1, 2);
            group.startAll();
            group.write(1);
        }
        assertThat(group.history(group.leader()).isKeptBy(group.node(group.leader()).diary())).isTrue();
    }

    private void join(Integer... nodes) {
        for (int node : List.of(nodes)) {
            group.start(node);
            group.await(group.replica(group.leader()).addMember(node));
        }
    }
}
