package org.payledger.consensus.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.storage.files.Disk;

/** A whole machine goes back by a moment, with the kernel's own record of its files, so that nothing on it shows that. */
class TracelessRestoreTest {
    private final Group group = Group.started(3);

    @Test
    void aForkWithinOneTermThatIsBehindACheckpointHaltsTheReplicaThatKnowsBetter() {
        int witness = forkBehindACheckpoint();
        List<String> lines = List.copyOf(group.node(witness).diary().lines());
        group.start(witness);
        group.awaitProblem(witness, "may have been acknowledged");
        assertThat(group.node(witness).diary().lines()).isEqualTo(lines);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shows nothing", "is damaged", "is not replayed yet"})
    void theForkIsNoticedThoughTheStateCannotShowIt(String state) {
        group.version = 7;
        int witness = forkBehindACheckpoint();
        group.start(witness);
        group.node(witness).diary().hidesEnding = state.equals("shows nothing");
        group.node(witness).diary().hasRottenEnding = state.equals("is damaged");
        group.node(witness).diary().stalled = state.equals("is not replayed yet");
        group.awaitProblem(witness, "may have been acknowledged");
        assertThat(group.status(witness).phase()).isEqualTo(Phase.HALTED);
    }

    @Test
    void theForkIsNoticedThoughNobodyRemembersHowFarTheReplicaHadGot() {
        group.version = 7;
        group.checkpointLogBytes = 4 << 20;
        group.kill(0, 1, 2);
        group.startAll();
        for (int round = 0; round < 90; round++) {
            group.write(1);
            for (int entry = 0; entry < 100; entry++)
                group.propose(group.leader(), 0);
        }
        group.awaitAgreement();
        int witness = forkBehindACheckpoint();
        group.start(witness);
        group.node(witness).diary().hidesEnding = true;
        group.awaitProblem(witness, "may have been acknowledged");
    }

    @Test
    void withNoHashToGoByTheStatesAreComparedOnlyAfterTheReplay() {
        int witness = forkBehindACheckpoint();
        group.start(witness);
        Diary diary = group.node(witness).diary();
        diary.stalled = true;
        group.runFor(5_000);
        diary.stalled = false;
        diary.wake.run();
        group.awaitProblem(witness, "may have been acknowledged");
    }

    @Test
    void aHistoryThatCannotBeComparedAtAllIsKeptAndReported() throws IOException {
        int witness = forkBehindACheckpoint();
        String last = group.node(witness).diary().lines().getLast();
        group.start(witness);
        group.node(witness).diary().hasRottenEnding = true;
        group.awaitProblem(witness, "kept in /data/set-aside/group-7-unchecked-");
        group.await("its return", () -> group.status(witness).caughtUp());
        assertThat(Disk.filesUnder(group.data(witness).resolve("set-aside"))).anySatisfy(
                file -> assertThat(new String(Files.readAllBytes(file), ISO_8859_1)).contains(last));
        Disk.deleteTree(group.data(witness).resolve("set-aside"));
        group.await("the end of the alarm", () -> group.status(witness).problem() == null);
    }

    @Test
    void aReplicaThatWasOnlyAwayRaisesNoAlarmThoughItsEndingIsDamaged() {
        group.version = 7;
        int away = group.followers().getFirst();
        group.runFor(200);
        group.write(5);
        group.kill(away);
        leaveTheLogBehind();
        group.start(away);
        group.node(away).diary().hasRottenEnding = true;
        group.awaitAgreement();
        group.runFor(2_000);
        assertThat(group.replica(away).origin().isCopy()).isTrue();
        assertThat(group.status(away).problem()).isNull();
    }

    /** The leader's history goes on in the very term of the one that it has replaced. Returns the stopped node that knows better. */
    private int forkBehindACheckpoint() {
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
        group.kill(leader, witness);
        rewind(leader, disk, memory);
        group.start(behind);
        leaveTheLogBehind();
        assertThat(Objects.requireNonNull(group.raft(leader)).term()).isEqualTo(term);
        return witness;
    }

    private void leaveTheLogBehind() {
        group.outgrowKeptLog();
        for (int round = 0; round < 3; round++) {
            group.write(50);
            group.await(group.replica(group.leader()).checkpoint());
        }
        group.runFor(200);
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
    void theRestoredMachineHelpsToElectALeaderThatLacksOnlyTheLastEntry() {
        group.write(3);
        List<String> earlier = List.copyOf(group.node(group.leader()).diary().lines());
        int dead = loseLastEntry();
        String lost = group.node(dead).diary().lines().getLast();
        group.write(1);
        assertThat(group.node(group.leader()).diary().lines()).startsWith(earlier.toArray(String[]::new))
                .hasSize(earlier.size() + 1).doesNotContain(lost);
    }

    @Test
    void aLeaderThatDiedAsItAnsweredKeepsThatEntry() {
        int leader = loseLastEntry();
        group.write(1);
        group.start(leader);
        group.runFor(5_000);
        assertThat(group.status(leader).phase()).as("the old leader's phase").isEqualTo(Phase.HALTED);
    }

    /** The leader goes back, and the follower that applied its last entry loses power at that moment. */
    @Test
    void aFollowerThatDiedAsItAppliedAnEntryKeepsIt() {
        int leader = group.leader();
        int behind = group.followers().getFirst();
        int witness = group.followers().getLast();
        List.of(leader, witness).forEach(node -> group.simulation.network().cut(behind, node));
        Snapshot disk = group.machine(leader).disk().snapshot();
        Snapshot memory = group.machine(leader).memory().snapshot();
        group.hastened = 2;
        group.propose(leader, 0);
        group.await("the entry", () -> group.node(witness).diary().lines().size() == 4);
        group.losePower(witness);
        group.kill(leader);
        rewind(leader, disk, memory);
        group.simulation.network().heal();
        group.write(1);
        group.start(witness);
        group.awaitProblem(witness, "may have been acknowledged");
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
