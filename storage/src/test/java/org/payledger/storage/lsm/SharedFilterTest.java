package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.Model;
import org.payledger.storage.StoreView;

/** The filter that young runs of claims share hides no claim, and holds memory only while that can be spared and is of use. */
class SharedFilterTest {
    @Test
    void everyClaimIsFoundWhileFlushesOfAnySizeFillAndReplaceFilters() {
        SimulatedStore node = new SimulatedStore(1, 1 << 24);
        try (LsmStore store = node.open("store")) {
            int keys = 0;
            for (int flush = 0; flush < 40; flush++) {
                try (StoreView before = store.view()) {
                    int earlier = keys;
                    keys = flush(node, store, keys, flush % 7 == 0 ? 3 : 50 * flush);
                    assertHolds(before, earlier);
                    assertHolds(store, keys);
                }
                if (flush == 3) assertThat(node.storage.sharedFilterBytes()).isPositive();
            }
            assertThat(store.integrity().faults()).isZero();
        }
        node.runFor(1000);
        assertThat(node.storage.sharedFilterBytes()).isZero();
    }

    @Test
    void aFilterGoesWhenItsRunsHaveBeenMerged() {
        SimulatedStore node = new SimulatedStore(1, 1 << 24);
        try (LsmStore store = node.open("store")) {
            for (int flush = 0, keys = 0; flush < 8; flush++) {
                assertThat(node.storage.sharedFilterBytes() > 0).isEqualTo(flush > 0);
                keys = flush(node, store, keys, 100);
            }
            node.settle(store);
            store.advance(2, 0, Long.MAX_VALUE);
            node.runFor(1000);
            assertThat(node.storage.sharedFilterBytes()).isZero();
            assertHolds(store, 800);
        }
    }

    @Test
    void aNodeThatIsShortOfMemoryMakesNoMore() {
        SimulatedStore node = new SimulatedStore(1, 1 << 24, 64);
        try (LsmStore store = node.open("store")) {
            int keys = flush(node, store, 0, 100);
            long first = node.storage.sharedFilterBytes();
            assertThat(store.isShortOfMemory()).isTrue();
            keys = flush(node, store, keys, 10_000);
            assertThat(node.storage.sharedFilterBytes()).isLessThanOrEqualTo(first);
            assertHolds(store, keys);
        }
    }

    private static int flush(SimulatedStore node, LsmStore store, int from, int count) {
        for (int key = from; key < from + count; key++)
            Model.write(store, Table.CLAIMS, key(key), key(key));
        node.await(store.export(node.path("at" + from)));
        store.advance(1, 0, Long.MAX_VALUE);
        return from + count;
    }

    /** Each window that is prefetched has few old keys or many, and otherwise new ones. */
    private static void assertHolds(StoreReader store, int count) {
        for (int strangers : new int[]{0, 15}) {
            int[] numbers = IntStream.range(0, count * (strangers + 1) / 5)
                    .map(at -> at % (strangers + 1) == 0 ? at / (strangers + 1) * 5 : -at).toArray();
            Keys keys = new Keys();
            IntStream.of(numbers).forEach(number -> keys.add(key(number), 0, Long.BYTES));
            store.prefetch(Table.CLAIMS, keys);
            assertThat(IntStream.range(0, numbers.length).filter(at -> numbers[at] >= 0 && keys.isAbsent(at)))
                    .isEmpty();
            assertThat(IntStream.of(numbers)
                    .filter(number -> (store.get(Table.CLAIMS, key(number)) == null) == (number >= 0)))
                    .isEmpty();
        }
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number * 0x9E3779B97F4A7C15L).array();
    }
}
