package org.payledger.ledger.model;

import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;

/** What names a journal record, read from any of its {@linkplain ShortRecords forms}. It may be used again. */
public final class RecordHead {
    private static final int PAYMENT = Codec.tagOf(Cause.Payment.class);
    private static final int REPORTED = Codec.tagOf(Cause.Reported.class);
    private static final int HOLD = Codec.tagOf(Cause.Hold.class);
    private static final int SEAL = Codec.tagOf(Cause.Seal.class);

    /** The length of the whole record, where a journal has read it. */
    public int bytes;
    public long time;
    public long keyPrefix;
    public boolean isPayment;
    /** Whether its cause has anything that a later cluster version added, as that of a card payment does. */
    public boolean hasAdditions;
    public boolean isShortSuccess;
    public boolean isReported;
    public boolean isHold;
    public boolean isSeal;
    /** Whether it is a payment in the short form. Only then are the next three read. */
    public boolean isShortPayment;
    public String currency = "";
    public long amount;
    public long fee;

    public RecordHead read(Decoder in) {
        isPayment = in.skipIf(ShortRecords.PAYMENT);
        isShortPayment = isPayment;
        hasAdditions = false;
        isReported = false;
        isHold = false;
        isSeal = false;
        isShortSuccess = !isPayment && in.skipIf(ShortRecords.SUCCESS);
        if (isPayment || isShortSuccess) {
            time = ShortRecords.readTime(in);
            keyPrefix = isPayment ? readShortPayment(in) : KeyHash.NO_PREFIX;
            return this;
        }
        Transaction.readActor(in);
        long first = in.readLong();
        keyPrefix = in.readAdded(first);
        time = first < 0 ? ~first : first;
        int cause = in.readByte();
        isPayment = cause == PAYMENT;
        hasAdditions = in.hasAdditions();
        isReported = cause == REPORTED;
        isHold = cause == HOLD;
        isSeal = cause == SEAL;
        return this;
    }

    /** Whether an id that has this record's place is this record's. A seal has none. */
    public boolean isNamedBy(TransactionId id) {
        return !isSeal && id.keyPrefix() == keyPrefix && id.stamp() == TransactionId.stampOf(time, keyPrefix);
    }

    /** Returns its key's prefix. */
    private long readShortPayment(Decoder in) {
        currency = in.readString();
        // The labels' names and values, and then the customer and the merchant.
        for (int texts = 2 * in.readLength() + 2; texts > 0; texts--)
            in.skip(in.readLength());
        amount = in.readLong();
        fee = in.readLong();
        return in.readFixed();
    }
}
