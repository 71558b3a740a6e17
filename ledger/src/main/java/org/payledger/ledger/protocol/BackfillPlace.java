package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How far a shard has walked over its past from before cluster version 5.
 *
 * @param round how often the walk has started again
 * @param claims the cursor of the next claims, or null once all have been seen
 * @param position the last record that has been seen
 */
public record BackfillPlace(int round, byte @Nullable [] claims, long position) {
    public static BackfillPlace first(int round) {
        return new BackfillPlace(round, new byte[0], 0);
    }
}
