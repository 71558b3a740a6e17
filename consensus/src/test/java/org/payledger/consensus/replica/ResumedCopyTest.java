package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;

/** A slow copy of a checkpoint ends, and repeats no work, whatever happens to the group meanwhile. */
class ResumedCopyTest {
    private static final int FILES = 100;

    private final Group group = new Group(1, 3);
    private final int copier;
    private final int source;
    private final int third;
    private final Position offered;

    ResumedCopyTest() {
        group.version = Request.Copying.VERSION;
        group.checkpointLogBytes = 64 << 10;
        group.logRoomBytes = 64 << 20;
        group.startAll();
        group.write(FILES * Diary.LINES_PER_FILE);
        group.awaitAgreement();
        source = group.leader();
        copier = group.followers().getFirst();
        third = group.followers().getLast();

        group.kill(copier);
        group.machine(copier).disk().erase();
        group.machine(copier).setDiskDelay(Duration.ofMillis(100));
        group.start(copier);
        group.await("a quarter of the files", () -> verified().size() > FILES / 4);
        offered = Objects.requireNonNull(raft(copier).wantedCheckpoint());
    }

    @Test
    void itEndsThoughTheLogGrowsFarBeyondWhatIsIndexed() {
        growLog(40);
        assertThat(raft(source).log().base().index()).isGreaterThan(offered.index());
        assertThat(raft(copier).wantedCheckpoint()).isEqualTo(offered);

        finish();

        assertThat(verified()).doesNotHaveDuplicates().hasSizeBetween(FILES - 2, FILES + 2);
        assertThat(group.node(copier).diary().restores).isEqualTo(2);
    }

    @Test
    void afterALossOfPowerItReadsNoFileAgainThatItHadChecked() {
        List<String> before = List.copyOf(verified().subList(0, FILES / 5));
        group.losePower(copier);
        growLog(10);

        group.start(copier);
        finish();

        assertThat(verified()).doesNotContainAnyElementsOf(before).hasSizeLessThan(FILES * 5 / 6);
    }

    @Test
    void afterAChangeOfLeaderItGoesOnFromTheSamePeer() {
        growLog(5);
        group.await(group.replica(source).transferLeadership(third));
        growLog(10);
        assertThat(raft(copier).wantedCheckpoint()).isNotNull().isNotEqualTo(offered);

        finish();

        assertThat(group.replica(copier).origin().node()).isEqualTo(source);
        assertThat(group.node(copier).diary().restores).isEqualTo(2);
    }

    @Test
    void itTurnsToTheLeaderIfThatPeerHasADamagedFile() throws IOException {
        Path files = group.directory(source).checkpoints().directoryOf(offered.index()).resolve("files");
        group.lost = letter -> letter.to() == copier;
        group.runFor(3_000);
        group.await(group.replica(source).transferLeadership(third));
        group.hurt.add(source);
        Group.flipBit(files.resolve("lines-1000950"), 3);
        group.lost = _ -> false;

        finish();

        assertThat(group.replica(copier).origin().node()).isEqualTo(third);
    }

    @Test
    void itTurnsToTheLeaderIfThatLacksTheLogAfterTheCheckpoint() {
        group.await(group.replica(source).transferLeadership(third));
        group.logRoomBytes = 0;
        growLog(40);
        group.runFor(6_000);

        finish();

        assertThat(group.replica(copier).origin().node()).isEqualTo(third);
        assertThat(group.node(copier).diary().restores).isEqualTo(2);
    }

    private void growLog(int stretches) {
        for (int i = 0; i < stretches; i++) {
            assertThat(group.await(group.propose(group.leader(), 80 << 10))).isTrue();
            group.runFor(120);
        }
    }

    private void finish() {
        group.machine(copier).setDiskDelay(Duration.ofMillis(1));
        group.awaitAgreement();
    }

    private List<String> verified() {
        return group.node(copier).diary().verified;
    }

    private Raft raft(int node) {
        return Objects.requireNonNull(group.raft(node));
    }
}
