package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;
import org.payledger.storage.files.Disk;

/** What a replica keeps between checkpoints must not add up with the number of replicas on its node. */
class CheckpointerTest {
    private final Group group = new Group(1, 1);

    CheckpointerTest() {
        group.checkpointLogBytes = 128 << 20;
        group.startAll();
        group.awaitAgreement();
    }

    @Test
    void wantedEntriesOutlastTheirIndexAndALossOfPower() throws IOException {
        group.write(1);
        Position read = Objects.requireNonNull(group.raft(0)).log().last();
        for (int run = 0; run < 3; run++) {
            group.losePower(0);
            group.start(0);
            group.node(0).diary().logWantedAfter = read.index();
            group.node(0).diary().logCacheBytes = 10 * 128;
            group.awaitAgreement();
            group.write(200);
            group.runFor(1000);
        }
        RaftLog log = Objects.requireNonNull(group.raft(0)).log();
        assertThat(log.last().index() - log.base().index()).isLessThan(100);
        Path shelf = group.directory(0).log().resolve("shelf");
        assertThat(Disk.list(shelf)).isNotEmpty();

        var end = new LogMark(0, 0, 0, 0, log.last().index(), 0, new byte[0]);
        while (read.index() < end.index()) {
            var reading = group.replica(0).appliedLog().read(read.index(), read.hash(), end, 4096);
            group.await("the entries", reading::isDone);
            for (LogEntry entry : reading.join().orElseThrow())
                read = Entry.after(read, entry.term(), Entry.Kind.values()[entry.kind()], entry.data()).position();
        }
        assertThat(read).isEqualTo(log.last());

        group.node(0).diary().logWantedAfter = read.index();
        group.runFor(1000);
        assertThat(Disk.list(shelf)).isEmpty();
    }

    @Test
    void theWantedLogMayTakeAllTheRoomThatAnAbsentPeerWouldGet() {
        var roomy = new Group(1, 1);
        roomy.checkpointLogBytes = 16 << 10;
        roomy.logRoomBytes = 64 << 20;
        roomy.start(0);
        roomy.node(0).diary().logWantedAfter = 0;
        for (int entry = 0; entry < 100; entry++) {
            assertThat(roomy.await(roomy.propose(roomy.leader(), 10 << 10))).isTrue();
            roomy.runFor(100);
        }

        RaftLog log = Objects.requireNonNull(roomy.raft(0)).log();
        assertThat(log.base().index()).isGreaterThan(50);
        assertThat(log.oldest()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"100000000, true", "100000, false"})
    void beyondThatRoomItStaysOnlyWhileAsMuchOfTheDiskIsFree(long freeBytes, boolean isKept) {
        var tight = new Group(1, 1);
        tight.checkpointLogBytes = 512 << 10;
        tight.freeBytes = _ -> freeBytes;
        tight.start(0);
        tight.node(0).diary().logWantedAfter = 0;
        tight.node(0).diary().logCacheBytes = 10 * 128;
        for (int entry = 0; entry < 200; entry++) {
            assertThat(tight.await(tight.propose(tight.leader(), 10 << 10))).isTrue();
            tight.runFor(100);
        }

        RaftLog log = Objects.requireNonNull(tight.raft(0)).log();
        assertThat(log.base().index()).isGreaterThan(50);
        assertThat(log.oldest() == 1).isEqualTo(isKept);
    }

    @Test
    void theIndexOfManySmallEntriesKeepsToTheReplicasShareOfTheHeap() {
        group.node(0).diary().logCacheBytes = 100 * 128;
        for (int i = 0; i < 100; i++) {
            group.write(10);
            group.runFor(100);
            RaftLog log = Objects.requireNonNull(group.raft(0)).log();
            assertThat(log.last().index() - log.base().index()).isLessThan(300);
        }
    }
}
