package org.payledger.ledger.model;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.codec.ShortForm;

/**
 * The short forms of the two transactions that nearly all of a journal is. A full one starts with its time, which is
 * never 0, and so never with either of these bytes. What seldom changes comes first, which compresses best.
 *
 * <pre>
 * a payment with no hold:  0, time (8 bytes), currency, metadata, customer, merchant, amount, fee,
 *                          key's prefix (8 bytes), and each of the three entries' links
 * its plain success:       1, time (8 bytes), how many positions earlier the payment is
 * </pre>
 *
 * <p>If a payment has an {@link Actor}, its time is complemented, and the actor's 8 bytes follow that.
 */
public final class ShortRecords implements ShortForm.Reader {
    public static final int PAYMENT = 0;
    public static final int SUCCESS = 1;

    @Override
    public @Nullable Transaction read(Decoder in) {
        if (in.skipIf(SUCCESS)) throw new MalformedException("a success can be read only with its payment");
        if (!in.skipIf(PAYMENT)) return null;
        long first = in.readFixed();
        Actor actor = Actor.of(in.readAdded(first));
        String currency = in.readString();
        Cause cause = new Cause.Payment(Metadata.CODEC.read(in), null);
        String customer = in.readString();
        String merchant = in.readString();
        long amount = in.readLong();
        long fee = in.readLong();
        long prefix = in.readFixed();
        return new Transaction(timeIn(first), cause, List.of(new Entry(customer, currency, -amount, in.readLong()),
                new Entry(merchant, currency, amount - fee, in.readLong()),
                new Entry(Accounts.fees(currency), currency, fee, in.readLong())), prefix, actor);
    }

    /** Writes a short form's first byte, its time and its actor. */
    public static void writeHead(Encoder out, int form, long time, long actor) {
        out.writeByte(form);
        out.writeFixed(actor == Actor.NONE ? time : ~time);
        if (actor != Actor.NONE) out.writeFixed(actor);
    }

    /** Reads the time that follows a short form's first byte, and passes over any actor. */
    public static long readTime(Decoder in) {
        long first = in.readFixed();
        in.readAdded(first);
        return timeIn(first);
    }

    private static long timeIn(long first) {
        return first < 0 ? ~first : first;
    }

    /** The position of the payment that a record at a position must be read with, or 0 if it needs none. */
    public static long paymentOf(byte[] record, long position) {
        Decoder in = new Decoder(record);
        if (!in.skipIf(SUCCESS)) return 0;
        in.readFixed();
        return position - in.readLong();
    }

    /** The transaction at a position, in any form. A success takes the rest of its payment's id from that record. */
    public static Transaction read(LongFunction<byte[]> journal, long position) {
        Decoder in = new Decoder(journal.apply(position));
        if (!in.skipIf(SUCCESS)) return Transaction.CODEC.decode(in);
        long time = in.readFixed();
        long back = in.readLong();
        in.requireEnd();
        if (back < 1 || back >= position) throw new MalformedException("a success names no earlier record");
        RecordHead payment = new RecordHead().read(new Decoder(journal.apply(position - back)));
        return new Transaction(time, new Cause.Notification(
                new Cause.Earlier(back, time - payment.time, payment.keyPrefix), Fact.SUCCEEDED), List.of());
    }
}
