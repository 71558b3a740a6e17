package org.payledger.storage.lsm;

/**
 * Remembers keys that one set of {@link Layers} was found to lack, so that a read need not repeat its prefetch's
 * probes. That finding depends only on a key's hash and prefix, so it is exact. Any key may be forgotten.
 */
final class Absences {
    private static final int SLOTS = 1 << 13;

    private long[] pairs = {};

    void add(long prefix, long hash) {
        if (pairs.length == 0) pairs = new long[2 * SLOTS];
        pairs[at(hash)] = hash;
        pairs[at(hash) + 1] = prefix;
    }

    /** A hash of 0 is what an empty slot has. */
    boolean contains(long prefix, long hash) {
        return pairs.length > 0 && pairs[at(hash)] == hash && pairs[at(hash) + 1] == prefix && hash != 0;
    }

    private static int at(long hash) {
        return 2 * ((int) hash & (SLOTS - 1));
    }
}
