package org.payledger.ledger.protocol;

import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.TransactionId;

/**
 * A {@link Command.Deliver} that says only that its payment succeeded, and has no aids, where it lies in a frame. Reading
 * it makes no object. It is used again for the next one, so it must not be kept.
 */
public final class SuccessNotice {
    private static final int DELIVER = Codec.tagOf(Command.Deliver.class);
    private static final int PLAIN = Codec.tagOf(Notice.Plain.class);

    // The parts of the payment's id.
    public int shard;
    public long position;
    public int stamp;
    public long keyPrefix;

    private long time;

    /** Reads the next command, if it is one of these. */
    public boolean read(Decoder in) {
        int start = in.position();
        if (!in.skipIf(DELIVER)) return false;
        int first = in.readInt();
        keyPrefix = in.readAdded(first);
        shard = first < 0 ? ~first : first;
        position = in.readLong();
        stamp = in.readInt();
        // The fact's id is empty, and its amount is 0.
        if (in.skipIf(PLAIN)
                && in.skipIf(Fact.Type.PAYMENT_SUCCEEDED.ordinal()) && in.skipIf(0) && in.skipIf(0)) {
            time = in.readLong();
            if (in.skipIf(0)) return true;
        }
        in.rewind(start);
        return false;
    }

    public Command.Deliver command() {
        return new Command.Deliver(new TransactionId(shard, position, stamp, keyPrefix),
                new Notice.Plain(Fact.SUCCEEDED, time), List.of());
    }
}
