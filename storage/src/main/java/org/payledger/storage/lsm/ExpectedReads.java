package org.payledger.storage.lsm;

import java.util.Arrays;

/**
 * The keys that were last prefetched, in order. A large entry's rows would leave the processor's caches again before
 * they were read, so each window of them is loaded only when the reads reach it. It also remembers which of them the
 * layers lack. That finding depends only on a key's hash and prefix, so it is exact.
 */
final class ExpectedReads {
    /** How many of the expected keys a reader may pass over without being lost track of. */
    private static final int MAX_SKIPPED = 32;
    /** Each key has its hash, its prefix, and its tag above a bit for whether it is absent. */
    private static final int WORDS = 3;

    private long[] words = {};
    private int end;
    private int next;
    private int loaded;
    private int entry;

    void clear() {
        end = 0;
        next = 0;
        loaded = 0;
    }

    void add(Probe key) {
        if (end == words.length) words = Arrays.copyOf(words, 2 * end + WORDS * Prefetch.ROWS);
        words[end] = key.hash;
        words[end + 1] = key.prefix;
        words[end + 2] = (long) key.tag << 1;
        end += WORDS;
    }

    void markAbsent(int number) {
        words[WORDS * number + 2] |= 1;
    }

    /** Notes a read, and returns whether its key is known to be absent. The first read past a window loads the next. */
    boolean reach(Probe key, Memtable active, Prefetch window) {
        // A reader may go through some keys to see where they lead, before the entry that reads them all begins.
        if (entry != window.entries) {
            entry = window.entries;
            next = 0;
            loaded = 0;
        }
        int limit = Math.min(end, next + WORDS * MAX_SKIPPED);
        for (int at = next; at < limit; at += WORDS) {
            if (words[at] != key.hash) continue;
            next = at;
            if (at >= loaded) load(active, window);
            return (words[at + 2] & 1) != 0 && words[at + 1] == key.prefix;
        }
        return false;
    }

    /** A key that is absent is about to be written to the active memtable, so its slot there is needed all the same. */
    private void load(Memtable active, Prefetch window) {
        int count = Math.min(Prefetch.ROWS, (end - next) / WORDS);
        for (int i = 0; i < count; i++)
            window.tags[i] = (int) (words[next + WORDS * i + 2] >> 1);
        loaded = next + WORDS * count;
        active.sift(window, Prefetch.firstBits(count));
    }
}
