package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.testkit.KnownIssue;

/** A whole machine goes back by a moment, with the kernel's own record of its files, so that nothing on it shows that. */
class TracelessRestoreTest {
    private final Group group = Group.started(3);

    /** The leader's history goes on in the very term of the one that it has replaced. */
    @Test
    void aForkWithinOneTermThatIsBehindACheckpointHaltsTheReplicaThatKnowsBetter() {
        int leader = group.leader();
        int behind = group.followers().getFirst();
        int witness = group.followers().getLast();
        group.kill(behind);
        Snapshot disk = group.machine(leader).disk().snapshot();
        Snapshot memory = group.machine(leader).memory().snapshot();
        group.kill(leader);
        group.start(leader);
        group.write(30);
        group.runFor(500);
        long term = Objects.requireNonNull(group.raft(witness)).term();
        List<String> lines = List.copyOf(group.node(witness).diary().lines());
        group.kill(leader, witness);
        rewind(leader, disk, memory);
        group.start(behind);
        group.outgrowKeptLog();
        for (int round = 0; round < 3; round++) {
            group.write(50);
            group.await(group.replica(group.leader()).checkpoint());
        }
        group.runFor(200);
        assertThat(Objects.requireNonNull(group.raft(leader)).term()).isEqualTo(term);

        group.start(witness);
        group.awaitProblem(witness, "may have been acknowledged");
        assertThat(group.node(witness).diary().lines()).isEqualTo(lines);
    }

    /** The replica that lacks the last entry has heard from the leader since the snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatHasHeardOfItsLaterEntriesMakesTheRestoredMachineUnsure(boolean leaderIsRestored) {
        int leader = group.leader();
        int behind = group.followers().getFirst();
        int restored = leaderIsRestored ? leader : group.followers().getLast();
        int dead = leaderIsRestored ? group.followers().getLast() : leader;
        Snapshot disk = group.machine(restored).disk().snapshot();
        Snapshot memory = group.machine(restored).memory().snapshot();
        group.write(1);
        group.runFor(500);
        List.of(dead, restored).forEach(node -> group.simulation.network().cut(behind, node));
        group.write(1);
        List<String> lines = List.copyOf(group.node(leader).diary().lines());
        group.kill(dead, restored);
        rewind(restored, disk, memory);
        group.simulation.network().heal();
        group.assertNoLeader();

        group.start(dead);
        group.write(1);
        assertThat(group.node(group.leader()).diary().lines()).containsAll(lines);
    }

    /** The two that are left would be just the same if the entry had never left the leader. */
    @Test
    @KnownIssue(symptom = "\\[a leader\\] Expecting value to be false but was true")
    void theRestoredMachineElectsNobodyWhoIsBehind() {
        loseLastEntry();
        group.assertNoLeader();
    }

    /** A commit reaches the disk after its answer, so the leader cannot tell that it gave one. */
    @Test
    @KnownIssue(symptom = "\\[the old leader's phase\\] expected: HALTED but was: FOLLOWING")
    void aLeaderThatDiedAsItAnsweredKeepsThatEntry() {
        int leader = loseLastEntry();
        group.write(1);
        group.start(leader);
        group.runFor(5_000);
        assertThat(group.status(leader).phase()).as("the old leader's phase").isEqualTo(Phase.HALTED);
    }

    /** Returns the leader, which is stopped and alone holds an entry that it acknowledged. */
    private int loseLastEntry() {
        int leader = group.leader();
        int behind = group.followers().getFirst();
        int restored = group.followers().getLast();
        List.of(leader, restored).forEach(node -> group.simulation.network().cut(behind, node));
        Snapshot disk = group.machine(restored).disk().snapshot();
        Snapshot memory = group.machine(restored).memory().snapshot();
        group.write(1);
        group.machine(leader).losePower();
        group.kill(leader, restored);
        rewind(restored, disk, memory);
        group.simulation.network().heal();
        return leader;
    }

    private void rewind(int node, Snapshot disk, Snapshot memory) {
        group.checks = false;
        group.machine(node).disk().rewind(disk);
        group.machine(node).memory().rewind(memory);
        group.start(node);
    }
}
