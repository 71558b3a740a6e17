package org.payledger.storage.lsm.memtable;

import java.util.Arrays;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.run.Probe;

/**
 * Keys that were prefetched together, in order. A large entry's rows would leave the processor's caches again before
 * they were read, so each window of them is loaded only when the reads reach it. It also remembers which of them the
 * layers lack. That finding depends only on a key's hash and prefix, so it is exact.
 */
public final class ExpectedKeys {
    /** How many of the keys a reader may pass over without being lost track of. */
    static final int MAX_SKIPPED = 32;

    /** Each key has its hash, its prefix, and its tag above a bit for whether it is absent. */
    private static final int WORDS = 3;

    private long[] words = {};
    /** For each key of the window that was loaded last, the entry that its tag led to. */
    private final int[] guesses = new int[Prefetch.ROWS];
    private int windowStart;
    private int end;
    private int next;
    private int loaded;

    void clear() {
        end = 0;
        rewind();
    }

    void rewind() {
        next = 0;
        loaded = 0;
    }

    public void add(Probe key) {
        if (end == words.length) words = Arrays.copyOf(words, 2 * end + WORDS * Prefetch.ROWS);
        words[end] = key.hash;
        words[end + 1] = key.prefix;
        words[end + 2] = (long) key.tag << 1;
        end += WORDS;
    }

    public void markAbsent(int number) {
        words[WORDS * number + 2] |= 1;
    }

    /** How many keys a read of this one would pass over, or {@link #MAX_SKIPPED} if it is not near. */
    int distanceTo(Probe key, boolean byPrefix) {
        return distance(next, key, byPrefix);
    }

    /** The same, from the first key. */
    int placeOf(Probe key, boolean byPrefix) {
        return distance(0, key, byPrefix);
    }

    private int distance(int from, Probe key, boolean byPrefix) {
        long wanted = byPrefix ? key.prefix : key.hash;
        int limit = Math.min(end, from + WORDS * MAX_SKIPPED);
        for (int at = byPrefix ? from + 1 : from, distance = 0; at < limit; at += WORDS, distance++) {
            if (words[at] == wanted) return distance;
        }
        return MAX_SKIPPED;
    }

    /** Goes on to a key that is near, and returns whether it is known to be absent. The first read past a window loads the next. */
    boolean reach(Probe key, int distance, Memtable active, Prefetch window) {
        next += WORDS * distance;
        if (next >= loaded) load(active, window);
        return (words[next + 2] & 1) != 0 && words[next + 1] == key.prefix;
    }

    /** The entry that the key which was reached last probably has in the active memtable. */
    int guess() {
        return guesses[(next - windowStart) / WORDS];
    }

    /** A key that is absent is about to be written to the active memtable, so its slot there is needed all the same. */
    private void load(Memtable active, Prefetch window) {
        int count = Math.min(Prefetch.ROWS, (end - next) / WORDS);
        for (int i = 0; i < count; i++)
            window.tags[i] = (int) (words[next + WORDS * i + 2] >> 1);
        loaded = next + WORDS * count;
        windowStart = next;
        long missing = active.sift(window, Prefetch.firstBits(count));
        for (int i = 0, found = 0; i < count; i++)
            guesses[i] = (missing >>> i & 1) == 0 ? window.addresses[found++] : Entries.NONE;
    }
}
