package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Table;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.memtable.ExpectedKeys;
import org.payledger.storage.lsm.memtable.ExpectedReads;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.memtable.UndoLog;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.Shape;

class ExpectedReadsTest {
    private final LsmStorage storage = new LsmStorage(1 << 20, 1 << 20, new Random(1));
    private final Memtable active = new Memtable(storage.chunks, storage.sorters, new UndoLog(storage.chunks), false, 0,
            Memtable::recycle);
    private final Probe probe = new Probe(Probe.Placing.of(Shape.named(Table.CLAIMS.name()), storage.secret));
    private final Prefetch window = new Prefetch();
    private final ExpectedReads expected = new ExpectedReads();

    private Probe key(int number) {
        return probe.set(Bytes.ofPrefix(number), 0, Long.BYTES);
    }

    /** Expects a hundred keys, of which the even ones are absent. */
    private void prefetchFrom(int first) {
        ExpectedKeys list = expected.begin(true);
        for (int i = 0; i < 100; i++) {
            list.add(key(first + i));
            if (i % 2 == 0) list.markAbsent(i);
        }
    }

    private void assertEntryKnowsTheAbsentKeys(int from, int to) {
        window.entries++;
        assertThat(IntStream.range(from, to).filter(number -> expected.reach(key(number), active, window)).toArray())
                .isEqualTo(IntStream.range(from, to).filter(number -> number % 2 == 0).toArray());
    }

    @Test
    void eachOfSeveralEntriesInFlightFindsWhatWasPrefetchedForIt() {
        IntStream.of(0, 100, 200).forEach(this::prefetchFrom);
        assertEntryKnowsTheAbsentKeys(0, 100);
        prefetchFrom(300);
        assertEntryKnowsTheAbsentKeys(105, 200);
        assertEntryKnowsTheAbsentKeys(200, 300);
        assertEntryKnowsTheAbsentKeys(300, 400);
    }

    @Test
    void anEntryInWhichTheTimeMovesKeepsItsPlace() {
        prefetchFrom(0);
        assertEntryKnowsTheAbsentKeys(0, 60);
        assertEntryKnowsTheAbsentKeys(60, 100);
    }

    @Test
    void keysThatWereReadBeforeTheirEntryAreFoundAgainInIt() {
        prefetchFrom(0);
        assertEntryKnowsTheAbsentKeys(0, 100);
        assertEntryKnowsTheAbsentKeys(0, 100);
    }
}
