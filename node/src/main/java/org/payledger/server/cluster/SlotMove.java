package org.payledger.server.cluster;

import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.model.SlotMap;

/** The passing of the slots from {@code from} up to but not including {@code to}, all of one shard, to another. */
public record SlotMove(int from, int to, int target) {
    /** How many slots each of so many shards owns. */
    public static int[] counts(SlotMap slots, int shards) {
        int[] counts = new int[shards];
        for (SlotMap.Range range : slots.ranges())
            counts[range.shard()] += slots.endOfRange(range.from()) - range.from();
        return counts;
    }

    /** How many more slots each shard owns than it would in an even spread. */
    static int[] surpluses(SlotMap slots, int shards) {
        int[] surplus = counts(slots, shards);
        for (int shard = 0; shard < shards; shard++) {
            surplus[shard] -= (shard + 1) * SlotMap.SLOTS / shards - shard * SlotMap.SLOTS / shards;
        }
        return surplus;
    }

    /** The slots once they have been spread over so many shards. */
    public static SlotMap afterAll(SlotMap slots, int shards) {
        SlotMap spread = slots;
        for (SlotMove move : plan(slots, shards))
            spread = spread.assign(move.from, move.to, move.target);
        return spread;
    }

    /**
     * The moves that spread the slots evenly over so many shards. The highest spare slots go to the lowest shard that lacks any.
     * Making a part of any move leaves the rest of the plan as it was, so they may be made in any order and size.
     */
    public static List<SlotMove> plan(SlotMap slots, int shards) {
        int[] surplus = surpluses(slots, shards);
        List<SlotMove> moves = new ArrayList<>();
        int target = 0;
        for (SlotMap.Range range : slots.ranges().reversed()) {
            int end = slots.endOfRange(range.from());
            while (end > range.from() && surplus[range.shard()] > 0) {
                while (surplus[target] >= 0)
                    target++;
                int count = Math.min(end - range.from(), Math.min(surplus[range.shard()], -surplus[target]));
                moves.add(new SlotMove(end - count, end, target));
                surplus[range.shard()] -= count;
                surplus[target] += count;
                end -= count;
            }
        }
        return moves;
    }

    /** Its last slots, so that successive moves continue one range, and the map stays short. */
    public SlotMove limitedTo(int count) {
        return new SlotMove(Math.max(from, to - count), to, target);
    }
}
