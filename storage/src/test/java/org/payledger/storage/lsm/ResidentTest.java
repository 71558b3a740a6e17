package org.payledger.storage.lsm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.payledger.storage.StoreView;
import org.payledger.storage.lsm.bytes.Bytes;

/** Tables that are changed in place, the views of them, and the limits on both. */
class ResidentTest {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int LARGE_ROWS = 60_000;

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Long.BYTES).putLong(row * 0x9E3779B97F4A7C15L).array();
    }

    /** Its length varies, so that rows move, and a torn one can be told. */
    private static byte[] value(int version) {
        byte[] value = new byte[8 + version * 7 % 50];
        Arrays.fill(value, (byte) version);
        return value;
    }

    private static void write(DurableStore store, Table table, int rows, int version) {
        byte[] value = value(version);
        for (int row = 0; row < rows; row++) {
            if (row % 500 == 0) store.advance(1, 0, Long.MAX_VALUE);
            store.put(table, key(row), value);
        }
    }

    private static void assertHolds(StoreReader store, int rows, int version) {
        byte[] value = value(version);
        int[] right = new int[3];
        for (int row = 0; row <= rows; row++)
            right[0] += Arrays.equals(store.get(Table.ACCOUNTS, key(row)), value) ? 1 : 0;
        store.scan(Table.ACCOUNTS, Bytes.NONE, (_, found) -> Arrays.equals(found, value) && ++right[1] > 0);
        store.forEachValue(Table.ACCOUNTS, found -> right[2] += Arrays.equals(found.bytes, found.offset,
                found.offset + found.length, value, 0, value.length) ? 1 : 2 * rows);
        assertThat(right).containsOnly(rows);
    }

    private static boolean isInMemory(DurableStore store, int rows) {
        Keys keys = new Keys();
        for (int row = 0; row < rows; row++)
            keys.add(key(row), 0, Long.BYTES);
        return store.prefetch(Table.ACCOUNTS, keys);
    }

    @Test
    void aViewOnAnotherThreadSeesItsOwnMomentWhileRowsChangeMoveAndMultiply(@TempDir Path root) {
        try (DurableStore store = Storage.create(256 << 20).open(root.resolve("store"))) {
            CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
            for (int round = 1; round <= 24; round++) {
                int version = round;
                int rows = 1_500 * round;
                write(store, Table.ACCOUNTS, rows, version);
                reading.join();
                if (round % 5 == 0) store.checkpoint(round, root.resolve("at" + round)).join();
                StoreView view = store.view();
                reading = CompletableFuture.runAsync(() -> {
                    try (view) {
                        assertHolds(view, rows, version);
                    }
                }, Thread.ofPlatform()::start);
            }
            reading.join();
        }
    }

    @Test
    void expectedKeysThatShareTheirFirstBytesEachFindTheirOwnRow(@TempDir Path root) {
        try (DurableStore store = Storage.create(256 << 20).open(root.resolve("store"))) {
            Keys expected = new Keys();
            for (int row = 0; row < 200; row++) {
                byte[] key = ByteBuffer.allocate(12).putInt(8, row).array();
                if (row % 3 != 2) store.put(Table.ACCOUNTS, key, value(row));
                expected.add(key, 0, key.length);
            }
            assertThat(store.prefetch(Table.ACCOUNTS, expected)).isTrue();
            for (int row = 0; row < 200; row++) {
                assertThat(store.get(Table.ACCOUNTS, ByteBuffer.allocate(12).putInt(8, row).array()))
                        .isEqualTo(row % 3 == 2 ? null : value(row));
            }
        }
    }

    @Test
    void aTableThatOutgrowsItsMemoryIsReadFromDisk(@TempDir Path root) {
        Storage storage = Storage.create(BUFFER_BYTES);
        try (DurableStore store = storage.open(root.resolve("store"))) {
            write(store, Table.ACCOUNTS, 20_000, 1);
            store.checkpoint(1, root.resolve("small")).join();
            assertThat(isInMemory(store, 20_000)).isTrue();
            try (StoreView before = store.view()) {
                write(store, Table.ACCOUNTS, 90_000, 2);
                assertHolds(before, 20_000, 1);
            }
            assertThat(store.usage().residentBytes()).isZero();
            assertThat(isInMemory(store, 20_000)).isFalse();
            store.checkpoint(2, root.resolve("large")).join();
        }
        try (DurableStore store = storage.open(root.resolve("store"))) {
            assertThat(store.usage().residentBytes()).isZero();
            assertHolds(store, 90_000, 2);
            store.restore(root.resolve("small"));
            assertThat(isInMemory(store, 20_000)).isTrue();
            assertHolds(store, 20_000, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aLargeTableServesWhileItIsLoadedAndKeepsEveryChangeOfThatTime(long seed) {
        SimulatedStore node = new SimulatedStore(seed, 16 * BUFFER_BYTES);
        LsmStore store = reopenedWithLargeTable(node);
        assertThat(store.isLoading()).isTrue();
        assertThat(isInMemory(store, LARGE_ROWS)).isFalse();
        StoreView early = store.view();

        var random = new SplittableRandom(seed);
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int row = 0; row < LARGE_ROWS; row++)
            expected.put(row, value(1));
        for (int round = 2; round < 6 || !store.isResident(Table.ACCOUNTS); round++) {
            assertThat(round).as("rounds until the table is resident").isLessThan(1_000);
            for (int writes = round < 6 ? random.nextInt(25_000) : 10; writes > 0; writes--) {
                int row = random.nextInt(LARGE_ROWS + 5_000);
                byte[] value = random.nextInt(4) == 0 ? null : value(round);
                assertThat(store.get(Table.ACCOUNTS, key(row))).isEqualTo(expected.put(row, value));
                writeWithHash(store, row, value);
            }
            if (random.nextBoolean()) store.checkpoint(round, node.path("at" + round));
            store.advance(round * 1_000_000L, 0, Long.MAX_VALUE);
            node.runFor(random.nextInt(round));
        }

        assertHolds(early, LARGE_ROWS, 1);
        early.close();
        assertThat(store.isLoading()).isFalse();
        assertThat(isInMemory(store, LARGE_ROWS)).isTrue();
        assertHoldsExactly(store, expected);
        try (var check = store.checkMemory()) {
            check.run();
        }
        node.await(store.checkpoint(1_000, node.path("last")));
        assertThat(store.integrity().faults()).isZero();
        store.restore(node.path("last"));
        assertHoldsExactly(store, expected);
    }

    @Test
    void aStoreThatClosesWhileItLoadsGivesItsMemoryBack() {
        SimulatedStore node = new SimulatedStore(1, 16 * BUFFER_BYTES);
        long spare = node.storage.spareResidentBytes();
        LsmStore store = reopenedWithLargeTable(node);
        node.runUntil(() -> node.storage.spareResidentBytes() < spare - BUFFER_BYTES / 2);
        assertThat(store.isLoading()).isTrue();
        store.close();
        assertThat(node.storage.spareResidentBytes()).isEqualTo(spare);
    }

    @Test
    void aLoadThatRunsOutOfMemoryGivesItBackAtOnceAndLeavesTheTableOnDisk() {
        SimulatedStore node = new SimulatedStore(1, 16 * BUFFER_BYTES);
        LsmStore store = reopenedWithLargeTable(node);
        node.storage.addResidentBytes(node.storage.spareResidentBytes() - BUFFER_BYTES);
        node.runUntil(() -> !store.isLoading());
        assertThat(node.storage.spareResidentBytes()).isPositive();
        store.advance(1_000_000, 0, Long.MAX_VALUE);
        assertThat(isInMemory(store, LARGE_ROWS)).isFalse();
        assertHolds(store, LARGE_ROWS, 1);
    }

    private static LsmStore reopenedWithLargeTable(SimulatedStore node) {
        try (LsmStore store = node.open("store")) {
            for (int row = 0; row < LARGE_ROWS; row++)
                writeWithHash(store, row, value(1));
            node.await(store.checkpoint(1, node.path("first")));
        }
        return node.openAt("first", "store");
    }

    private static void writeWithHash(DurableStore store, int row, byte @Nullable [] value) {
        byte[] key = key(row);
        byte[] bytes = value == null ? Bytes.NONE : value;
        int length = value == null ? RowHash.DELETED : value.length;
        store.write(Table.ACCOUNTS, key, key.length, bytes, 0, length, RowHash.of(key, 0, key.length, bytes, 0, length),
                Slice.NOWHERE);
    }

    private static void assertHoldsExactly(StoreReader store, Map<Integer, byte[]> expected) {
        expected.forEach((row, value) -> assertThat(store.get(Table.ACCOUNTS, key(row))).isEqualTo(value));
        long[] rows = new long[2];
        store.scan(Table.ACCOUNTS, Bytes.NONE, (_, _) -> ++rows[0] > 0);
        store.forEachValue(Table.ACCOUNTS, _ -> rows[1]++);
        assertThat(rows).containsOnly(expected.values().stream().filter(Objects::nonNull).count());
    }

    @Test
    void refundsAndDisputesLeaveMemoryLongBeforeTheyCouldCrowdOutTheAccounts(@TempDir Path root) {
        Storage storage = Storage.create(16 * BUFFER_BYTES);
        try (DurableStore store = storage.open(root.resolve("store"))) {
            write(store, Table.ACCOUNTS, 1_000, 1);
            write(store, Table.PAYMENT_PARTS, 1_000, 1);
            assertThat(store.isResident(Table.PAYMENT_PARTS)).isTrue();
            write(store, Table.PAYMENT_PARTS, 50_000, 2);
            assertOnlyPartsAreOnDisk(store);
            store.checkpoint(1, root.resolve("first")).join();
        }
        try (DurableStore store = storage.open(root.resolve("store"))) {
            assertOnlyPartsAreOnDisk(store);
        }
    }

    private static void assertOnlyPartsAreOnDisk(DurableStore store) {
        assertThat(store.usage().residentBytes()).isLessThan(BUFFER_BYTES);
        try (StoreView view = store.view()) {
            assertThat(view.isResident(Table.ACCOUNTS)).isTrue();
            assertThat(view.isResident(Table.PAYMENT_PARTS)).as("to a worker that reads ahead").isFalse();
        }
        for (int row = 0; row < 50_000; row++)
            assertThat(store.get(Table.PAYMENT_PARTS, key(row))).isEqualTo(value(2));
    }

    @Test
    void deletedRowsGiveTheirMemoryBack(@TempDir Path root) {
        try (DurableStore store = Storage.create(BUFFER_BYTES).open(root.resolve("store"))) {
            for (int row = 0; row < 200_000; row++) {
                if (row % 500 == 0) store.advance(1, 0, Long.MAX_VALUE);
                store.put(Table.ACCOUNTS, key(199_999 - row), value(3));
                if (row >= 100) store.delete(Table.ACCOUNTS, key(200_099 - row));
            }
            assertThat(store.usage().residentBytes()).isBetween(1L, (long) BUFFER_BYTES);
            assertHolds(store, 100, 3);
            store.checkpoint(1, root.resolve("first")).join();
            store.restore(root.resolve("first"));
            assertHolds(store, 100, 3);
        }
    }

    @Test
    void viewsThatAreNeverClosedAreTakenBackBeforeTheyExceedTheBudget() {
        SimulatedStore node = new SimulatedStore(1, BUFFER_BYTES);
        LsmStore store = node.open("store");
        List<StoreView> views = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            for (boolean room = false; !room;) {
                var woken = new CompletableFuture<Void>();
                room = store.hasRoom(() -> woken.complete(null));
                if (!room) node.await(woken);
            }
            assertThat(store.usage().bufferBytes()).isLessThan(BUFFER_BYTES + BUFFER_BYTES / 4);
            write(store, Table.ACCOUNTS, 1_000, round);
            for (int row = 0; row < 2_000; row++)
                store.put(Table.CLAIMS, key(2_000 * round + row), key(row));
            views.add(store.view());
        }
        assertThatThrownBy(() -> requireNonNull(views.getFirst().get(Table.CLAIMS, key(0))))
                .isInstanceOf(CancellationException.class);
        assertHolds(views.getLast(), 1_000, 59);
        views.forEach(StoreView::close);
    }
}
