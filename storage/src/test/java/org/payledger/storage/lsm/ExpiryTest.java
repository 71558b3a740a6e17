package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.run.Shape;

class ExpiryTest {
    private static final long HOUR = TimeUnit.MICROSECONDS.convert(Duration.ofHours(1));
    private static final long START = 500_000 * HOUR;
    private static final int HORIZON_HOURS = 32 * 24;

    private final SimulatedStore node = new SimulatedStore(1, 1 << 20);

    private static byte[] key(int hour) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(hour * 0x9E3779B1).array();
    }

    private static void advanceTo(DurableStore store, int hour) {
        store.advance(START + hour * HOUR, START + (hour - HORIZON_HOURS) * HOUR, HORIZON_HOURS * HOUR);
    }

    private static boolean holds(StoreReader store, int hour) {
        return store.get(Table.CLAIMS, key(hour)) != null;
    }

    @Test
    void rowsOutliveTheirRetentionByAtMostABucketAndTheirFilesGo() throws IOException {
        int lastHour = 45 * 24;
        try (LsmStore store = node.open("a")) {
            store.put(Table.ACCOUNTS, key(0), key(0));
            for (int hour = 0; hour <= lastHour; hour += 6) {
                advanceTo(store, hour);
                store.put(Table.CLAIMS, key(hour), key(hour));
                node.await(store.checkpoint(hour, node.path("at" + hour)));
            }
            node.settle(store);
            advanceTo(store, lastHour);
            for (int hour = 0; hour <= lastHour; hour += 6) {
                if (hour >= lastHour - HORIZON_HOURS) assertThat(holds(store, hour)).as("hour %d", hour).isTrue();
                if (hour < lastHour - HORIZON_HOURS - 4 * 24)
                    assertThat(holds(store, hour)).as("hour %d", hour).isFalse();
            }
            assertThat(store.get(Table.ACCOUNTS, key(0))).isEqualTo(key(0));
            node.await(store.checkpoint(lastHour + 1, node.path("last")));
        }
        assertThat(Disk.list(node.path("last"))).as("a run for each four days, a few young ones, and two others")
                .hasSizeBetween(10, 17);
    }

    @Test
    void aCheckpointAndAViewKeepWhatHadNotExpiredWhenTheyBegan() {
        try (LsmStore store = node.open("a")) {
            advanceTo(store, 0);
            store.put(Table.CLAIMS, key(0), key(0));
            CompletableFuture<Void> done = store.checkpoint(1, node.path("checkpoint"));
            try (StoreView view = store.view()) {
                advanceTo(store, 2 * HORIZON_HOURS);
                node.await(done);
                node.settle(store);
                advanceTo(store, 2 * HORIZON_HOURS);
                assertThat(holds(store, 0)).isFalse();
                assertThat(holds(view, 0)).isTrue();
            }
        }
        try (DurableStore store = node.open("a")) {
            assertThat(holds(store, 0)).isTrue();
        }
    }

    @Test
    void aLargeBucketThatIsFinishedKeepsEveryKeyInLittleMemory() {
        int keys = (int) Shape.LARGE_BUCKET_ROWS;
        SimulatedStore large = new SimulatedStore(1, 1 << 28);
        try (LsmStore store = large.open("a")) {
            advanceTo(store, 0);
            for (int key = 0; key < keys; key++)
                store.put(Table.CLAIMS, key(key), Bytes.NONE);
            large.await(store.checkpoint(1, large.path("young")));
            advanceTo(store, 5 * 24);
            large.settle(store);
            large.await(store.checkpoint(2, large.path("finished")));
        }
        try (LsmStore store = large.open("a")) {
            assertThat(store.usage().indexBytes()).isLessThan((long) (1.25 * keys));
            for (int key = 0; key < keys; key += 997) {
                Keys one = new Keys();
                one.add(key(key), 0, Integer.BYTES);
                assertThat(store.prefetch(Table.CLAIMS, one)).isFalse();
                assertThat(holds(store, key)).isTrue();
                assertThat(holds(store, keys + key)).isFalse();
            }
        }
    }

    @Test
    void nothingExpiresWhenKeysAreKeptForEver() {
        try (LsmStore store = node.open("a")) {
            store.put(Table.CLAIMS, key(0), key(0));
            node.await(store.checkpoint(1, node.path("checkpoint")));
            store.advance(100 * START, 0, Long.MAX_VALUE);
            node.settle(store);
            store.advance(100 * START, 0, Long.MAX_VALUE);
            assertThat(holds(store, 0)).isTrue();
        }
    }
}
