package org.payledger.storage.lsm;

import java.util.Arrays;

/**
 * The hashes of the keys that were last prefetched, in order. A large entry's rows would leave the processor's caches
 * again before they were read, so each window of them is loaded only when the reads reach it.
 */
final class ExpectedReads {
    /** How many of the expected keys a reader may pass over without being lost track of. */
    private static final int MAX_SKIPPED = 32;

    private long[] hashes = {};
    private int count;
    private int next;
    private int loaded;

    void clear() {
        count = 0;
        next = 0;
        loaded = 0;
    }

    void add(long[] more, int length) {
        if (count + length > hashes.length) hashes = Arrays.copyOf(hashes, 2 * (count + length));
        System.arraycopy(more, 0, hashes, count, length);
        count += length;
    }

    /** Notes a read. If it is the first past the last window, copies the next one and returns its length. */
    int reached(long hash, long[] window) {
        // A reader may go through the keys twice: once to see where they lead, and once to apply them.
        if (next == count && count > 0 && hashes[0] == hash) {
            next = 0;
            loaded = 0;
        }
        for (int at = next; at < Math.min(count, next + MAX_SKIPPED); at++) {
            if (hashes[at] != hash) continue;
            next = at + 1;
            if (at < loaded) return 0;
            loaded = Math.min(count, at + window.length);
            System.arraycopy(hashes, at, window, 0, loaded - at);
            return loaded - at;
        }
        return 0;
    }
}
