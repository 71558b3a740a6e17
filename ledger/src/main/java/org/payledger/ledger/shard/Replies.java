package org.payledger.ledger.shard;

import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.accounts.Holds;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.payments.Payments;
import org.payledger.ledger.shard.state.Header;

/**
 * The frame of replies that a leader is writing. A transaction that is only {@linkplain Reply.Located located} is read
 * here, and sent in the bytes in which it is stored.
 */
final class Replies {
    private static final int FIRST_BYTES = 1 << 10;
    /** A larger buffer is let go, since a node may have many shards. */
    private static final int KEPT_BYTES = 256 << 10;
    private static final int PAID = Codec.tagOf(Reply.Paid.class);
    private static final int RESERVED = Codec.tagOf(Reply.Reserved.class);
    private static final int POSTED = Codec.tagOf(Reply.Posted.class);
    private static final int FOUND = Codec.tagOf(Reply.Found.class);

    private Encoder out = new Encoder(FIRST_BYTES);
    private final Header header;
    private final Journal journal;
    private final Payments payments;
    private final Holds holds;

    Replies(Header header, Journal journal, Payments payments, Holds holds) {
        this.header = header;
        this.journal = journal;
        this.payments = payments;
        this.holds = holds;
    }

    void start() {
        out.truncate(0);
        Frames.start(out);
    }

    boolean isFull() {
        return out.size() >= Frames.FULL_REPLY_BYTES;
    }

    /** Where the next reply is written. */
    Encoder out() {
        return out;
    }

    /** @param isBrief whether the command came in a {@link Command.Brief} */
    void addToCommand(Reply reply, boolean isBrief) {
        int start = out.size();
        addToCommand(reply);
        int bytes = out.size() - start;
        if (!isBrief || bytes <= Command.Brief.MOST_BYTES) return;
        if (reply instanceof Reply.Located located) omit(start, new Reply.Omitted(bytes, located.replayed()));
        if (reply instanceof Reply.Posted posted) omit(start, new Reply.Omitted(bytes, posted.replayed()));
    }

    private void omit(int start, Reply.Omitted omitted) {
        out.truncate(start);
        Frames.REPLIES.write(out, omitted);
    }

    private void addToCommand(Reply reply) {
        if (reply instanceof Reply.Paid(long position, long time)) {
            out.writeByte(PAID);
            out.writeLong(position);
            out.writeLong(time);
        } else if (reply instanceof Reply.Reserved(int shard, long time, boolean parked)) {
            out.writeByte(RESERVED);
            out.writeInt(shard);
            out.writeLong(time);
            out.writeBoolean(parked);
        } else if (reply instanceof Reply.Located(long position, boolean replayed)) {
            out.writeByte(POSTED);
            journal.copy(position, out);
            out.writeBoolean(replayed);
        } else {
            Frames.REPLIES.write(out, reply);
        }
    }

    void addToQuery(Reply reply) {
        if (!(reply instanceof Reply.Located(long position, _))) {
            Frames.REPLIES.write(out, reply);
            return;
        }
        int start = out.size();
        out.writeByte(FOUND);
        if (journal.copyPlainPayment(position, out)) return;
        out.truncate(start);
        Frames.REPLIES.write(out,
                payments.viewed(new Reply.Found(holds.asOfNow(journal.track(journal.read(position))))));
    }

    byte[] finish() {
        byte[] frame = Frames.finish(out, header.clock);
        if (out.array().length > KEPT_BYTES) out = new Encoder(FIRST_BYTES);
        return frame;
    }
}
