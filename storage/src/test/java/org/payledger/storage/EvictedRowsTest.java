package org.payledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

@Tag("slow")
final class EvictedRowsTest {
    private static final int ERA = 300_000;

    private final Random random = new Random(1);
    @TempDir
    private Path directory;

    @Test
    void theFilesStopGrowingAndKeepEverythingAboveTheFloor() {
        Storage storage = Storage.create(8 << 20);
        try (DurableStore store = storage.open(directory.resolve("store"))) {
            List<Long> sizes = new ArrayList<>();
            for (int era = 0; era < 10; era++) {
                writeEra(store);
                store.evict(era * (long) ERA);
                sizes.add(store.usage().diskBytes());
            }
            assertThat(sizes).allMatch(size -> size < 3 * sizes.getFirst());
            assertWhole(store, 9L * ERA);
            assertThat(storage.work().flushedBytes()).isGreaterThan(sizes.getLast());
            assertThat(storage.work().mergedBytes()).isPositive();
        }
    }

    @Test
    void aRunThatIsMostlyBelowTheFloorIsCutExactlyThere() {
        try (DurableStore store = Storage.create(256 << 20).open(directory.resolve("store"))) {
            writeEra(store);
            store.export(directory.resolve("flushed")).join();
            long before = store.usage().diskBytes();
            store.evict(ERA - 5000);

            assertThat(store.usage().diskBytes()).isLessThan(before / 10);
            assertWhole(store, ERA - 5000);
        }
    }

    @Test
    void aCrashAfterAnEvictionLeavesTheLastCheckpointWhole() {
        Storage storage = Storage.create(8 << 20);
        try (DurableStore store = storage.open(directory.resolve("store"))) {
            writeEra(store);
            store.checkpoint(1, directory.resolve("checkpoint")).join();
            writeEra(store);
            store.evict(2L * ERA - 1);
        }
        try (DurableStore store = storage.open(directory.resolve("store"))) {
            assertThat(store.lastPosition()).isEqualTo(ERA);
            assertWhole(store, 0);
        }
    }

    @Test
    void thePeriodsOfUsesBelowAKeyLeaveWithTheirSummaryAndTheLaterOnesStay() {
        try (DurableStore store = Storage.create(8 << 20).open(directory.resolve("store"))) {
            List<Long> sizes = new ArrayList<>();
            for (int period = 0; period < 10; period++) {
                usesIn(period).forEach(key -> store.put(Table.KEY_USES, key, new byte[0]));
                store.advance(period + 1, 0, Long.MAX_VALUE);
                store.evict(Table.KEY_USES, new byte[]{0, (byte) Math.max(0, period - 1)});
                sizes.add(store.usage().diskBytes());
            }
            assertThat(sizes).allMatch(size -> size < 2 * sizes.get(1));
            store.advance(11, 0, Long.MAX_VALUE);
            assertThat(Stream.concat(usesIn(8), usesIn(9)).filter(key -> store.get(Table.KEY_USES, key) == null))
                    .isEmpty();
        }
    }

    private static Stream<byte[]> usesIn(int period) {
        return new Random(period).longs(ERA / 3)
                .mapToObj(key -> ByteBuffer.allocate(12).putChar((char) period).putLong(key).array());
    }

    private void writeEra(Store store) {
        for (int i = 0; i < ERA; i++) {
            byte[] record = new byte[20];
            random.nextBytes(record);
            byte[] key = RowKeys.position(store.append(record));
            store.put(Table.STATES, key, record);
            store.put(Table.PAYMENT_PARTS, Arrays.copyOf(key, 9), record);
        }
    }

    private static void assertWhole(Store store, long floor) {
        // Its reader keeps the old runs until the next log entry.
        store.advance(1, 0, Long.MAX_VALUE);
        assertThat(LongStream.rangeClosed(floor + 1, store.lastPosition()).filter(position -> {
            byte[] key = RowKeys.position(position);
            return !Arrays.equals(store.read(position), store.get(Table.STATES, key))
                    || !Arrays.equals(store.read(position), store.get(Table.PAYMENT_PARTS, Arrays.copyOf(key, 9)));
        })).isEmpty();
    }
}
