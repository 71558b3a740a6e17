package org.payledger.ledger.shard.state;

import org.payledger.ledger.store.StoreReader;

/**
 * Decides where the costly pages of one frame of queries end. An {@link Effort} depends on how a replica's files lie, so no other
 * replica would end its page there. A number of steps is the same on all.
 */
public final class PageEnds {
    /** The limit on one page. */
    public final class Limit {
        private final Effort effort;
        private int steps;

        private Limit(StoreReader store) {
            effort = Effort.forPage(store);
        }

        /** Each call that returns false is a step. */
        public boolean isSpent() {
            boolean isSpent = fixedSteps > 0 ? steps >= fixedSteps : effort.isSpent();
            if (!isSpent) steps++;
            else if (fixedSteps == 0) noteCut(steps);
            return isSpent;
        }
    }

    private int fixedSteps;
    private int cutAfter;

    /** @param steps after how many each of the frame's pages ends, or 0 to go by its effort */
    public void beginFrame(int steps) {
        fixedSteps = steps;
        cutAfter = 0;
    }

    public Limit forPage(StoreReader store) {
        return new Limit(store);
    }

    /** After how many steps each of the frame's pages ends, or 0 if each goes by its effort. */
    public int fixedSteps() {
        return fixedSteps;
    }

    /** Says that a page's effort has ended it after so many steps. */
    public void noteCut(int steps) {
        cutAfter = Math.max(cutAfter, Math.max(1, steps));
    }

    /** The steps of the page that its effort has ended, or 0 if there is none. */
    public int cutAfter() {
        return cutAfter;
    }
}
