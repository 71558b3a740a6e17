package org.payledger.storage.lsm;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the arrays of large memtables' indexes. New ones would be cleared on the shard's thread, copied by young
 * collections, and then fill the old generation. Thread-safe.
 */
final class IndexPool {
    private static final int SMALL_SLOTS = 1 << 12;

    /** Three quarters of the slots may be used. */
    record Index(long[] slots, int[] firstVersions, long[] prefixes) {
        long bytes() {
            return (long) Long.BYTES * slots.length + (long) (Integer.BYTES + Long.BYTES) * prefixes.length;
        }
    }

    private final long maxBytes;
    private final ArrayDeque<Index> free = new ArrayDeque<>();
    private long bytes;

    IndexPool(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The slots are empty, and the other arrays have any contents. */
    Index take(int slots) {
        Index index = slots > SMALL_SLOTS ? remove(slots) : null;
        return index != null ? index : new Index(new long[slots], new int[slots / 4 * 3], new long[slots / 4 * 3]);
    }

    void give(Index index) {
        if (index.slots.length <= SMALL_SLOTS || index.bytes() > maxBytes) return;
        Arrays.fill(index.slots, 0);
        synchronized (this) {
            free.addFirst(index);
            bytes += index.bytes();
            while (bytes > maxBytes)
                bytes -= free.removeLast().bytes();
        }
    }

    private synchronized @Nullable Index remove(int slots) {
        for (Iterator<Index> all = free.iterator(); all.hasNext();) {
            Index index = all.next();
            if (index.slots.length != slots) continue;
            all.remove();
            bytes -= index.bytes();
            return index;
        }
        return null;
    }
}
