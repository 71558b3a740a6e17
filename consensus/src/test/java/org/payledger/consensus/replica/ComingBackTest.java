package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;
import org.payledger.simulator.Machine;
import org.payledger.simulator.disk.SimulatedDisk;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.storage.files.Disk;

/** Replicas whose disks have forgotten something. */
class ComingBackTest {
    /** What happens to a stopped replica's machine, of which a copy was taken earlier. */
    enum Mishap {
        EMPTIED, OLD_COPY, OLD_COPY_AND_REBOOT, OLD_COPY_WITH_ITS_FRESHNESS_MARKER, FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT,
        LAST_SEGMENT_LOST_AND_REBOOT
    }

    private final Group group = Group.started(3);

    @ParameterizedTest
    @EnumSource
    void aReplicaThatForgotElectsNobodyWhileTheOnlyOtherOneIsBehind(Mishap mishap) throws IOException {
        Machine forgetful = group.machine(0);
        Snapshot disk = forgetful.disk().snapshot();
        Snapshot freshnessMarker = forgetful.memory().snapshot();
        group.kill(0, 1);
        group.start(0);
        group.write(30);
        group.runFor(6_000);
        group.kill(0, 2);
        group.hurt.add(0);
        if (mishap.name().endsWith("REBOOT")) forgetful.losePower();
        Path lastSegment = Disk.list(group.directory(0).log()).getLast();
        switch (mishap) {
            case EMPTIED -> forgetful.disk().erase();
            case OLD_COPY, OLD_COPY_AND_REBOOT, OLD_COPY_WITH_ITS_FRESHNESS_MARKER -> forgetful.disk().restore(disk);
            case FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT -> Group.flipBit(Disk.list(group.directory(0).log()).get(2), 30);
            case LAST_SEGMENT_LOST_AND_REBOOT -> Files.delete(lastSegment);
        }
        if (mishap == Mishap.OLD_COPY_WITH_ITS_FRESHNESS_MARKER) forgetful.memory().rewind(freshnessMarker);
        group.start(0);
        group.start(1);
        group.assertNoLeader();
        assertThat(group.status(0).phase()).isEqualTo(Phase.REJOINING);
        // Its restart is no way to become sure.
        group.kill(0);
        group.start(0);
        group.assertNoLeader();
        group.start(2);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aCopyThatIsOnlyASecondOldElectsNobodyThoughItsFreshnessMarkerComesWithIt() {
        group.simulation.network().cut(1, 0);
        group.simulation.network().cut(1, 2);
        group.runFor(2_000);
        Snapshot disk = group.machine(0).disk().snapshot();
        Snapshot freshnessMarker = group.machine(0).memory().snapshot();
        group.write(30);
        group.kill(0, 2);
        group.machine(0).disk().restore(disk);
        group.machine(0).memory().restore(freshnessMarker);
        group.start(0);
        group.simulation.network().heal();
        group.assertNoLeader();
        group.start(2);
        group.write(1);
        group.awaitAgreement();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void aRestoreThatLeavesNoTraceHaltsTheReplicaThatKnowsBetter(boolean othersCompact, boolean itCompacts) {
        Snapshot disk = group.machine(0).disk().snapshot();
        Snapshot freshnessMarker = group.machine(0).memory().snapshot();
        group.kill(1);
        group.write(30);
        if (itCompacts) compact(2);
        int lines = group.node(group.leader()).diary().lines().size();
        group.kill(0, 2);
        group.checks = false;
        group.machine(0).disk().restore(disk);
        group.machine(0).memory().rewind(freshnessMarker);
        group.start(0);
        group.start(1);
        group.write(1);
        if (othersCompact) {
            group.write(40);
            compact(group.leader());
        }
        group.start(2);
        group.awaitProblem(2, "may have been acknowledged");
        group.runFor(30_000);
        assertThat(group.status(2).phase()).isEqualTo(Phase.HALTED);
        group.kill(0, 1, 2);
        group.start(2);
        group.runFor(100);
        group.requestForce(2);
        group.write(1);
        assertThat(group.node(2).diary().lines()).hasSize(lines + 1);
    }

    @Test
    void aProcessRestartOrAShortPauseVotesAtOnceWithTheThirdNodeDead() {
        group.kill(0, 1, 2);
        group.runFor(3_000);
        group.start(0);
        group.start(1);
        group.write(1);
        group.node(0).process().pause();
        group.runFor(4_000);
        group.node(0).process().resume();
        group.write(1);
    }

    @Test
    void aLongPauseIsTakenForARestore() {
        group.kill(2);
        group.node(0).process().pause();
        group.runFor(6_000);
        group.node(0).process().resume();
        group.runFor(1_500);
        group.assertNoLeader();
        group.awaitProblem(0, "cannot prove that its disk is current, and waits to hear from nodes [2]");
        group.start(2);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void anUnsureReplicaThatWritesItsLogGetsNoFreshnessMarker() {
        List<Integer> followers = group.followers();
        int rebooted = followers.getFirst();
        group.losePower(rebooted, followers.getLast());
        group.start(rebooted);
        long before = Objects.requireNonNull(group.raft(group.leader())).log().last().index();
        group.await("a write", () -> {
            Raft raft = group.raft(rebooted);
            return raft != null && raft.log().synced() > before;
        });
        group.kill(rebooted);
        group.start(rebooted);
        group.runFor(2_500);
        group.assertNoLeader();
    }

    @Test
    void aLeaderThatLearnsThatItHasForgottenIsNotMadeSureByARestart() {
        int leader = group.leader();
        List<Integer> followers = group.followers();
        group.runFor(1_000);
        Raft raft = Objects.requireNonNull(group.raft(leader));
        var ofUnsentEntry = new Message.Ack(raft.term(), 1, new Voice(Trust.SURE, 1), raft.log().last().index() + 1);
        group.node(followers.getFirst()).replica().site.send(leader, Lineage.FIRST, ofUnsentEntry);
        group.await("doubt", () -> raft.trust() == Trust.UNSURE);
        followers.forEach(group::kill);
        group.runFor(1_000);
        group.kill(leader);
        group.start(leader);
        group.start(followers.getFirst());
        group.assertNoLeader();
    }

    @Test
    void aCopiedCheckpointSurvivesAKillAtAnyPointAndALaterPowerLoss() {
        for (int seed = 0; seed < 200; seed++) {
            Group small = new Group(seed, 3);
            small.checkpointLogBytes = 64 << 10;
            small.startAll();
            small.awaitAgreement();
            small.kill(2);
            small.runFor(1_500);
            small.outgrowKeptLog();
            for (int round = 0; round < 2; round++) {
                small.write(3);
                small.await(small.replica(small.leader()).checkpoint());
            }
            small.runFor(100);
            small.start(2);
            small.machine(2).crashAfter(seed % 40, false);
            small.runFor(500);
            small.kill(2);
            small.start(2);
            small.await("it to run", () -> small.raft(2) != null);
            small.losePower(2);
            small.start(2);
            small.awaitAgreement();
        }
    }

    @Test
    void aPowerLossEverywhereNeedsNoOperatorEvenIfOneDiskIsLost() {
        group.losePower(0, 1, 2);
        group.machine(1).disk().erase();
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aDiskThatWasFoundOldStaysMarkedThroughAReboot() {
        List<Snapshot> old = List.of(group.machine(0).disk().snapshot(), group.machine(1).disk().snapshot());
        group.kill(2);
        group.write(5);
        for (int node : List.of(0, 1)) {
            group.kill(0, 1);
            group.machine(node).disk().restore(old.get(node));
            group.start(node);
            group.awaitProblem(node, "has lost writes");
            group.losePower(node);
        }
        group.startAll();
        group.assertNoLeader();
    }

    @Test
    void anEmptyDiskIsFilledOnceTheSoundReplicaHasMendedTheOthersOldLog() throws IOException {
        group.kill(0, 1, 2);
        group.machine(0).disk().erase();
        group.hurt.add(1);
        Group.flipBit(Disk.list(group.directory(1).log()).get(1), 30);
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void emptyDisksNeverFoundAGroupAndDamagedFilesAreLeftAlone() throws IOException {
        group.kill(0, 1, 2);
        group.machine(0).disk().erase();
        group.hurt.add(1);
        Path segment = Disk.list(group.directory(1).log()).getLast();
        Group.flipBit(segment, 30);
        group.startAll();
        group.assertNoLeader();
        group.awaitProblem(0, "its disk is empty");
        group.kill(1);
        Group.flipBit(segment, 30);
        group.start(1);
        group.write(1);
        group.awaitAgreement();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFoundersGoOnWithoutTheThirdOnlyIfTheyKnowThatTheyAreNew(boolean known) {
        Group added = new Group(1, 0);
        added.hint.addAll(List.of(0, 1, 2));
        for (int node : added.hint) {
            if (node == 2 && known) added.write(1);
            if (node == 2 && !known) added.awaitProblem(0, "it is new, and waits to hear from nodes [2]");
            added.start(node, consensus -> consensus.found(Group.NUMBER, added.hint, known));
        }
        added.write(1);
        added.awaitAgreement();
    }

    @Test
    void aGroupIsFoundedWhereverAFounderDies() {
        for (int operations = 0; operations < 80; operations++) {
            Group added = new Group(operations, 0);
            added.hint.addAll(List.of(0, 1, 2));
            for (int node : List.of(0, 2))
                added.start(node, consensus -> consensus.found(Group.NUMBER, added.hint, true));
            int survived = operations / 2;
            boolean powerLoss = operations % 2 == 0;
            added.start(1, consensus -> {
                added.machine(1).crashAfter(survived, powerLoss);
                consensus.found(Group.NUMBER, added.hint, true);
                added.runFor(50);
                return CompletableFuture.completedFuture(true);
            });
            added.runFor(300);
            added.kill(1);
            added.start(1, consensus -> consensus.found(Group.NUMBER, added.hint, false));
            added.write(1);
            added.awaitAgreement();
        }
    }

    @Test
    void aFounderThatIsEmptiedAndFoundsAgainElectsNobodyWhoIsBehind() {
        group.kill(1);
        group.write(5);
        group.kill(0, 2);
        group.machine(0).disk().erase();
        group.start(0, consensus -> consensus.found(Group.NUMBER, group.hint, false));
        group.start(1);
        group.assertNoLeader();
        group.start(2);
        group.write(1);
        group.awaitAgreement();
    }

    /** Has a node give up the start of its log. */
    private void compact(int node) {
        for (int round = 0; round < 2; round++) {
            group.write(50);
            group.await(group.replica(node).checkpoint());
        }
        group.runFor(200);
    }

    @Test
    void foundersThatWereGivenDifferentListsEndWithTheFirstLeaders() {
        Group group = new Group(1, 3);
        group.machine(2).disk().erase();
        Group.io(() -> group.directory(2).found(2, List.of(1, 2, 3), null, 1));
        group.checks = false;
        group.startAll();
        group.write(1);
        group.awaitAgreement();
        assertThat(group.status(2).members()).containsExactly(0, 1, 2);
    }

    @Test
    void aCopyFromBeforeAnEarlierRestoreIsNotTakenForTheLogThatHasAsManyWrites() {
        Group group = Group.started(3);
        int node = group.followers().getFirst();
        SimulatedDisk disk = group.machine(node).disk();
        var early = disk.snapshot();
        group.write(40);
        group.runFor(1_000);
        var late = disk.snapshot();
        long writes = markedWrites(group, node);
        group.kill(node);
        disk.restore(early);
        group.start(node);
        group.awaitAgreement();
        while (markedWrites(group, node) < writes) {
            var answer = group.propose(group.leader(), 0);
            group.await("a write", () -> answer.isDone() || markedWrites(group, node) == writes);
        }
        group.kill(node);
        assertThat(markedWrites(group, node)).isEqualTo(writes);

        disk.restore(late);
        group.start(node);
        group.await("its files to be open", () -> group.raft(node) != null);
        assertThat(Objects.requireNonNull(group.raft(node)).trust()).isNotEqualTo(Trust.SURE);
    }

    private static long markedWrites(Group group, int node) {
        long writes = 0;
        for (String name : List.of("", ".other")) {
            Path file = group.machine(node).memory().root().resolve("witness/group-" + Group.NUMBER + name);
            try {
                ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
                if (bytes.hasRemaining()) writes = Math.max(writes, bytes.getLong(bytes.limit() - 2 * Long.BYTES));
            } catch (IOException _) {
                // An unsure replica has no freshness marker.
            }
        }
        return writes;
    }
}
