package org.payledger.ledger.shard.keys;

import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Reply;

/**
 * Remembers which calls of the latest frames were the first under their key. When a leader fails after committing a
 * frame, the frame is delivered again, and its callers, who asked once, must not be told that theirs was a replay. This
 * is kept in memory and changes only that flag. A replica that has forgotten a frame says "replayed", which is the safe
 * mistake.
 */
public final class Resends {
    /** The id of a frame that is never delivered twice. */
    public static final long NO_ID = 0;
    private static final int WAYS = 8;
    private static final int SETS = 1 << 12;

    /**
     * Each place holds a key, which names 64 calls of a frame, and a bit for each of them. A key hashes to a set of
     * places, whose newest comes first. A map of objects would be most of what each young collection copies.
     */
    private long[] keys = {};
    private long[] firsts = {};
    private long id;
    private int call;

    public void begin(long deliveryId) {
        if (deliveryId != NO_ID && keys.length == 0) {
            keys = new long[SETS * WAYS];
            firsts = new long[SETS * WAYS];
        }
        id = deliveryId;
        call = -1;
    }

    /** Takes the reply to the frame's next call, and returns it as its caller should see it. */
    public Reply next(Reply reply) {
        call++;
        if (reply instanceof Reply.Reserved || reply instanceof Reply.Ok) return reply;
        if (reply instanceof Reply.Paid) {
            isOwn(false);
            return reply;
        }
        return switch (reply) {
            case Reply.Posted posted when isOwn(posted.replayed()) -> new Reply.Posted(posted.recorded(), false);
            case Reply.Located located when isOwn(located.replayed()) -> new Reply.Located(located.position(), false);
            case Reply.Refused refused when isOwn(refused.replayed()) -> new Reply.Refused(refused.refusal(), false);
            case Reply.Created created when isOwn(created.replayed()) -> new Reply.Created(false);
            default -> reply;
        };
    }

    /** Notes a first answer, or says whether a replay is of this very call's. */
    private boolean isOwn(boolean replayed) {
        if (id == NO_ID) return false;
        long key = Hashes.mix(id) + call / Long.SIZE;
        long bit = 1L << call % Long.SIZE;
        int set = (int) (key & (SETS - 1)) * WAYS;
        for (int place = set; place < set + WAYS; place++) {
            if (keys[place] != key) continue;
            if (!replayed) firsts[place] |= bit;
            return replayed && (firsts[place] & bit) != 0;
        }
        if (replayed) return false;
        System.arraycopy(keys, set, keys, set + 1, WAYS - 1);
        System.arraycopy(firsts, set, firsts, set + 1, WAYS - 1);
        keys[set] = key;
        firsts[set] = bit;
        return false;
    }
}
