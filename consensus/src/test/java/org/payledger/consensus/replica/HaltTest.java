package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;
import org.payledger.runtime.Loop;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;
import org.payledger.storage.files.Disk;

/** Replicas whose disks or state machines fail while they run, or whose files are not what they should be. */
class HaltTest {
    private final Group group = Group.started(3);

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

    /** A file that rotted before its checkpoint was taken has the checksum that the manifest lists. */
    @Test
    void rotThatOnlyTheStateMachineSeesDoesNotKeepTheOthersWaitingAfterAPowerLoss() {
        int sick = group.followers().getFirst();
        group.await("a checkpoint", group.replica(sick).checkpoint()::isDone);
        group.hurt.add(sick);
        group.losePower(0, 1, 2);
        group.startAll();
        group.node(sick).diary().findsRot = true;
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aStateMachineThatFailsIsRebuiltOnlyIfTheOthersCanDoWithoutIt() {
        int sick = group.followers().getFirst();
        group.replica(sick).reportDamage("planted");
        group.await("a rebuild", () -> String.valueOf(group.status(sick).problem()).contains("catching up"));
        group.awaitAgreement();
        group.running().forEach(node -> group.node(node).diary().failure = new IllegalStateException("planted"));
        group.write(2);
        group.awaitAgreement();
    }

    @Test
    void aLeaderWhoseStateIsWrongServesNoMoreUntilItIsRebuilt() throws IOException {
        int wrong = group.leader();
        group.node(wrong).diary().lines().set(0, "forged");
        int absent = group.followers().getFirst();
        group.kill(absent);
        group.replica(wrong).rebuild("planted");
        group.awaitProblem(wrong, "planted");
        group.assertNoLeader();
        assertThat(group.directory(wrong).hasLog()).isTrue();
        group.start(absent);
        group.write(1);
        group.awaitAgreement();
        assertThat(group.node(wrong).diary().lines()).doesNotContain("forged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCheckFindsDamageThatOnlyARestartWouldMeet(boolean inLog) throws IOException {
        int sick = group.followers().getFirst();
        group.write(5);
        group.await("a checkpoint", group.replica(sick).checkpoint()::isDone);
        group.runFor(500);
        assertThat(check(group, sick)).isEmpty();

        ReplicaDirectory directory = group.directory(sick);
        Path file = inLog
                ? Disk.list(directory.log()).getFirst()
                : Disk.list(directory.checkpoints().directory()).getFirst().resolve("manifest");
        group.hurt.add(sick);
        Group.flipBit(file, 40);
        assertThat(check(group, sick)).get().asString().contains(file + " is damaged");
        group.await("a rebuild", () -> String.valueOf(group.status(sick).problem()).contains("catching up"));
        group.awaitAgreement();
        assertThat(check(group, sick)).isEmpty();
    }

    @Test
    void aLoneReplicaReportsADamagedLogAndGoesOn() throws IOException {
        Group alone = Group.started(1);
        alone.write(1);
        Group.flipBit(Disk.list(alone.directory(0).log()).getFirst(), 40);
        assertThat(check(alone, 0)).isPresent();
        alone.write(1);
    }

    private static Optional<String> check(Group group, int node) {
        CompletableFuture<Optional<String>> damage = group.replica(node).checkFiles();
        group.await("the check", damage::isDone);
        return damage.join();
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
        small.outgrowKeptLog();
        small.write(60);
        small.runFor(500);
        int sender = small.leader();
        small.hurt.add(sender);
        Checkpoints checkpoints = small.directory(sender).checkpoints();
        Group.flipBit(checkpoints.filesOf(checkpoints.latest(_ -> Manifest.NONE)).resolve("lines-1000000"), 3);
        small.start(laggard);
        small.awaitProblem(sender, "fails its checksum");
        small.write(1);
        small.awaitAgreement();
    }

    @Test
    void noReplicaDiscardsItsFilesWhileThePeersCopiesAreDamagedToo() throws IOException {
        Group small = withCheckpoints();
        int first = small.followers().getFirst();
        for (int node : small.hint)
            flipABitOfTheCheckpoint(small, node);
        small.node(first).diary().failure = new IllegalStateException("planted");
        small.write(1);
        small.runFor(20_000);
        small.write(1);
        for (int node : small.hint)
            assertThat(Files.exists(small.directory(node).leftovers())).isFalse();
        assertThat(small.running().stream().map(node -> small.status(node).problem()))
                .anyMatch(problem -> problem != null && problem.contains("fails its checksum"));
    }

    @Test
    void aReplicaThatCannotOpenItsFilesKeepsThemWhileNoLeaderHasSoundOnes() throws IOException {
        Group small = withCheckpoints();
        int first = small.followers().getFirst();
        small.kill(first);
        for (int node : small.hint)
            flipABitOfTheCheckpoint(small, node);
        small.start(first);
        small.runFor(20_000);
        small.write(1);
        assertThat(Files.exists(small.directory(first).leftovers())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneSoundReplicaRebuildsTheOtherTwo(int sound) throws IOException {
        Group small = withCheckpoints();
        for (int node : small.hint) {
            if (node == sound) continue;
            flipABitOfTheCheckpoint(small, node);
            small.replica(node).reportDamage("planted");
        }
        small.await("both rebuilds", () -> small.hint.stream().allMatch(node -> node == sound
                || (small.node(node).diary().restores > 1 && small.status(node).caughtUp()
                        && small.status(node).problem() == null)));
        small.write(1);
        small.awaitAgreement();
        for (int node : small.hint)
            assertThat(check(small, node)).isEmpty();
    }

    @Test
    void aReplicaWhoseStateIsWrongStaysStoppedAfterARestart() {
        int wrong = group.followers().getFirst();
        group.hurt.add(wrong);
        group.kill(group.followers().getLast());
        group.replica(wrong).rebuild("planted");
        group.runFor(2_000);
        group.kill(wrong);
        group.start(wrong);
        group.assertNoLeader();
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aDamagedLeaderThatCannotCommitAfterAPowerLossMakesWay(int behind) throws IOException {
        Group small = withCheckpoints();
        int damaged = (behind + 1) % 3;
        int sound = (behind + 2) % 3;
        small.kill(behind);
        small.outgrowKeptLog();
        small.write(60);
        small.runFor(2_000);
        small.losePower(0, 1, 2);
        small.lost = letter -> letter.from() == sound && letter.message() instanceof Message.VoteRequest
                && !String.valueOf(small.status(damaged).problem()).contains("checksum");
        small.startAll();
        small.await("its files to be open", () -> small.raft(damaged) != null);
        flipABitOfTheCheckpoint(small, damaged);
        small.write(1);
    }

    @Test
    void aFileThatRottedBeforeItsCheckpointWasTakenIsNotSpread() {
        Group small = withCheckpoints();
        small.hurt.clear();
        int laggard = small.followers().getFirst();
        int sender = small.leader();
        small.hurt.add(sender);
        small.kill(laggard);
        small.node(sender).diary().afterWriting = () -> small.node(sender).loop().offload(Loop.Workers.BACKGROUND,
                () -> {
                    for (Path draft : Disk.list(small.directory(sender).checkpoints().directory())) {
                        if (draft.toString().contains("draft")) Group.flipBit(draft.resolve("files/lines-1000000"), 3);
                    }
                    return true;
                });
        small.outgrowKeptLog();
        small.write(60);
        small.start(laggard);
        small.awaitProblem(sender, "fails its own checksum");
        small.await("the laggard", () -> small.status(laggard).caughtUp());
    }

    private static Group withCheckpoints() {
        Group small = new Group(1, 3);
        small.checkpointLogBytes = 32 << 10;
        small.hurt.addAll(small.hint);
        small.startAll();
        small.write(60);
        small.runFor(2_000);
        return small;
    }

    private static void flipABitOfTheCheckpoint(Group group, int node) throws IOException {
        Checkpoints checkpoints = group.directory(node).checkpoints();
        Group.flipBit(checkpoints.filesOf(checkpoints.latest(_ -> Manifest.NONE)).resolve("lines-1000000"), 3);
        // This state machine writes every file anew, so another checkpoint would mend it.
        group.node(node).diary().gate = new CompletableFuture<>();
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
        assertThatThrownBy(() -> group.await(group.node(0).consensus().delete(Group.NUMBER, group.hint)))
                .hasMessageContaining("data of node 1");
        assertThat(group.directory(0).hasLog()).isTrue();
    }

    @Test
    void aFreshnessMarkerThatCannotBeWrittenStopsNothing() {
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
}
