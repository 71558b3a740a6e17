package org.payledger.storage.lsm.memtable;

import java.util.Arrays;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.run.Probe;

/**
 * Small rows on their way to a memtable. A key that is written without having been read would wait for its slot of the
 * index to come from memory, and a window of them waits once. The writer must {@link #drainTo drain} them before
 * anything reads or freezes the memtable.
 */
public final class StagedWrites {
    /** Of a key and its value together. */
    private static final int ROW_BYTES = 32;

    private final Probe[] keys = new Probe[Prefetch.ROWS];
    private final int[] valueLengths = new int[Prefetch.ROWS];
    private final int[] checksums = new int[Prefetch.ROWS];
    private final byte[] rows = new byte[Prefetch.ROWS * ROW_BYTES];
    private int count;

    public StagedWrites(Probe.Placing placing) {
        Arrays.setAll(keys, _ -> new Probe(placing));
    }

    /** Takes a row as {@link Memtable#put} does, unless it is too large or there is no room. */
    public boolean offer(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength, int checksum) {
        int stored = Math.max(valueLength, 0);
        if (count == keys.length || stored > ROW_BYTES - keyLength) return false;
        int at = count * ROW_BYTES;
        System.arraycopy(key, 0, rows, at, keyLength);
        System.arraycopy(value, valueOffset, rows, at + keyLength, stored);
        keys[count].set(rows, at, keyLength);
        checksums[count] = checksum;
        valueLengths[count++] = valueLength;
        return true;
    }

    public void drainTo(Memtable memtable, Prefetch window) {
        if (count == 0) return;
        for (int i = 0; i < count; i++)
            window.tags[i] = keys[i].tag;
        memtable.sift(window, Prefetch.firstBits(count));
        for (int i = 0; i < count; i++)
            memtable.put(keys[i], rows, keys[i].offset + keys[i].length, valueLengths[i], checksums[i]);
        count = 0;
    }
}
