package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.payledger.storage.files.Disk;

/** A follower needs a checkpoint, and its disk is too small for that beside its outdated one. */
class CopyRoomTest {
    private static final int LINE_BYTES = 2 << 10;

    private final Group group = new Group(1, 3);
    private final int leader;
    private final int away;
    private final int third;
    private final AtomicLong leastFreeBytes = new AtomicLong(Long.MAX_VALUE);

    CopyRoomTest() {
        group.version = Request.Copying.VERSION;
        group.checkpointLogBytes = 16 << 10;
        group.storedLineBytes = LINE_BYTES;
        group.startAll();
        writeLines(400);
        group.awaitAgreement();
        leader = group.leader();
        away = group.followers().getFirst();
        third = group.followers().getLast();
        group.await(group.replica(away).checkpoint());
        group.runFor(1_000);
        group.kill(away);
        group.awaitDeactivated(away);
        writeLines(100);
    }

    @Test
    void itGivesUpItsOutdatedStateAndNeverFillsItsDisk() {
        returnOnADiskOf(1.7);

        group.awaitAgreement();

        assertThat(leastFreeBytes.get()).isPositive();
        assertThat(group.status(away).problem()).isNull();
    }

    @Test
    void itKeepsItsStateWhileNoPeerHasSoundFiles() throws IOException {
        for (int node : List.of(leader, third)) {
            group.await(group.replica(node).checkpoint());
            group.runFor(1_000);
            group.hurt.add(node);
            for (Path file : Disk.filesUnder(group.directory(node).checkpoints().directory())) {
                if (file.endsWith("lines-1000000")) Group.flipBit(file, 3);
            }
        }
        returnOnADiskOf(1.7);
        group.awaitProblem(away, "lacks room");
        group.runFor(8_000);

        assertThat(group.node(away).diary().lines()).hasSize(400);
        assertThat(leastFreeBytes.get()).isPositive();
    }

    @Test
    void ifTheCopyCouldNeverFitItSaysSoAndGoesOnOnceThereIsRoom() {
        returnOnADiskOf(1.1);
        group.awaitProblem(away, "lacks room");
        group.runFor(20_000);
        assertThat(group.node(away).diary().lines()).hasSize(400);
        assertThat(leastFreeBytes.get()).isPositive();

        group.freeBytes = _ -> Long.MAX_VALUE;
        group.awaitAgreement();
        assertThat(group.status(away).problem()).isNull();
    }

    @Test
    void theLogThatIsKeptForACopyLeavesHalfOfTheFreeDisk() {
        group.machine(away).setDiskDelay(Duration.ofMillis(400));
        group.machine(away).disk().erase();
        Path log = group.directory(leader).log();
        long room = 8 * group.checkpointLogBytes;
        group.freeBytes = node -> node == leader ? room - bytesUnder(log.resolve("shelf")) : Long.MAX_VALUE;
        group.start(away);
        group.await("a copy", () -> !group.node(away).diary().verified.isEmpty());
        for (int step = 0; step < 30; step++) {
            writeLines(8);
            group.runFor(200);
            assertThat(bytesUnder(log.resolve("shelf"))).isLessThan(room);
        }
    }

    /** @param times its size, as a multiple of the outdated checkpoint's */
    private void returnOnADiskOf(double times) {
        group.cramped.add(away);
        Path own = group.directory(away).checkpoints().directory();
        long size = (long) (times * bytesUnder(own));
        Path leftovers = group.directory(away).leftovers();
        group.freeBytes = node -> node == away ? size - bytesUnder(own) - bytesUnder(leftovers) : Long.MAX_VALUE;
        group.start(away);
        // A diary's later checkpoints share no files, as a store's do, so only the copy is watched.
        group.scheduler.checkAfterEachEvent(() -> {
            if (!group.replica(away).origin().isCopy())
                leastFreeBytes.accumulateAndGet(group.freeBytes.applyAsLong(away), Math::min);
        });
    }

    private void writeLines(int lines) {
        for (int line = 0; line < lines; line++)
            assertThat(group.await(group.propose(group.leader(), LINE_BYTES))).isTrue();
    }

    @Test
    void theWantedLogThatIsStillIndexedFillsNoDiskEither() {
        var alone = new Group(1, 1);
        alone.checkpointLogBytes = 256 << 10;
        alone.freeBytes = _ -> 7 * alone.checkpointLogBytes - bytesUnder(alone.directory(0).log());
        alone.start(0);
        alone.node(0).diary().logWantedAfter = 0;
        for (int entry = 0; entry < 300; entry++) {
            assertThat(alone.await(alone.propose(alone.leader(), 10 << 10))).isTrue();
            alone.runFor(100);
            assertThat(alone.freeBytes.applyAsLong(0)).as("the room after entry %d", entry).isPositive();
        }
    }

    private static long bytesUnder(Path directory) {
        try {
            return Disk.bytesUnder(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
