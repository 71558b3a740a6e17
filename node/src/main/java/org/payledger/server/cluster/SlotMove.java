package org.payledger.server.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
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

    /** The slots once they have been spread over so many shards. The size of each move makes no difference to that. */
    public static SlotMap afterAll(SlotMap slots, int shards) {
        SlotMap spread = slots;
        for (SlotMove move; (move = next(spread, shards, _ -> SlotMap.SLOTS).orElse(null)) != null;)
            spread = spread.assign(move.from, move.to, move.target);
        return spread;
    }

    /**
     * For each of some shards with too many slots, all that it should give to its next target. They may be moved at the same time, and
     * {@link #next} begins with the first.
     */
    public static List<SlotMove> fromEachSource(SlotMap slots, int shards, int mostSources) {
        Map<Integer, SlotMove> bySource = new LinkedHashMap<>();
        SlotMap spread = slots;
        while (bySource.size() < mostSources) {
            SlotMove move = next(spread, shards, _ -> SlotMap.SLOTS).orElse(null);
            if (move == null) break;
            bySource.putIfAbsent(slots.shardOf(move.from), move);
            spread = spread.assign(move.from, move.to, move.target);
        }
        return List.copyOf(bySource.values());
    }

    /** Its last slots, so that the rest stay one range. */
    public SlotMove limitedTo(int count) {
        return new SlotMove(Math.max(from, to - count), to, target);
    }

    /**
     * The next move towards an even spread, within the limit for its target. Successive moves continue one range, so the
     * map stays short.
     */
    static Optional<SlotMove> next(SlotMap slots, int shards, IntUnaryOperator limit) {
        int[] surplus = surpluses(slots, shards);
        return IntStream.range(0, shards).filter(shard -> surplus[shard] < 0).boxed().findFirst().map(target -> {
            SlotMap.Range range = slots.ranges().reversed().stream().filter(owned -> surplus[owned.shard()] > 0)
                    .findFirst().orElseThrow();
            int end = slots.endOfRange(range.from());
            int count = Math.min(limit.applyAsInt(target), Math.min(surplus[range.shard()], -surplus[target]));
            return new SlotMove(Math.max(range.from(), end - count), end, target);
        });
    }
}
