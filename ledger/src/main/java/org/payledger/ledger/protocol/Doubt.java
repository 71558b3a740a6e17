package org.payledger.ledger.protocol;

import org.payledger.ledger.model.SlotMap;

/**
 * The claims that a shard may have lost in a forced quorum.
 *
 * @param forcedQuorums the count that the latest loss brought the shard to
 * @param after the time of the last log entry that survived
 * @param slots the shard's own map at that time
 */
public record Doubt(int shard, int forcedQuorums, long after, SlotMap slots) {
    public boolean covers(int slot) {
        return slots.shardOf(slot) == shard;
    }
}
