package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How far a shard has walked over its past from before cluster version 5.
 *
 * @param round how often the walk has started again, or a mark for a place {@linkplain #amongWaited outside it}
 * @param reservations the cursor of the next reservations, or null once all have been seen
 * @param position the last record that has been seen
 */
public record BackfillPlace(int round, byte @Nullable [] reservations, long position) {
    private static final int WAITED = -1;

    /** A place among the later records whose notices had waited for their payments. */
    public static BackfillPlace amongWaited(long position) {
        return new BackfillPlace(WAITED, null, position);
    }

    public boolean isAmongWaited() {
        return round == WAITED;
    }

    public static BackfillPlace first(int round) {
        return new BackfillPlace(round, new byte[0], 0);
    }
}
