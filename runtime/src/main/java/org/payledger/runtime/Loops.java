package org.payledger.runtime;

import java.util.List;

/** A node's loops, one for each core. */
public record Loops(List<? extends Loop> all) {
    public Loops {
        all = List.copyOf(all);
    }

    /** The loop for the work that a node does once, such as gossip. */
    public Loop first() {
        return all.getFirst();
    }

    /** The loop that owns a shard's replica. Nodes of one size agree on it, so replication needs no change of thread. */
    public Loop ofShard(int shard) {
        return all.get(shard % all.size());
    }
}
