package org.payledger.server.host.verification;

import java.util.HashSet;
import java.util.Set;

/** Counts replicas that agree. Those of one {@link org.payledger.consensus.Origin} count once. */
public final class Majority {
    private final int replicas;
    private final Set<Integer> origins = new HashSet<>();

    public Majority(int replicas) {
        this.replicas = replicas;
    }

    /** Returns whether the majority is now reached. */
    public boolean add(int origin) {
        origins.add(origin);
        return isReached();
    }

    public boolean isReached() {
        return 2 * origins.size() > replicas;
    }
}
