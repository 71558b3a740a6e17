package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.JournalPage;

/** The loop that owns a store neither touches the disk nor waits for it. */
class NeverBlocksTest {
    private static final int MEMORY_BYTES = 1 << 20;

    private final SimulatedStore node = new SimulatedStore(1, MEMORY_BYTES);
    private final LsmStore store = node.open("store");
    private int rows;

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Long.BYTES).putLong(row * 0x9E3779B97F4A7C15L).array();
    }

    private CompletableFuture<Void> writeUntilThereIsNoRoom() {
        var woken = new CompletableFuture<Void>();
        return node.onLoop(() -> {
            for (; store.hasRoom(() -> woken.complete(null)); rows++) {
                store.put(Table.CLAIMS, key(rows), key(rows));
                store.append(key(rows));
            }
            return woken;
        });
    }

    @Test
    void aDiskThatHangsStopsTheWriterWithinItsBudgetAndWakesItAfterwards() {
        node.machine.setDiskHangs(true);
        CompletableFuture<Void> woken = writeUntilThereIsNoRoom();
        node.runFor(60_000);
        assertThat(woken).isNotDone();
        assertThat(store.usage().bufferBytes()).isLessThan(MEMORY_BYTES);
        node.machine.setDiskHangs(false);
        node.await(woken);
        node.settle(store);
        assertThat(store.hasRoom(() -> {})).isTrue();
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void flushesGetTheLoopsPriorityBeforeTheyStopTheWriterAndOnlyWhileTheyAreBehind() {
        store.close();
        List<Loop.Workers> used = new ArrayList<>();
        LsmStore watched = node.open("watched", used::add);
        for (; watched.usage().bufferBytes() < MEMORY_BYTES / 2; rows++) {
            assertThat(watched.hasRoom(() -> {})).isTrue();
            watched.put(Table.CLAIMS, key(rows), key(rows));
        }
        assertThat(watched.hasRoom(() -> {})).isTrue();
        node.settle(watched);
        assertThat(used).contains(Loop.Workers.URGENT);

        watched.advance(1, 0, Long.MAX_VALUE);
        assertThat(watched.hasRoom(() -> {})).isTrue();
        node.runFor(1000);
        assertThat(watched.hasRoom(() -> {})).isTrue();
        used.clear();
        watched.put(Table.CLAIMS, key(rows), key(rows));
        node.await(watched.checkpoint(1, node.path("checkpoint")));
        assertThat(used).containsOnly(Loop.Workers.BACKGROUND);
    }

    @Test
    void aFlushThatFailsWakesTheWriterToTellIt() {
        node.machine.disk().setFull(true);
        node.await(writeUntilThereIsNoRoom());
        assertThatThrownBy(() -> store.hasRoom(() -> {})).hasMessageContaining("No space left");
    }

    @Test
    void aTableThatFitsIsReadFromMemoryAfterAStartAndLaterFlushes() {
        for (int row = 0; row < 200; row++)
            store.put(Table.SPANS, key(row), key(row));
        node.await(store.checkpoint(1, node.path("first")));
        store.close();
        LsmStore started = node.open("store");
        started.delete(Table.SPANS, key(0));
        node.await(started.checkpoint(2, node.path("second")));
        node.onLoop(() -> {
            started.advance(1, 0, Long.MAX_VALUE);
            Keys keys = new Keys();
            for (int row = 0; row < 5_000; row++)
                keys.add(key(row), 0, Long.BYTES);
            assertThat(started.prefetch(Table.SPANS, keys)).isTrue();
            for (int row = 0; row < 5_000; row++)
                assertThat(started.get(Table.SPANS, key(row))).isEqualTo(row > 0 && row < 200 ? key(row) : null);
            started.scan(Table.SPANS, Bytes.NONE, (_, _) -> ++rows > 0);
            return true;
        });
        assertThat(rows).isEqualTo(199);
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void aRowThatWasFoundInMemoryStaysThereUntilItsEntryIsApplied() {
        store.put(Table.CLAIMS, key(1), key(1));
        CompletableFuture<Void> flushed = store.export(node.path("first"));
        Keys keys = new Keys();
        keys.add(key(1), 0, Long.BYTES);
        assertThat(store.hasRoom(() -> {}) && store.prefetch(Table.CLAIMS, keys)).isTrue();
        node.await(flushed);
        store.put(Table.CLAIMS, key(2), key(2));
        node.await(store.export(node.path("second")));
        assertThat(node.onLoop(() -> {
            store.advance(1, 0, Long.MAX_VALUE);
            return store.find(Table.CLAIMS, key(1), Long.BYTES, new Slice());
        })).isTrue();
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void aStoreWithMemoryToSpareReadsItsLatestKeysAndStatesFromMemoryAfterTheirFlush() {
        var large = new SimulatedStore(1, 1 << 30);
        LsmStore roomy = large.open("store");
        List<Table> tables = List.of(Table.CLAIMS, Table.RESULTS, Table.STATES);
        Keys keys = new Keys();
        for (int row = 0; row < 2; row++) {
            for (Table table : tables)
                roomy.put(table, key(row), key(row));
            large.await(roomy.export(large.path("at" + row)));
        }
        assertThat(roomy.hasRoom(() -> {})).isTrue();
        for (Table table : tables) {
            keys.clear();
            for (int row = 0; row < 3; row++)
                keys.add(key(row), 0, Long.BYTES);
            assertThat(roomy.prefetch(table, keys)).isFalse();
            assertThat(List.of(keys.isCold(0), keys.isCold(1), keys.isCold(2))).containsExactly(true, false, false);
            assertThat(List.of(keys.isAbsent(1), keys.isAbsent(2))).containsExactly(false, true);
            assertThat(large.onLoop(() -> roomy.get(table, key(1)))).isEqualTo(key(1));
        }
        assertThat(large.machine.disk().usesOnLoops()).isZero();
    }

    @Test
    void theJournalsLatestFlushesStayInMemoryAsFarAsTheyFit() {
        int memoryBytes = 16 << 20;
        var large = new SimulatedStore(1, memoryBytes);
        LsmStore roomy = large.open("store");
        int recordsPerFlush = 4 * JournalPage.RECORDS;
        for (int flush = 0; flush < 5; flush++) {
            for (int record = 0; record < recordsPerFlush; record++)
                roomy.append(new byte[memoryBytes / 18 / recordsPerFlush]);
            large.await(roomy.export(large.path("at" + flush)));
            roomy.advance(flush, 0, Long.MAX_VALUE);
        }
        assertThat(IntStream.range(0, 5).mapToObj(flush -> roomy.prefetchRecord(1L + (long) flush * recordsPerFlush)))
                .containsExactly(false, false, true, true, true);
    }

    @Test
    void rowsThatWereFetchedAreReadFromMemory() {
        for (int round = 0; round < 8; round++) {
            node.await(writeUntilThereIsNoRoom());
            node.await(store.export(node.path("at" + round)));
        }
        node.settle(store);
        store.advance(1, 0, Long.MAX_VALUE);
        assertThat(store.hasRoom(() -> {})).isTrue();
        Keys keys = new Keys();
        keys.add(key(-1), 0, Long.BYTES);
        assertThat(store.prefetch(Table.CLAIMS, keys)).as("a new key").isTrue();
        keys.add(key(5), 0, Long.BYTES);
        assertThat(store.prefetch(Table.CLAIMS, keys)).as("an old key").isFalse();

        assertThat(store.prefetchRecord(6)).isFalse();
        assertThat(store.prefetchRecord(store.lastPosition())).isTrue();

        Consumer<StoreReader> reads = reader -> {
            assertThat(reader.get(Table.CLAIMS, key(5))).isEqualTo(key(5));
            assertThat(reader.read(6)).isEqualTo(key(5));
            reader.scan(Table.CLAIMS, key(9), (found, _) -> !Arrays.equals(found, key(9)));
        };
        var woken = new CompletableFuture<Void>();
        store.fetch(reads, () -> woken.complete(null));
        node.await(woken);
        node.onLoop(() -> {
            store.advance(2, 0, Long.MAX_VALUE);
            reads.accept(store);
            return true;
        });
        assertThat(node.machine.disk().usesOnLoops()).isZero();
    }
}
