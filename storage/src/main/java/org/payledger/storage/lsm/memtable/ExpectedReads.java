package org.payledger.storage.lsm.memtable;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Prefetch;
import org.payledger.storage.lsm.run.Probe;

/**
 * The last few lists of keys that a tree's reader has prefetched. A busy leader prefetches for several entries before it
 * applies the first, so the first reads of each entry look for its list.
 */
public final class ExpectedReads {
    private static final int MOST_LISTS = 6;
    private static final int SEARCHES = 4;

    /** The oldest comes first. */
    private final ArrayDeque<ExpectedKeys> lists = new ArrayDeque<>(0);
    private @Nullable ExpectedKeys current;
    private int entry;
    private int searchesLeft;
    private int guess;

    /**
     * Returns an empty list, for the next reads.
     *
     * @param keepsEarlier whether the earlier lists may yet be read
     */
    public ExpectedKeys begin(boolean keepsEarlier) {
        ExpectedKeys list = lists.size() < (keepsEarlier ? MOST_LISTS : 1) ? new ExpectedKeys() : lists.removeFirst();
        list.clear();
        lists.add(list);
        current = list;
        return list;
    }

    /**
     * Notes a read, and returns whether its key is known to be absent. A resident memtable's key need not have been hashed, so it
     * may be taken for another with its prefix, and is never known to be absent.
     */
    public boolean reach(Probe key, Memtable active, Prefetch window) {
        ExpectedKeys list = current;
        guess = Entries.NONE;
        if (list == null) return false;
        if (entry != window.entries) {
            entry = window.entries;
            searchesLeft = SEARCHES;
        }
        if (searchesLeft > 0) list = search(key, list, active.resident);
        int distance = list.distanceTo(key, active.resident);
        if (distance == ExpectedKeys.MAX_SKIPPED) return false;
        boolean absent = list.reach(key, distance, active, window);
        guess = list.guess();
        return absent && !active.resident;
    }

    /** The entry that the latest read's key probably has in the active memtable, or {@link Entries#NONE}. */
    public int guess() {
        return guess;
    }

    /** The time may also move in the middle of an entry, whose reads then go on in the present list. */
    private ExpectedKeys search(Probe key, ExpectedKeys present, boolean byPrefix) {
        ExpectedKeys nearest = null;
        int least = ExpectedKeys.MAX_SKIPPED;
        for (ExpectedKeys list : lists.reversed()) {
            int place = list.placeOf(key, byPrefix);
            if (place >= least) continue;
            nearest = list;
            least = place;
        }
        int onward = present.distanceTo(key, byPrefix);
        searchesLeft = Math.min(onward, least) < ExpectedKeys.MAX_SKIPPED ? 0 : searchesLeft - 1;
        if (nearest == null || onward < least) return present;
        nearest.rewind();
        current = nearest;
        return nearest;
    }
}
