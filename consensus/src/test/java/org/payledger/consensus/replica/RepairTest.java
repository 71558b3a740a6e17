package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.migration.EarlierFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.UnreadableFile;

/** Damage beside another fault, and sectors that the disk cannot read. */
class RepairTest {
    enum Harm {
        MANIFEST, MISSING_FILE, RECENT_LOG
    }

    private static final String FIRST_LINE = "line 1 ";

    private final Group group = new Group(1, 3);

    RepairTest() {
        group.startAll();
        group.awaitAgreement();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWithDamageInItsLogLetsTheSoundReplicaFillANewDisk(boolean unreadable) throws IOException {
        int damaged = group.leader();
        int replaced = group.followers().getFirst();
        writePastTheCache();
        spoilTheFirstLine(damaged, unreadable);
        group.kill(replaced);
        group.machine(replaced).disk().erase();
        group.start(replaced);
        group.runFor(20_000);
        group.write(1);
        group.awaitAgreement();
        assertWell(damaged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatCannotReadWhatItsOnlyFollowerLacksSendsACheckpoint(boolean unreadable) throws IOException {
        int damaged = group.leader();
        int behind = group.followers().getFirst();
        int dead = group.followers().getLast();
        group.lost = letter -> letter.to() == behind;
        writePastTheCache();
        spoilTheFirstLine(damaged, unreadable);
        group.kill(dead);
        group.lost = _ -> false;
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aLeaderThatFindsItsOwnLogDamagedMakesWayForOneThatCanRebuildAPeer() throws IOException {
        int leader = group.leader();
        int sick = group.followers().getFirst();
        writePastTheCache();
        spoilTheFirstLine(leader, false);
        group.replica(sick).reportDamage("planted");
        group.awaitProblem(leader, "is damaged");
        group.runFor(60_000);
        assertWell(leader);
        assertWell(sick);
    }

    @Test
    void aReplicaThatCannotReadItsLogAtTheStartIsRebuilt() throws IOException {
        int sick = group.followers().getFirst();
        writePastTheCache();
        group.kill(sick);
        spoilTheFirstLine(sick, true);
        group.start(sick);
        group.awaitProblem(sick, "cannot read");
        group.awaitAgreement();
        assertWell(sick);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToOldLogOnTwoReplicasIsLeftBehindAtAStart(boolean unreadable) throws IOException {
        writePastTheCache();
        group.awaitAgreement();
        group.hint.forEach(node -> group.await(group.replica(node).checkpoint()));
        writePastTheCache();
        group.losePower(0, 1, 2);
        spoilTheFirstLine(1, unreadable);
        spoilTheFirstLine(2, unreadable);
        group.startAll();

        group.write(1);
        group.awaitAgreement();
        group.runFor(60_000);
        group.hint.forEach(this::assertWell);
    }

    @ParameterizedTest
    @EnumSource
    void oneSoundReplicaMendsTwoThatCannotStart(Harm harm) throws IOException {
        group.hint.forEach(node -> group.await(group.replica(node).checkpoint()));
        writePastTheCache();
        group.awaitAgreement();
        group.losePower(0, 1, 2);
        spoil(1, harm);
        spoil(2, harm);
        group.startAll();

        group.write(1);
        group.awaitAgreement();
        group.runFor(60_000);
        group.hint.forEach(this::assertWell);
        assertThat(group.hint).allMatch(node -> group.replica(node).origin().node() == 0);
    }

    @Test
    void oneSoundReplicaMendsOneThatLagsBesideOneWhoseLogIsDamaged() throws IOException {
        int sound = group.leader();
        int behind = group.followers().getFirst();
        int torn = group.followers().getLast();
        group.await(group.replica(behind).checkpoint());
        group.kill(behind);
        group.await(group.propose(sound, 1));
        group.write(3);
        long last = group.replica(sound).lastIndex();
        group.kill(sound, torn);
        spoil(behind, Harm.MANIFEST);
        spoil(torn, Harm.RECENT_LOG);
        group.startAll();

        group.write(1);
        group.awaitAgreement();
        group.runFor(60_000);
        group.hint.forEach(this::assertWell);
        assertThat(group.replica(behind).lastIndex()).isGreaterThan(last);
    }

    @Test
    void replicasThatAreMendedByOneThatLagsKeepWhatItLacks() throws IOException {
        int behind = group.followers().getFirst();
        List<Integer> damaged = List.of(group.leader(), group.followers().getLast());
        group.lost = letter -> letter.to() == behind;
        group.write(3);
        damaged.forEach(node -> group.await(group.replica(node).checkpoint()));
        long last = group.replica(group.leader()).lastIndex();
        group.kill(0, 1, 2);
        for (int node : damaged)
            spoil(node, Harm.MANIFEST);
        group.lost = _ -> false;
        group.startAll();

        group.write(1);
        group.awaitAgreement();
        assertThat(group.replica(behind).lastIndex()).isGreaterThan(last);
    }

    @Test
    void aReplicaThatLacksTheDamagedEntriesMendsNobody() throws IOException {
        int behind = group.followers().getFirst();
        List<Integer> damaged = List.of(group.leader(), group.followers().getLast());
        group.kill(behind);
        writePastTheCache();
        for (int node : damaged) {
            group.kill(node);
            spoil(node, Harm.RECENT_LOG);
        }
        List<Path> files = Disk.list(group.directory(damaged.getFirst()).log());
        group.startAll();

        group.runFor(60_000);
        assertThat(damaged).allSatisfy(node -> assertThat(group.status(node).problem()).contains("is damaged"));
        assertThat(Disk.list(group.directory(damaged.getFirst()).log())).isEqualTo(files);
    }

    @Test
    void oneSoundReplicaMendsTwoWhoseLastLogFileIsDamaged() throws IOException {
        group.await(group.propose(group.leader(), 1));
        group.write(3);
        group.awaitAgreement();
        group.kill(0, 1, 2);
        spoil(1, Harm.RECENT_LOG);
        spoil(2, Harm.RECENT_LOG);
        group.startAll();

        group.write(1);
        group.awaitAgreement();
        group.hint.forEach(this::assertWell);
    }

    @Test
    void aCrashAsACopyReplacesTheCheckpointsLeavesTheCopy() throws IOException {
        group.write(3);
        group.awaitAgreement();
        group.await(group.replica(1).checkpoint());
        group.kill(1);
        Checkpoints checkpoints = group.directory(1).checkpoints();
        long index = checkpoints.latest(new EarlierFiles()::manifest).index();
        Path copy = checkpoints.beginReplacement().directory();
        Files.createDirectories(copy.resolveSibling("old"));
        Files.move(checkpoints.directory(), copy);

        assertThat(checkpoints.latest(new EarlierFiles()::manifest).index()).isPositive().isEqualTo(index);
    }

    @Test
    void theyKeepTheLaterEntriesThatItLacks() throws IOException {
        int behind = group.followers().getFirst();
        List<Integer> damaged = List.of(group.leader(), group.followers().getLast());
        group.await(group.propose(group.leader(), 1));
        group.write(2);
        group.awaitAgreement();
        group.kill(behind);
        group.write(3);
        long acknowledged = group.status(group.leader()).appliedIndex();
        for (int node : damaged) {
            group.kill(node);
            spoil(node, Harm.RECENT_LOG);
        }
        group.startAll();

        assertThat(group.status(group.leader()).appliedIndex()).isGreaterThan(acknowledged);
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void damageToLogThatNoCheckpointCoversIsKept() throws IOException {
        group.hint.forEach(node -> group.await(group.replica(node).checkpoint()));
        writePastTheCache();
        group.awaitAgreement();
        group.kill(0, 1, 2);
        spoilTheFirstLine(1, false);
        List<Path> files = Disk.list(group.directory(1).log());
        group.start(1);

        group.awaitProblem(1, "is damaged");
        assertThat(Disk.list(group.directory(1).log())).isEqualTo(files);
    }

    @Test
    void disksThatAllFailTheirReadsForAWhileLoseNothing() {
        group.write(3);
        group.kill(0, 1, 2);
        group.hint.forEach(node -> group.machine(node).disk().failReads(() -> true));
        group.startAll();
        group.runFor(60_000);
        group.hint.forEach(node -> group.machine(node).disk().failReads(() -> false));
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void aReadThatFailsOnceIsReportedAndThenForgotten() throws IOException {
        int node = group.leader();
        Path segment = Disk.list(group.directory(node).log()).getFirst();
        var failure = new UnreadableFile(segment, 0, 1, new IOException("planted"));
        group.machine(node).disk().failReads(() -> true);
        assertThat(group.replica(node).reportFault(new UncheckedIOException(failure))).isTrue();
        group.awaitProblem(node, "cannot read " + segment);
        group.machine(node).disk().failReads(() -> false);
        group.runFor(20_000);
        assertWell(node);
        assertThat(group.node(node).diary().restores).isOne();
    }

    @Test
    void aReplicaThatCannotApplyAnEntryKeepsItsVoteUntilItCanBeRebuilt() {
        int damaged = group.leader();
        int dead = group.followers().getFirst();
        group.write(3);
        group.await(group.replica(damaged).checkpoint());
        group.kill(dead);
        group.hurt.add(damaged);
        group.node(damaged).diary().rottenLine = 4;
        group.write(5);
        group.runFor(20_000);
        group.scheduler.checkAfterEachEvent(() -> {
            if (group.running().contains(dead)) return;
            assertThat(Objects.requireNonNull(group.raft(damaged)).trust()).isEqualTo(Trust.SURE);
            assertThat(group.status(damaged).caughtUp()).isFalse();
        });
        group.write(5);
        assertThat(group.status(damaged).problem()).contains("is damaged");
        var checkpoint = group.replica(damaged).checkpoint();
        group.await("a refusal to save half of an entry", checkpoint::isCompletedExceptionally);

        group.await(group.replica(group.leader()).transferLeadership(damaged));
        group.write(1);
        group.start(dead);
        group.awaitAgreement();
        assertWell(damaged);
    }

    private void writePastTheCache() {
        for (int i = 0; i < 10; i++)
            assertThat(group.await(group.propose(group.leader(), 20_000))).isTrue();
        group.runFor(50);
    }

    private void spoil(int node, Harm harm) throws IOException {
        group.hurt.add(node);
        if (harm == Harm.RECENT_LOG) {
            spoilTheFirstLine(node, false);
            return;
        }
        for (Path file : Disk.filesUnder(group.directory(node).checkpoints().directory())) {
            if (harm == Harm.MANIFEST && file.endsWith("manifest")) Group.flipBit(file, 10);
            if (harm == Harm.MISSING_FILE && !file.endsWith("manifest")) Files.delete(file);
        }
    }

    private void spoilTheFirstLine(int node, boolean unreadable) throws IOException {
        group.hurt.add(node);
        for (Path segment : Disk.list(group.directory(node).log())) {
            int at = new String(Files.readAllBytes(segment), StandardCharsets.ISO_8859_1).indexOf(FIRST_LINE);
            if (at < 0) continue;
            if (unreadable) group.machine(node).disk().breakSector(segment, at);
            else
                Group.flipBit(segment, at);
            return;
        }
        throw new AssertionError("the log lacks the first line");
    }

    private void assertWell(int node) {
        assertThat(group.status(node).problem()).isNull();
        assertThat(group.await(group.replica(node).checkFiles())).isEmpty();
    }
}
