package org.payledger.ledger.shard;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;

/** A hash of the replies to commands, by which replicas compare those that write nothing too. It is not stored. */
final class ReplyHash {
    private static final int FIRST_BYTES = 256;
    private static final int KEPT_BYTES = 64 << 10;

    private Encoder scratch = new Encoder(FIRST_BYTES);
    private final Slice record = new Slice();
    private long hash;
    private @Nullable RuntimeException unread;

    /** Returns the reply. A replica that cannot read the record of a replay can still apply the entry. */
    Reply add(Reply reply, StoreReader store) {
        hash = Hashes.mix(hash + of(reply));
        if (!(reply instanceof Reply.Located located)) return reply;
        try {
            store.read(located.position(), record);
            hash += Hashes.quick(record.bytes, record.offset, record.length);
        } catch (RuntimeException e) {
            unread = e;
        }
        return reply;
    }

    /** Starts afresh, and throws what the store did if a record could not be read. */
    long take() {
        long taken = hash;
        RuntimeException failure = unread;
        hash = 0;
        unread = null;
        if (failure != null) throw failure;
        return taken;
    }

    private long of(Reply reply) {
        if (reply instanceof Reply.Ok) return 1;
        if (reply instanceof Reply.Paid(long position, long time)) return Hashes.mix(time) + position;
        if (reply instanceof Reply.Reserved(int shard, long time, boolean parked))
            return Hashes.mix(~time) + 2L * shard + (parked ? 1 : 0);
        scratch.truncate(0);
        Frames.REPLIES.write(scratch, reply);
        long written = Hashes.quick(scratch.array(), 0, scratch.size());
        if (scratch.size() > KEPT_BYTES) scratch = new Encoder(FIRST_BYTES);
        return written;
    }
}
