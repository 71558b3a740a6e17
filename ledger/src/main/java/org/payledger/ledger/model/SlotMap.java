package org.payledger.ledger.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long COLONS = ':' * ONES;
    private static final int FOURTH_POWER = 31 * 31 * 31 * 31;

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
        int end = from + length;
        int hash = 0;
        long signs = 0;
        // This is the hash of a String, eight bytes at a time. The first word is the short one: its zeros add nothing.
        for (int at = from, count = ((length - 1) & 7) + 1; at < end; at += count, count = Long.BYTES) {
            long word = wordAt(id, at, count);
            signs |= word | ((word ^ COLONS) - ONES);
            word = (word >>> 8 & 0x00FF_00FF_00FF_00FFL) * 31 + (word & 0x00FF_00FF_00FF_00FFL);
            word = (word >>> 16 & 0x0000_FFFF_0000_FFFFL) * (31 * 31) + (word & 0x0000_FFFF_0000_FFFFL);
            hash = (hash * FOURTH_POWER + (int) (word >>> 32)) * FOURTH_POWER + (int) word;
        }
        // Only ASCII with no colon hashes as its bytes do.
        return (signs & (ONES << 7)) == 0
                ? slotOfHash(hash)
                : slotOf(new String(id, from, length, StandardCharsets.UTF_8));
    }

    private static long wordAt(byte[] bytes, int at, int count) {
        if (at <= bytes.length - Long.BYTES) return (long) WORDS.get(bytes, at) >>> (Long.SIZE - count * Byte.SIZE);
        long word = 0;
        for (int i = at; i < at + count; i++)
            word = word << Byte.SIZE | (bytes[i] & 0xFF);
        return word;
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
