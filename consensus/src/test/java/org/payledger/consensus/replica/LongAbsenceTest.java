package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.RaftLog;
import org.payledger.storage.files.Disk;

/** A voter that has been deactivated for long catches up from the old log that the others have kept on their disks. */
class LongAbsenceTest {
    private static final int ENTRY_BYTES = 15 << 10;

    private final Group group = new Group(1, 3);
    private final int absent;

    LongAbsenceTest() {
        group.checkpointLogBytes = 64 << 10;
        group.logRoomBytes = 64 << 20;
        group.startAll();
        group.write(3);
        group.awaitAgreement();
        absent = group.followers().getFirst();
        group.losePower(absent);
        group.awaitDeactivated(absent);
        writeEntries(200, ENTRY_BYTES);
    }

    @Test
    void itCopiesNothingAndTheOldLogThenGoes() throws IOException {
        for (int node : group.running()) {
            assertThat(indexedBytes(node)).isLessThan(4 * group.checkpointLogBytes);
            assertThat(shelvedBytes(node)).isGreaterThan(150 * ENTRY_BYTES);
        }

        assertThat(returnsAsCopy()).isFalse();

        group.runFor(3_000);
        for (int node : group.running())
            assertThat(shelvedBytes(node)).isZero();
    }

    @Test
    void theOldLogOutlastsALossOfPowerAndAChangeOfLeader() {
        int heir = group.followers().getFirst();
        group.losePower(heir);
        group.start(heir);
        group.write(1);
        group.awaitAgreement();
        assertThat(indexedBytes(heir)).isLessThan(4 * group.checkpointLogBytes);
        writeEntries(50, ENTRY_BYTES);
        group.await(group.replica(group.leader()).transferLeadership(heir));
        assertThat(group.leader()).isEqualTo(heir);

        assertThat(returnsAsCopy()).isFalse();
    }

    @Test
    void theOldLogOutlastsARestartOfAllThatKnewHowFarItWas() {
        group.running().forEach(group::losePower);

        group.startAll();
        group.awaitAgreement();

        assertThat(group.replica(absent).origin().isCopy()).isFalse();
    }

    @Test
    void theOldLogGoesOnceItHasNoRoom() throws IOException {
        group.logRoomBytes = 100 * ENTRY_BYTES;
        group.runFor(3_000);
        writeEntries(50, ENTRY_BYTES);

        for (int node : group.running())
            assertThat(shelvedBytes(node)).isZero();
        assertThat(returnsAsCopy()).isTrue();
    }

    @Test
    void aReplicaWhoseDiskIsShortOfRoomGivesTheOldLogUpBeforeItWrites() throws IOException {
        int follower = group.followers().getFirst();
        group.kill(follower);
        group.logRoomBytes = -1;
        group.machine(follower).disk().setFull(true);

        group.start(follower);
        group.runFor(100);

        assertThat(shelvedBytes(follower)).isLessThanOrEqualTo(8 * group.checkpointLogBytes);
    }

    @Test
    void theOldLogGoesAfterADay() throws IOException {
        int leader = group.leader();

        sleep(leader, Duration.ofHours(23));
        assertThat(shelvedBytes(leader)).isPositive();
        sleep(leader, Duration.ofHours(1));

        assertThat(shelvedBytes(leader)).isZero();
    }

    @Test
    void damageToTheOldLogCostsOnlyACopy() throws IOException {
        List<Path> files = shelved(group.leader());
        Group.flipBit(files.get(files.size() / 2), 10);

        assertThat(returnsAsCopy()).isTrue();
        assertThat(group.running()).noneMatch(node -> group.replica(node).isDamaged());
    }

    @Test
    void itIsSentNoMoreThanItCanApplyAndIsOfferedACheckpointIfItAppliesNothing() {
        writeEntries(80, 400 << 10);
        group.start(absent);
        group.node(absent).diary().stalled = true;

        group.runFor(15_000);
        assertThat(indexedBytes(absent)).isBetween(8L << 20, 18L << 20);
        assertThat(group.bulkRequests).isZero();

        group.await("a copy", () -> group.bulkRequests > 0);
        group.node(absent).diary().stalled = false;
        group.node(absent).diary().wake.run();
        group.awaitAgreement();
    }

    /** Lets time pass with no heartbeats to simulate. */
    private void sleep(int node, Duration time) {
        group.running().stream().filter(other -> other != node).forEach(group::kill);
        group.node(node).process().pause();
        group.scheduler.runFor(time);
        group.node(node).process().resume();
        group.runFor(3_000);
    }

    private void writeEntries(int count, int bytes) {
        for (int i = 0; i < count; i++) {
            assertThat(group.await(group.propose(group.leader(), bytes))).isTrue();
            group.runFor(60);
        }
    }

    private boolean returnsAsCopy() {
        group.start(absent);
        group.awaitAgreement();
        return group.replica(absent).origin().isCopy();
    }

    private long indexedBytes(int node) {
        RaftLog log = Objects.requireNonNull(group.raft(node)).log();
        return log.bytesBetween(log.base().index(), log.last().index());
    }

    private List<Path> shelved(int node) throws IOException {
        Path shelf = group.directory(node).log().resolve("shelf");
        return Files.exists(shelf) ? Disk.filesUnder(shelf) : List.of();
    }

    private long shelvedBytes(int node) throws IOException {
        long bytes = 0;
        for (Path file : shelved(node))
            bytes += Files.size(file);
        return bytes;
    }
}
