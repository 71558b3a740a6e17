package org.payledger.storage.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MemtableTest {
    /** Keys that share so many bytes, and take so many values in each of the others, tie in every possible way. */
    @Property(tries = 120)
    void scansOfAnyLengthSeeTheRowsOfTheirMark(@ForAll long seed, @ForAll @IntRange(max = 9) int sharedBytes,
            @ForAll @IntRange(min = 2, max = 256) int byteValues) {
        Random random = new Random(seed);
        Memtable memtable = new Memtable(new ChunkPool(0, 0x9E3779B97F4A7C15L), 0);
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        Memtable.Mark mark = memtable.pin();
        NavigableMap<byte[], byte[]> marked = new TreeMap<>(rows);
        for (int round = 0; round < 4; round++) {
            for (int i = random.nextInt(3_000); i > 0; i--) {
                byte[] key = key(random, sharedBytes, byteValues);
                byte[] value = key(random, 0, 256);
                memtable.put(key, key.length, value, 0, value.length);
                rows.put(key, value);
            }
            for (int limit : new int[]{1, 50, 300, 1 << random.nextInt(14)}) {
                byte[] from = key(random, sharedBytes, byteValues);
                assertScan(new MemtableCursor(memtable, mark, from, false), marked.tailMap(from, true), limit);
                assertScan(new MemtableCursor(memtable, memtable.mark(), from, false), rows.tailMap(from, true), limit);
            }
            mark = memtable.pin();
            marked = new TreeMap<>(rows);
        }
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
