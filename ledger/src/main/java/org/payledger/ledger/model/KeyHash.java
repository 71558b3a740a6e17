package org.payledger.ledger.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** An idempotency key, as the ledger keeps it. */
public record KeyHash(int slot, Digest digest) {
    /** A key that starts <code>{account}</code> takes that account's slot, and so needs only one shard. */
    public static KeyHash of(MessageDigest sha256, String key) {
        Digest digest = Digest.of(sha256, key.getBytes(StandardCharsets.UTF_8));
        int tagEnd = key.startsWith("{") ? key.indexOf('}') : -1;
        int slot = tagEnd > 1 ? SlotMap.slotOf(key.substring(1, tagEnd)) : untaggedSlot(digest);
        return new KeyHash(slot, digest);
    }

    public static int untaggedSlot(Digest digest) {
        return (int) digest.low() & (SlotMap.SLOTS - 1);
    }
}
