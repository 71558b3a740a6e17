package org.payledger.ledger.shard;

import java.util.TreeMap;

/** The actions that one replica runs as its clock leaves their times. See {@link Shard#cutAt}. */
final class Cuts {
    private static final int MAX = 512;

    private final TreeMap<Long, Runnable> actions = new TreeMap<>();

    boolean add(Header header, long timeMicros, Runnable action) {
        if (header.clock > timeMicros) return false;
        actions.put(timeMicros, action);
        if (actions.size() > MAX) actions.pollLastEntry();
        return true;
    }

    void runBefore(Header header, long timeMicros) {
        while (!actions.isEmpty() && timeMicros > actions.firstKey()) {
            header.save();
            actions.pollFirstEntry().getValue().run();
        }
    }
}
