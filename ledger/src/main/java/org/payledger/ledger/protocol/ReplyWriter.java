package org.payledger.ledger.protocol;

import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Encoder;

/** Writes the two replies that nearly every payment gets, without making their records. */
public final class ReplyWriter {
    static final int PAID = Codec.tagOf(Reply.Paid.class);
    static final int CLAIMED = Codec.tagOf(Reply.Claimed.class);

    private ReplyWriter() {}

    public static void paid(Encoder out, long position, long time) {
        out.writeByte(PAID);
        out.writeLong(position);
        out.writeLong(time);
    }

    public static void claimed(Encoder out, int shard, long time, boolean parked) {
        out.writeByte(CLAIMED);
        out.writeInt(shard);
        out.writeLong(time);
        out.writeBoolean(parked);
    }
}
