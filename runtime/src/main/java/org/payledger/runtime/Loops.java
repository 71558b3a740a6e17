package org.payledger.runtime;

import java.util.List;

/**
 * A node's loops, one for each core.
 *
 * @param forReplicas how many of them, from the first, run replicas
 */
public record Loops(List<? extends Loop> all, int forReplicas) {
    /** With fewer, an idle core would cost more than a replica gains by a loop of its own. */
    private static final int FEWEST_TO_DIVIDE = 6;

    public Loops {
        all = List.copyOf(all);
    }

    public Loops(List<? extends Loop> all) {
        this(all, all.size() - onlyForCallers(all.size()));
    }

    /**
     * How many of a node's loops serve callers and run no replica. A payment passes through replicas' loops a dozen
     * times, and would wait at each for the requests of that turn.
     */
    public static int onlyForCallers(int loops) {
        return loops < FEWEST_TO_DIVIDE ? 0 : loops / 2;
    }

    /** How many of a node's loops serve callers. */
    public static int forCallers(int loops) {
        return loops < FEWEST_TO_DIVIDE ? loops : onlyForCallers(loops);
    }

    /** Whether replicas and callers have loops of their own. */
    public boolean areDivided() {
        return forReplicas < all.size();
    }

    /** The loop for the work that a node does once, such as gossip. */
    public Loop first() {
        return all.getFirst();
    }

    /** The loop that owns a shard's replica. Nodes of one size agree on it, so replication needs no change of thread. */
    public Loop ofShard(int shard) {
        return all.get(shard % forReplicas);
    }
}
