package org.payledger.ledger.shard.time;

import java.util.TreeMap;
import org.payledger.ledger.shard.state.Header;

/** The actions that one replica runs as its clock leaves their times. See {@code Shard.cutAt}. */
public final class Cuts {
    private static final int MAX = 512;

    private final TreeMap<Long, Runnable> actions = new TreeMap<>();

    public boolean add(Header header, long timeMicros, Runnable action) {
        if (header.clock > timeMicros) return false;
        actions.put(timeMicros, action);
        if (actions.size() > MAX) actions.pollLastEntry();
        return true;
    }

    public void runBefore(Header header, long timeMicros) {
        while (!actions.isEmpty() && timeMicros > actions.firstKey()) {
            header.save();
            actions.pollFirstEntry().getValue().run();
        }
    }
}
