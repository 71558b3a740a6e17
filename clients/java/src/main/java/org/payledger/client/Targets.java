package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where a call goes first in the ledger, as one number: a slot, or after the slots a shard. The hashes are the
 * ledger's own, which this jar cannot depend on. A wrong target costs a hop and nothing else.
 */
final class Targets {
    static final int ANY = -1;
    static final int SLOTS = 1 << 14;
    static final int COUNT = SLOTS + (1 << 12);

    private static final String OWED = "owed:";
    private static final int SHARD_DIGITS = 4;
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Targets::sha256);

    private Targets() {}

    static int account(@Nullable String id) {
        if (id == null) return ANY;
        return (int) mix((id.startsWith(OWED) ? id.substring(OWED.length()) : id).hashCode()) & (SLOTS - 1);
    }

    static int key(String key) {
        int tagEnd = key.startsWith("{") ? key.indexOf('}') : -1;
        if (tagEnd > 1) return account(key.substring(1, tagEnd));
        return (int) ByteBuffer.wrap(SHA_256.get().digest(key.getBytes(UTF_8))).getLong(Long.BYTES) & (SLOTS - 1);
    }

    /** The shard that made a payment, a transfer or a hold. */
    static int id(@Nullable String id) {
        if (id == null) return ANY;
        int from = id.indexOf('_') + 1;
        for (int at = from; at < from + SHARD_DIGITS; at++) {
            if (at >= id.length() || !HexFormat.isHexDigit(id.charAt(at))) return ANY;
        }
        return shard(HexFormat.fromHexDigits(id, from, from + SHARD_DIGITS));
    }

    static int shard(int number) {
        return number < 0 || number >= COUNT - SLOTS ? ANY : SLOTS + number;
    }

    /** Passes on the slots and shards of the ranges in an answer to {@code GET /v1/routes}. */
    static void forEachIn(JsonNode ranges, IntConsumer action) {
        for (JsonNode range : ranges) {
            int end = Math.min(SLOTS, range.path("to").intValue(0));
            for (int slot = Math.max(0, range.path("from").intValue(0)); slot < end; slot++)
                action.accept(slot);
            int shard = shard(range.path("shard").intValue(-1));
            if (shard != ANY) action.accept(shard);
        }
    }

    static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 32);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
