package org.payledger.consensus.core;

/** A leader's history contradicts entries that may have been acknowledged. The replica must stop, and keep them. */
public final class Diverged extends RuntimeException {
    public Diverged(int leader, Position own) {
        super("node " + leader + " leads with a history that lacks " + own + ", which this replica holds and which may"
                + " have been acknowledged. Another node's disk must have gone back in time unnoticed");
    }
}
