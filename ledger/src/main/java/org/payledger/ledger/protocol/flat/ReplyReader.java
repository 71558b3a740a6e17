package org.payledger.ledger.protocol.flat;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;

/** Reads a frame of replies one at a time, and makes no record for the two that nearly every payment gets. */
public final class ReplyReader {
    public enum Kind {
        /** A {@link Reply.Paid}. */
        PAID,
        /** A {@link Reply.Reserved} whose key has no parked notices. */
        RESERVED, OTHER
    }

    private static final int PAID_TAG = Codec.tagOf(Reply.Paid.class);
    private static final int RESERVED_TAG = Codec.tagOf(Reply.Reserved.class);

    private final Decoder in = new Decoder(new byte[0]);
    private Kind kind = Kind.OTHER;
    private Reply other = Reply.OK;
    private long position;
    private long time;
    private int shard;

    /** Starts on a frame, and returns its shard's clock. */
    public long open(byte[] frame) {
        in.reset(frame, 0, frame.length);
        return Frames.open(in);
    }

    public boolean hasMore() {
        return in.hasMore();
    }

    public Kind next() {
        if (in.skipIf(PAID_TAG)) {
            position = in.readLong();
            time = in.readLong();
            kind = Kind.PAID;
        } else if (in.skipIf(RESERVED_TAG)) {
            shard = in.readInt();
            time = in.readLong();
            kind = in.readBoolean() ? Kind.OTHER : Kind.RESERVED;
            if (kind == Kind.OTHER) other = new Reply.Reserved(shard, time, true);
        } else {
            other = Frames.REPLIES.read(in);
            kind = Kind.OTHER;
        }
        return kind;
    }

    /** Takes the password from the present reply if that is {@link Reply.Barred}, and makes it {@link Reply.Outdated}. */
    public @Nullable Long takePassword() {
        if (kind != Kind.OTHER || !(other instanceof Reply.Barred(long password))) return null;
        other = Reply.OUTDATED;
        return password;
    }

    /** What to tell the caller if the present reply is a {@link Reply.Failed}. */
    public @Nullable RuntimeException failure() {
        return kind == Kind.OTHER && other instanceof Reply.Failed(String why) ? new IllegalStateException(why) : null;
    }

    /** The payment's. */
    public long position() {
        return position;
    }

    /** The payment's or the reservation's. */
    public long time() {
        return time;
    }

    /** The one that the reservation names. */
    public int shard() {
        return shard;
    }

    /** The present reply as a record, whatever its kind. */
    public Reply reply() {
        return switch (kind) {
            case PAID -> new Reply.Paid(position, time);
            case RESERVED -> new Reply.Reserved(shard, time, false);
            case OTHER -> other;
        };
    }
}
