package org.payledger.ledger.shard;

import java.util.BitSet;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Reply;

/**
 * Remembers which calls of the latest frames were the first under their key. When a leader fails after committing a
 * frame, the frame is delivered again, and its callers, who asked once, must not be told that theirs was a replay. This
 * is kept in memory and changes only that flag. A replica that has forgotten a frame says "replayed", which is the safe
 * mistake.
 */
final class Resends {
    /** The id of a frame that is never delivered twice. */
    static final long NO_ID = 0;
    private static final int FRAMES = 16_384;

    private final LinkedHashMap<Long, BitSet> firsts = new LinkedHashMap<>();
    private @Nullable BitSet current;
    private long id;
    private int call;

    void begin(long deliveryId) {
        id = deliveryId;
        call = -1;
        current = firsts.get(deliveryId);
    }

    /** Takes the reply to the frame's next call, and returns it as its caller should see it. */
    Reply next(Reply reply) {
        call++;
        return switch (reply) {
            case Reply.Posted posted when isOwn(posted.replayed()) -> new Reply.Posted(posted.recorded(), false);
            case Reply.Refused refused when isOwn(refused.replayed()) -> new Reply.Refused(refused.refusal(), false);
            case Reply.Created created when isOwn(created.replayed()) -> new Reply.Created(false);
            default -> reply;
        };
    }

    /** Notes a first answer, or says whether a replay is of this very call's. */
    private boolean isOwn(boolean replayed) {
        if (replayed || id == NO_ID) return current != null && current.get(call);
        if (current == null) {
            current = new BitSet();
            firsts.put(id, current);
            if (firsts.size() > FRAMES) firsts.pollFirstEntry();
        }
        current.set(call);
        return false;
    }
}
