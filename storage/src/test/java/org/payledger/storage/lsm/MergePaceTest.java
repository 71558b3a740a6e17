package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Table;
import org.payledger.storage.lsm.bytes.Bytes;

/** The times here are simulated, and count only the rests between steps. */
class MergePaceTest {
    private static final int RUNS = 8;
    /** A merge of such runs takes five steps. */
    private static final int RUN_ROWS = 40_000;
    private static final List<Table> TABLES = List.of(Table.INDEXES, Table.MARKS);

    private final SimulatedStore node = new SimulatedStore(1, 1 << 30);
    private final List<LsmStore> stores = List.of(node.open("first"), node.open("second"));
    private long rows;

    private void write(int count) {
        for (LsmStore store : stores) {
            for (Table table : TABLES) {
                for (int i = 0; i < count; i++)
                    store.put(table, Bytes.ofPrefix(++rows * 0x9E3779B97F4A7C15L), Bytes.NONE);
            }
            store.advance(1, 0, Long.MAX_VALUE);
        }
    }

    private void startFourMerges() {
        for (int run = 0; run < RUNS; run++) {
            write(RUN_ROWS);
            stores.stream().map(store -> store.export(node.path("at" + rows++))).toList().forEach(node::await);
        }
    }

    @Test
    void mergesThatFallDueTogetherShareThePaceOfOne() {
        startFourMerges();
        node.runFor(1000);
        assertThat(stores).noneMatch(LsmStore::settled);
        node.runFor(2000);
        assertThat(stores).allMatch(LsmStore::settled);
    }

    @Test
    void mergesStopRestingWhenRowsArriveEvenBeforeThoseAreFlushed() {
        startFourMerges();
        write(RUNS * RUN_ROWS / 2);
        node.runFor(500);
        assertThat(stores).allMatch(LsmStore::settled);
    }
}
