package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.Model;
import org.payledger.storage.StoreView;

/** Scans of a table from which long stretches of rows are deleted. */
class DeletedRangesTest {
    private static final Table QUEUE = Table.DEADLINES;
    private static final int KEYS = 20_000;

    @Test
    void aScanOfAQueuePassesNoTombstoneTwice() {
        try (LsmStore store = new SimulatedStore(1, 1 << 26).open("store")) {
            for (int number = 0; number < KEYS; number++)
                Model.write(store, QUEUE, key(number), new byte[1]);
            for (int head = 0; head < KEYS; head += 1000) {
                assertThat(scan(store, 0, 1)).containsExactly(head);
                for (int number = head; number < head + 1000; number++)
                    Model.write(store, QUEUE, key(number), null);
            }
            assertThat(store.tombstonesPassed(QUEUE)).isLessThanOrEqualTo(KEYS);
        }
    }

    @Test
    void aRowThatAScansVisitorPutsAmongTombstonesIsFoundByTheNext() {
        try (LsmStore store = new SimulatedStore(1, 1 << 26).open("store")) {
            Model.write(store, QUEUE, key(0), new byte[1]);
            for (int number = 2; number < 2000; number += 2) {
                Model.write(store, QUEUE, key(number), new byte[1]);
                Model.write(store, QUEUE, key(number), null);
            }
            store.scan(QUEUE, key(0), (_, _) -> {
                Model.write(store, QUEUE, key(1001), new byte[1]);
                return true;
            });
            assertThat(scan(store, 0, 5)).containsExactly(0, 1001);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 19, 22, 26})
    void theStoreAndItsViewsFindExactlyTheRowsThatAreLeft(int memoryBits) {
        var random = new Random(memoryBits);
        var node = new SimulatedStore(memoryBits, 1L << memoryBits);
        NavigableSet<Integer> model = new TreeSet<>();
        try (LsmStore store = node.open("store")) {
            for (int round = 0; round < 20; round++) {
                NavigableSet<Integer> seen = new TreeSet<>(model);
                try (StoreView view = store.view()) {
                    for (int step = 0; step < 8; step++) {
                        change(store, model, random);
                        assertScans(store, model, random);
                        assertScans(view, seen, random);
                    }
                }
                store.advance(1, 0, Long.MAX_VALUE);
                node.runFor(random.nextInt(100));
            }
        }
    }

    private static void change(LsmStore store, NavigableSet<Integer> model, Random random) {
        boolean puts = random.nextBoolean();
        int first = random.nextInt(KEYS);
        int count = puts && random.nextBoolean() ? 1 : random.nextInt(puts ? 1000 : 3000);
        for (int number = first; number < first + count; number++) {
            Model.write(store, QUEUE, key(number), puts ? new byte[1] : null);
            if (puts) model.add(number);
            else
                model.remove(number);
        }
    }

    private static void assertScans(StoreReader store, NavigableSet<Integer> model, Random random) {
        int from = random.nextInt(KEYS);
        assertThat(scan(store, from, 3)).isEqualTo(model.tailSet(from).stream().limit(3).toList());
        assertThat(scan(store, 0, Integer.MAX_VALUE)).isEqualTo(List.copyOf(model));
    }

    private static List<Integer> scan(StoreReader store, int from, int limit) {
        List<Integer> found = new ArrayList<>();
        store.scan(QUEUE, key(from), (key, _) -> found.add(ByteBuffer.wrap(key).getInt()) && found.size() < limit);
        return found;
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
