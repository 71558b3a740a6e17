package org.payledger.server.audit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.store.Keys;

/** The accounts whose rows an {@link Interval} has seen replaced, known by their hashes. The next one uses it again. */
final class RewrittenAccounts {
    private static final long EMPTY = 0;

    private final Keys keys = new Keys();
    /** Few accounts have received any rights, and the others are left out. */
    private final Map<Long, Exact> receivedAtStart = new HashMap<>();
    private long[] hashes = new long[1 << 10];

    /** Their rows' keys. */
    Keys keys() {
        return keys;
    }

    /** Returns whether the account is new. */
    boolean add(long hash, byte[] key, int from, int length) {
        if (!insert(hash | 1)) return false;
        keys.add(key, from, length);
        if (2 * keys.count() > hashes.length) grow();
        return true;
    }

    void setReceivedAtStart(long hash, Exact received) {
        receivedAtStart.put(hash, received);
    }

    Exact receivedAtStart(long hash) {
        return receivedAtStart.getOrDefault(hash, Exact.ZERO);
    }

    void clear() {
        if (keys.count() > 0) Arrays.fill(hashes, EMPTY);
        keys.clear();
        receivedAtStart.clear();
    }

    private boolean insert(long hash) {
        int mask = hashes.length - 1;
        int place = (int) (hash >>> Integer.SIZE) & mask;
        for (; hashes[place] != EMPTY; place = (place + 1) & mask) {
            if (hashes[place] == hash) return false;
        }
        hashes[place] = hash;
        return true;
    }

    private void grow() {
        long[] old = hashes;
        hashes = new long[2 * old.length];
        for (long hash : old) {
            if (hash != EMPTY) insert(hash);
        }
    }
}
