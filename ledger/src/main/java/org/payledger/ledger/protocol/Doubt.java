package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.SlotMap;

/**
 * The reservations that a shard may have lost in a forced quorum.
 *
 * @param forcedQuorums the count that the latest loss brought the shard to
 * @param after the time of the last log entry that survived. That entry may never have been committed, so a search must
 *        start earlier
 * @param slots the shard's own map at that time
 * @param id differs between any two doubts, even those of rival survivors or on either side of a restore
 */
public record Doubt(int shard, int forcedQuorums, long after, SlotMap slots, @Since(5) @Nullable Long id) {
    /** Stands for the count when a shard searches its own results. One that tells no tag is given as that of a key with none. */
    public static final int OWN_RESULTS = Integer.MAX_VALUE;
    /** Stands for the count when a shard searches its own reservations for those of tagged keys. */
    public static final int OWN_TAGS = OWN_RESULTS - 1;

    public boolean covers(int slot) {
        return slots.shardOf(slot) == shard;
    }

    public boolean covers(int slot, long reservationTime) {
        return reservationTime > after && covers(slot);
    }
}
