package org.payledger.server.cluster;

import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.host.ClusterVersions;

/** The passing of the slots from {@code from} up to but not including {@code to}, all of one shard, to another. */
public record SlotMove(int from, int to, int target) {
    /** How many slots each of so many shards owns. */
    static int[] counts(SlotMap slots, int shards) {
        int[] counts = new int[shards];
        for (SlotMap.Range range : slots.ranges())
            counts[range.shard()] += slots.endOfRange(range.from()) - range.from();
        return counts;
    }

    /** How many more slots each shard owns than it would in an even spread. */
    static int[] surpluses(SlotMap slots, int shards, int clusterVersion) {
        int[] counts = counts(slots, shards);
        int[] shares = counts(SlotMap.even(shards), shards);
        // Release 0.4.0 must foresee the same moves.
        if (clusterVersion > ClusterVersions.FIRST) spareOldShards(counts, shares);
        return IntStream.range(0, shards).map(shard -> counts[shard] - shares[shard]).toArray();
    }

    /**
     * Beyond 128 shards, rounding can raise an old shard's share by a slot, and an old shard may be too old for the keys that
     * come with it. So another keeps a slot more instead. No move changes these choices, since shards are filled in order.
     */
    private static void spareOldShards(int[] counts, int[] shares) {
        int least = SlotMap.SLOTS / shares.length;
        int newest = IntStream.range(0, counts.length).filter(shard -> counts[shard] > 0).max().orElseThrow();
        int[] spared = IntStream.range(0, newest).filter(shard -> counts[shard] == least && shares[shard] > least)
                .toArray();
        int[] keepers = IntStream.range(0, counts.length)
                .filter(shard -> counts[shard] > least && shares[shard] == least).toArray();
        for (int i = 0; i < Math.min(spared.length, keepers.length); i++) {
            shares[spared[i]]--;
            shares[keepers[i]]++;
        }
    }

    /** The slots once they have been spread over so many shards. The size of each move makes no difference to that. */
    public static SlotMap afterAll(SlotMap slots, int shards, int clusterVersion) {
        SlotMap spread = slots;
        for (SlotMove move; (move = next(spread, shards, clusterVersion, _ -> SlotMap.SLOTS).orElse(null)) != null;)
            spread = spread.assign(move.from, move.to, move.target);
        return spread;
    }

    /**
     * The next move towards an even spread, within the limit for its target. Successive moves continue one range, so the
     * map stays short.
     */
    static Optional<SlotMove> next(SlotMap slots, int shards, int clusterVersion, IntUnaryOperator limit) {
        int[] surplus = surpluses(slots, shards, clusterVersion);
        return IntStream.range(0, shards).filter(shard -> surplus[shard] < 0).boxed().findFirst().map(target -> {
            SlotMap.Range range = slots.ranges().reversed().stream().filter(owned -> surplus[owned.shard()] > 0)
                    .findFirst().orElseThrow();
            int end = slots.endOfRange(range.from());
            int count = Math.min(limit.applyAsInt(target), Math.min(surplus[range.shard()], -surplus[target]));
            return new SlotMove(Math.max(range.from(), end - count), end, target);
        });
    }
}
