package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.payledger.ledger.store.RowHash;
import org.payledger.ledger.store.Table;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.Memory;
import org.payledger.storage.lsm.bytes.MergingCursor;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.memtable.Changes;
import org.payledger.storage.lsm.memtable.ChunkPool;
import org.payledger.storage.lsm.memtable.Entries;
import org.payledger.storage.lsm.memtable.Memtable;
import org.payledger.storage.lsm.memtable.MemtableCursor;
import org.payledger.storage.lsm.memtable.UndoLog;
import org.payledger.storage.lsm.run.Probe;
import org.payledger.storage.lsm.run.Shape;

class MemtableTest {
    private record Marked(long mark, Changes changes, NavigableMap<byte[], byte[]> rows) {}

    /** A memtable, and the rows that it should have. */
    private static final class Filled {
        final Memtable memtable;
        final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

        private final Random random;
        private final UndoLog undo;
        private final Probe probe;

        Filled(Random random, boolean resident) {
            this.random = random;
            LsmStorage storage = new LsmStorage(1 << 20, Long.MAX_VALUE, random);
            undo = new UndoLog(storage.chunks);
            memtable = new Memtable(storage.chunks, storage.sorters, undo, resident, 0, Memtable::recycle);
            probe = new Probe(Probe.Placing.of(Shape.ALL.get(Table.ACCOUNTS.ordinal()), storage.secret));
        }

        Changes changes() {
            return Changes.of(memtable, memtable.changed());
        }

        Marked markAndPut(int count, int sharedBytes, int byteValues) {
            var before = new Marked(undo.openMark(), changes(), new TreeMap<>(rows));
            for (int i = count; i > 0; i--) {
                byte[] key = key(random, sharedBytes, byteValues);
                byte[] value = key(random, 0, 256);
                memtable.put(probe.set(key, 0, key.length), value, 0, value.length, 0);
                rows.put(key, value);
            }
            return before;
        }
    }

    /** Keys that share so many bytes, and take so many values in each of the others, tie in every possible way. */
    @Property(tries = 120)
    void scansOfAnyLengthSeeTheRowsOfTheirMark(@ForAll long seed, @ForAll @IntRange(max = 9) int sharedBytes,
            @ForAll @IntRange(min = 2, max = 256) int byteValues) {
        Random random = new Random(seed);
        var table = new Filled(random, seed % 2 == 0);
        for (int round = 0; round < 4; round++) {
            Marked then = table.markAndPut(random.nextInt(3_000), sharedBytes, byteValues);
            Changes now = table.changes();
            for (int limit : new int[]{1, 50, 300, 1 << random.nextInt(14)}) {
                byte[] from = key(random, sharedBytes, byteValues);
                assertScan(new MemtableCursor(then.changes, then.mark, from, false), then.rows.tailMap(from, true),
                        limit);
                assertScan(new MemtableCursor(now, UndoLog.LATEST, from, false), table.rows.tailMap(from, true), limit);
            }
        }
        table.memtable.release();
    }

    @Property(tries = 30)
    void aViewSeesItsRowsHoweverManyOfTheKeysHaveBeenSorted(@ForAll long seed) {
        Random random = new Random(seed);
        var table = new Filled(random, seed % 2 == 0);
        Memtable memtable = table.memtable;
        for (int round = 0; round < 12; round++) {
            Marked then = table.markAndPut(1 << random.nextInt(12), 0, 256);
            if (round % 5 == 4) memtable.changed().sorted(memtable.changed().size());
            for (int scans = random.nextInt(40); scans > 0; scans--) {
                byte[] from = key(random, 0, 256);
                assertScan(new MergingCursor(MemtableCursor.forView(then.changes, then.mark, from)),
                        then.rows.tailMap(from, true),
                        1 << random.nextInt(12));
            }
        }
        memtable.release();
    }

    /** Some values fill several of the undo log's pages, and idle marks leave pages with no record. */
    @Property(tries = 10)
    void openMarksKeepTheirRowsWhileTheUndoLogGrowsAndIsTrimmed(@ForAll long seed) {
        Random random = new Random(seed);
        var table = new Filled(random, true);
        ArrayDeque<Marked> open = new ArrayDeque<>();
        for (int round = 0; round < 60; round++) {
            open.add(new Marked(table.undo.openMark(), table.changes(), new TreeMap<>(table.rows)));
            for (int row = 0; row < 100; row++) {
                byte[] key = {(byte) random.nextInt(100)};
                byte[] value = new byte[random.nextInt(random.nextInt(100) == 0 ? 200_000 : 2_000)];
                random.nextBytes(value);
                table.memtable.put(table.probe.set(key, 0, 1), value, 0, value.length, 0);
                table.rows.put(key, value);
            }
            for (int idle = random.nextInt(20_000); idle > 0; idle--)
                table.undo.closeMark(table.undo.openMark());
            while (open.size() > 1 + round / 4)
                table.undo.closeMark(open.removeFirst().mark);
            table.undo.trim();
            for (Marked then : List.of(open.getFirst(), open.getLast()))
                assertScan(new MemtableCursor(then.changes, then.mark, new byte[0], true), then.rows, -1);
        }
        open.forEach(then -> table.undo.closeMark(then.mark));
        table.undo.trim();
        assertThat(table.undo.sealedBytes()).isZero();
        table.memtable.release();
    }

    /** A node with many shards has hundreds of this size, and no budget counts what they leave unused. */
    @Example
    void aMemtableTakesHugePagesOnlyBeyondAFewMegabytes() {
        LsmStorage storage = new LsmStorage(1 << 20, Long.MAX_VALUE, new Random(1));
        ChunkPool.Chunk spare = storage.chunks.take(ChunkPool.LARGE_BYTES);
        storage.chunks.give(spare);
        Memtable memtable = new Memtable(storage.chunks, storage.sorters, new UndoLog(storage.chunks), false, 0,
                Memtable::recycle);
        Probe probe = new Probe(Probe.Placing.of(Shape.ALL.getFirst(), storage.secret));
        IntFunction<Probe> keyOf = row -> probe.set(ByteBuffer.allocate(4).putInt(row).array(), 0, 4);
        while (memtable.entries.bytes() < 3 << 20)
            memtable.put(keyOf.apply(memtable.keys()), new byte[8], 0, 8, 0);
        assertThat(storage.chunks.take(ChunkPool.LARGE_BYTES)).isSameAs(spare);

        storage.chunks.give(spare);
        while (memtable.keys() < ChunkPool.SMALL_UP_TO_BYTES / Long.BYTES)
            memtable.put(keyOf.apply(memtable.keys()), new byte[8], 0, 8, 0);
        assertThat(storage.chunks.take(ChunkPool.LARGE_BYTES)).isNotSameAs(spare);
        assertThat(IntStream.range(0, memtable.keys()).filter(row -> memtable.locate(keyOf.apply(row)) == Entries.NONE))
                .isEmpty();
        memtable.release();
    }

    @Example
    void aPlaceCountsOnlyWhileItsOwnRowLiesThere() {
        LsmStorage storage = new LsmStorage(1 << 20, Long.MAX_VALUE, new Random(1));
        UndoLog undo = new UndoLog(storage.chunks);
        Memtable table = new Memtable(storage.chunks, storage.sorters, undo, true, 0, _ -> {});
        Memtable other = new Memtable(storage.chunks, storage.sorters, undo, true, 0, _ -> {});
        Probe.Placing placing = Probe.Placing.of(Shape.ALL.getFirst(), storage.secret);
        Probe first = new Probe(placing).set(new byte[]{1}, 0, 1);
        Probe second = new Probe(placing).set(new byte[]{2}, 0, 1);
        byte[] value = new byte[100];
        table.put(first, value, 0, 1, 0);
        long place = table.placeOf(table.locate(first));
        table.put(second, place, value, 0, 2, 0);
        other.put(first, place, value, 0, 3, 0);
        table.put(first, place, value, 0, 100, 0);
        table.put(first, place, value, 0, 4, 0);
        assertThat(List.of(lengthIn(table, first), lengthIn(table, second), lengthIn(other, first)))
                .containsExactly(4, 2, 3);
        assertThat(List.of(table.keys(), other.keys())).containsExactly(2, 1);
    }

    @Example
    void aRowWhoseKeyHasChangedIsNotTakenForAbsent() {
        LsmStorage storage = new LsmStorage(1 << 20, Long.MAX_VALUE, new Random(1));
        Memtable table = new Memtable(storage.chunks, storage.sorters, new UndoLog(storage.chunks), true, 0, _ -> {});
        byte[] bytes = {1};
        Probe key = new Probe(Probe.Placing.of(Shape.ALL.getFirst(), storage.secret)).set(bytes, 0, 1);
        table.put(key, bytes, 0, 1, (int) RowHash.term(RowHash.of(bytes, 0, 1, bytes, 0, 1)));
        assertThat(table.hasMislaid(key, UndoLog.LATEST, new Row())).isFalse();
        long value = MemorySegment.ofBuffer(table.entries.valueInPlace(table.locate(key))).address();
        Memory.put(value - 1, new byte[]{2}, 0, 1);
        assertThat(table.locate(key)).isEqualTo(Entries.NONE);
        assertThat(table.hasMislaid(key, UndoLog.LATEST, new Row())).isTrue();
    }

    private static int lengthIn(Memtable table, Probe key) {
        Row row = new Row();
        assertThat(table.find(key, UndoLog.LATEST, row)).isTrue();
        return row.valueLength;
    }

    @Example
    void anAddressOutsideItsChunkThrowsAndTouchesNothing() {
        LsmStorage storage = new LsmStorage(1 << 20, Long.MAX_VALUE, new Random(1));
        Entries entries = new Entries(storage.chunks, new UndoLog(storage.chunks), 0);
        Probe key = new Probe(Probe.Placing.of(Shape.ALL.getFirst(), storage.secret)).set(new byte[4], 0, 4);
        byte[] ones = new byte[64];
        Arrays.fill(ones, (byte) 0x7F);
        int address = entries.add(1, key, ones, 0, ones.length, 0);
        assertThatIndexOutOfBoundsException().isThrownBy(() -> entries.stamp(ChunkPool.SMALL_BYTES / Long.BYTES));
        // Taken for a header, the value gives lengths that reach far beyond the chunk.
        assertThatIndexOutOfBoundsException()
                .isThrownBy(() -> entries.readValue(address + 2, UndoLog.LATEST, new Row()));
        entries.recycle();
        assertThatIndexOutOfBoundsException().isThrownBy(() -> entries.overwrite(address, key, ones, 0, 1, 0));
    }

    private static void assertScan(Cursor cursor, NavigableMap<byte[], byte[]> expected, int limit) {
        int seen = 0;
        for (Map.Entry<byte[], byte[]> entry : expected.entrySet()) {
            if (seen++ == limit) return;
            assertThat(cursor.next()).matches(row -> row != null && Arrays.equals(row.copyKey(), entry.getKey())
                    && Arrays.equals(row.copyValue(), entry.getValue()));
        }
        assertThat(cursor.next()).isNull();
    }

    private static byte[] key(Random random, int sharedBytes, int byteValues) {
        byte[] key = new byte[sharedBytes + random.nextInt(12)];
        for (int i = sharedBytes; i < key.length; i++)
            key[i] = (byte) -random.nextInt(byteValues);
        return key;
    }
}
