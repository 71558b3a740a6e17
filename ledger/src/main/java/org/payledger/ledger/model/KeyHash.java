package org.payledger.ledger.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** An idempotency key, as the ledger keeps it. */
public record KeyHash(int slot, Digest digest) {
    /** The {@link #prefix} of a transaction that has no key, or that a release before 0.4.0 made. */
    public static final long NO_PREFIX = 0;

    /** Stands for the slot of a key whose reservation was rebuilt from a result that does not tell its tag. */
    public static final int UNKNOWN_SLOT = SlotMap.SLOTS;
    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(SlotMap.SLOTS);

    /** A key that starts <code>{account}</code> takes that account's slot, and so needs only one shard. */
    public static KeyHash of(MessageDigest sha256, String key) {
        Digest digest = Digest.of(sha256, key.getBytes(StandardCharsets.UTF_8));
        int tagEnd = key.startsWith("{") ? key.indexOf('}') : -1;
        int slot = tagEnd > 1 ? SlotMap.slotOf(key.substring(1, tagEnd)) : untaggedSlot(digest);
        return new KeyHash(slot, digest);
    }

    /** The slot and the first 50 bits of the digest, which are enough to find the key's reservation. */
    public long prefix() {
        return prefix(slot, digest.high());
    }

    public static long prefix(int slot, long digestHigh) {
        return (long) slot << (Long.SIZE - SLOT_BITS) | (digestHigh >>> SLOT_BITS);
    }

    /** The first of all hashes that have a prefix, in the order in which they are stored. */
    public static KeyHash firstWith(long prefix) {
        return new KeyHash(slotOf(prefix), new Digest(prefix << SLOT_BITS, 0));
    }

    public static int slotOf(long prefix) {
        return (int) (prefix >>> (Long.SIZE - SLOT_BITS));
    }

    public static int untaggedSlot(Digest digest) {
        return untaggedSlot(digest.low());
    }

    public static int untaggedSlot(long digestLow) {
        return (int) digestLow & (SlotMap.SLOTS - 1);
    }
}
