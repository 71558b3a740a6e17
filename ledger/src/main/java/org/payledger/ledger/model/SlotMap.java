package org.payledger.ledger.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which shard owns each slot. A gateway's copy may be out of date: a shard that has given a slot away says where.
 *
 * @param shards how many shards there are; they are numbered from 0, and some may own no slot yet
 * @param ranges in order, the first starting at slot 0; each ends where the next starts
 */
public record SlotMap(long version, int shards, List<Range> ranges) {
    public static final int SLOTS = 1 << 14;

    public record Range(int from, int shard) {}

    public SlotMap {
        ranges = List.copyOf(ranges);
        Checks.require(!ranges.isEmpty() && ranges.getFirst().from == 0, "ranges must start at slot 0");
        int previous = -1;
        for (Range range : ranges) {
            Checks.require(range.from > previous && range.from < SLOTS, "ranges must be in order");
            Checks.require(range.shard >= 0 && range.shard < shards, "ranges must name existing shards");
            previous = range.from;
        }
    }

    /** The map of a new ledger. */
    public static SlotMap even(int shards) {
        return new SlotMap(1, shards,
                IntStream.range(0, shards).mapToObj(shard -> new Range(shard * SLOTS / shards, shard)).toList());
    }

    /** An account's slot. {@code owed:x} shares that of {@code x}. */
    public static int slotOf(String account) {
        return slotOfHash(Accounts.debtorOf(account).hashCode());
    }

    /** The slot of an account whose id is given in UTF-8. */
    public static int slotOf(byte[] id, int from, int length) {
        int hash = 0;
        int at = from;
        int end = from + length;
        // Only ASCII with no colon hashes as its bytes do. Four are taken at once, since each step waits for the last.
        int signs = 0;
        for (; at <= end - 4; at += 4) {
            signs |= unusual(id[at]) | unusual(id[at + 1]) | unusual(id[at + 2]) | unusual(id[at + 3]);
            hash = 31 * 31 * 31 * 31 * hash + 31 * 31 * 31 * id[at] + 31 * 31 * id[at + 1] + 31 * id[at + 2]
                    + id[at + 3];
        }
        for (; at < end; at++) {
            signs |= unusual(id[at]);
            hash = 31 * hash + id[at];
        }
        if (signs < 0) return slotOf(new String(id, from, length, StandardCharsets.UTF_8));
        return slotOfHash(hash);
    }

    /** Negative for a colon, or a byte that is not ASCII. */
    private static int unusual(byte character) {
        return (character ^ ':') - 1;
    }

    private static int slotOfHash(int hash) {
        return (int) Hashes.mix(hash) & (SLOTS - 1);
    }

    public int shardOf(int slot) {
        return ranges.get(indexOf(slot)).shard;
    }

    /** The first slot after the range that holds this one. */
    public int endOfRange(int slot) {
        int next = indexOf(slot) + 1;
        return next == ranges.size() ? SLOTS : ranges.get(next).from;
    }

    /** The next version, in which a shard owns the slots from {@code from} up to but not including {@code to}. */
    public SlotMap assign(int from, int to, int shard) {
        List<Range> next = new ArrayList<>();
        for (int slot = 0; slot < SLOTS; slot = Math.min(endOfRange(slot),
                slot < from ? from : slot < to ? to : SLOTS)) {
            int owner = slot >= from && slot < to ? shard : shardOf(slot);
            if (next.isEmpty() || next.getLast().shard != owner) next.add(new Range(slot, owner));
        }
        return new SlotMap(version + 1, Math.max(shards, shard + 1), next);
    }

    private int indexOf(int slot) {
        int low = 0;
        for (int high = ranges.size() - 1; low < high;) {
            int middle = (low + high + 1) >>> 1;
            if (ranges.get(middle).from <= slot) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
