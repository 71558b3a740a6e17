package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;
import org.payledger.simulator.Machine;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.storage.files.Disk;

/** Replicas whose disks have forgotten something, or fail. */
class ComingBackTest {
    /** What happens to a stopped replica's machine, of which a copy was taken earlier. */
    enum Mishap {
        EMPTIED, OLD_COPY, OLD_COPY_AND_REBOOT, OLD_COPY_WITH_ITS_WITNESS, FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT,
        LAST_SEGMENT_LOST_AND_REBOOT
    }

    private final Group group = Group.started(3);

    @ParameterizedTest
    @EnumSource
    void aReplicaThatForgotElectsNobodyWhileTheOnlyOtherOneIsBehind(Mishap mishap) throws IOException {
        Machine forgetful = group.machine(0);
        Snapshot disk = forgetful.disk().snapshot();
        Snapshot witness = forgetful.memory().snapshot();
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
            case OLD_COPY, OLD_COPY_AND_REBOOT, OLD_COPY_WITH_ITS_WITNESS -> forgetful.disk().restore(disk);
            case FLIPPED_BIT, FLIPPED_BIT_AND_REBOOT -> flipBit(Disk.list(group.directory(0).log()).get(2), 30);
            case LAST_SEGMENT_LOST_AND_REBOOT -> Files.delete(lastSegment);
        }
        if (mishap == Mishap.OLD_COPY_WITH_ITS_WITNESS) forgetful.memory().restore(witness);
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

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void aRestoreThatLeavesNoTraceHaltsTheReplicaThatKnowsBetter(boolean othersCompact, boolean itCompacts) {
        Snapshot disk = group.machine(0).disk().snapshot();
        Snapshot witness = group.machine(0).memory().snapshot();
        group.kill(1);
        group.write(30);
        if (itCompacts) compact(2);
        int lines = group.node(group.leader()).diary().lines().size();
        group.kill(0, 2);
        group.checks = false;
        group.machine(0).disk().restore(disk);
        group.machine(0).memory().restore(witness);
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
        group.order(2);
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
    void anUnsureReplicaThatWritesItsLogGetsNoWitness() {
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
    void aCopiedCheckpointSurvivesAKillAtAnyPointAndALaterPowerLoss() {
        for (int seed = 0; seed < 200; seed++) {
            Group small = new Group(seed, 3);
            small.startAll();
            small.awaitAgreement();
            small.kill(2);
            small.runFor(1_500);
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
    void emptyDisksNeverFoundAGroupAndDamagedFilesAreLeftAlone() throws IOException {
        group.kill(0, 1, 2);
        group.machine(0).disk().erase();
        group.hurt.add(1);
        Path segment = Disk.list(group.directory(1).log()).get(1);
        flipBit(segment, 30);
        group.startAll();
        group.assertNoLeader();
        group.awaitProblem(0, "its disk is empty");
        group.kill(1);
        flipBit(segment, 30);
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

    @Test
    void aFullDiskHaltsAReplicaThatIsStillSureWhenThereIsRoomAgain() {
        group.kill(2);
        int sick = group.leader();
        group.machine(sick).disk().failWrites(_ -> true);
        group.propose(sick, 0);
        group.awaitProblem(sick, "its disk failed");
        group.runFor(20_000);
        group.machine(sick).disk().failWrites(_ -> false);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void anIoErrorInTheStateMachineKeepsTheLog() throws IOException {
        int sick = group.followers().getFirst();
        Path segment = Disk.list(group.directory(sick).log()).getFirst();
        group.node(sick).diary().failure = new UncheckedIOException(new IOException("planted: permission denied"));
        group.write(1);
        group.awaitProblem(sick, "permission denied");
        group.scheduler.checkAfterEachEvent(() -> {
            Raft raft = group.raft(sick);
            assertThat(raft == null || raft.trust() == Trust.SURE).as("it is still a sure voter").isTrue();
        });
        group.awaitAgreement();
        assertThat(Files.exists(segment)).isTrue();
    }

    @Test
    void aStateMachineThatFailsIsRebuiltOnlyIfTheOthersCanDoWithoutIt() {
        int sick = group.followers().getFirst();
        group.replica(sick).halt("planted");
        group.await("a rebuild", () -> String.valueOf(group.status(sick).problem()).contains("catching up"));
        group.awaitAgreement();
        group.running().forEach(node -> group.node(node).diary().failure = new IllegalStateException("planted"));
        group.write(2);
        group.awaitAgreement();
    }

    @Test
    void aCheckpointThatFinishesAfterAHaltIsNotTakenForTheNextOne() {
        int node = group.followers().getFirst();
        Diary diary = group.node(node).diary();
        var first = new CompletableFuture<Void>();
        diary.gate = first;
        group.replica(node).checkpoint();
        group.runFor(200);
        diary.failure = new UncheckedIOException(new IOException("planted"));
        group.write(6);
        group.await("a restart", () -> diary.restores == 2);
        group.awaitAgreement();
        diary.gate = null;
        diary.afterWriting = () -> {
            first.complete(null);
            var later = new CompletableFuture<Void>();
            group.node(node).loop().schedule(TimeUnit.MILLISECONDS.toNanos(200), () -> later.complete(null));
            return later;
        };
        group.await(group.replica(node).checkpoint());
        group.kill(node);
        group.start(node);
        group.awaitAgreement();
    }

    @Test
    void aStateThatIsNotAtItsManifestsIndexIsDamage() throws IOException {
        group.await(group.replica(0).checkpoint());
        group.kill(0);
        group.hurt.add(0);
        Checkpoints checkpoints = group.directory(0).checkpoints();
        Manifest manifest = checkpoints.latest(_ -> Manifest.NONE);
        Diary.write(checkpoints.filesOf(manifest).resolve("index"), List.of(Long.toString(manifest.index() + 1)));
        group.start(0);
        group.awaitProblem(0, "holds the state as of entry");
        group.awaitAgreement();
    }

    @Test
    void aDamagedCheckpointIsNotSpreadAndIsRepairedFromPeers() throws IOException {
        Group small = new Group(1, 3);
        small.checkpointLogBytes = 32 << 10;
        small.startAll();
        small.awaitAgreement();
        int laggard = small.followers().getFirst();
        small.kill(laggard);
        small.write(60);
        small.runFor(500);
        int sender = small.leader();
        small.hurt.add(sender);
        Checkpoints checkpoints = small.directory(sender).checkpoints();
        flipBit(checkpoints.filesOf(checkpoints.latest(_ -> Manifest.NONE)).resolve("lines-1000000"), 3);
        small.start(laggard);
        small.awaitProblem(sender, "fails its checksum");
        small.write(1);
        small.awaitAgreement();
    }

    @Test
    void swappedDataIsNamedAndNeitherUsedNorDeleted() throws IOException {
        group.kill(0, 1);
        Snapshot first = group.machine(0).disk().snapshot();
        group.machine(0).disk().restore(group.machine(1).disk().snapshot());
        group.machine(1).disk().restore(first);
        group.startAll();
        group.awaitProblem(0, "holds the data of node 1, and this is node 0");
        group.awaitProblem(1, "holds the data of node 0, and this is node 1");
        assertThatThrownBy(() -> group.await(group.node(0).consensus().delete(Group.NUMBER)))
                .hasMessageContaining("data of node 1");
        assertThat(group.directory(0).hasLog()).isTrue();
    }

    @Test
    void aWitnessThatCannotBeWrittenStopsNothing() {
        group.kill(0, 1, 2);
        group.hint.forEach(node -> group.machine(node).memory().failWrites(_ -> true));
        group.startAll();
        group.write(3);
        group.awaitAgreement();
    }

    @Test
    void anOldCopyThatSpeaksInANodesNameMakesItDiscardNothing() throws IOException {
        int node = group.followers().getFirst();
        int leader = group.leader();
        Path segment = Disk.list(group.directory(node).log()).getFirst();
        long term = Objects.requireNonNull(group.raft(leader)).term();
        for (int i = 0; i < 20; i++) {
            var reject = new Message.Reject(term, Integer.MAX_VALUE, new Voice(Trust.DAMAGED, i), 0);
            group.node(node).loop().execute(() -> group.node(node).replica().site.send(leader, Lineage.FIRST, reject));
            group.write(1);
        }
        group.awaitAgreement();
        assertThat(group.node(node).diary().restores).isOne();
        assertThat(Files.exists(segment)).isTrue();
    }

    /** Has a node give up the start of its log. */
    private void compact(int node) {
        for (int round = 0; round < 2; round++) {
            group.write(50);
            group.await(group.replica(node).checkpoint());
        }
        group.runFor(200);
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 4;
        Files.write(file, bytes);
    }
}
