package org.payledger.server.audit;

import java.util.Arrays;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.MalformedException;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.store.Slice;

/**
 * Reads the bytes of one {@link Transaction} after another, and allocates nothing for a payment. Bytes that are no
 * transaction throw {@link MalformedException}.
 */
final class JournalRecord {
    private static final Codec<Cause> CAUSE = Codec.of(Cause.class);
    private static final Codec<Cause.Earlier> EARLIER = Codec.of(Cause.Earlier.class);
    private static final int PAYMENT = Codec.tagOf(Cause.Payment.class);
    private static final Cause PAYMENT_WITHOUT_HOLD = new Cause.Payment(Metadata.NONE, null);

    /** One entry. Its account's id is good for as long as the record's bytes are. */
    static final class Leg {
        final Slice account = new Slice();
        String currency = "";
        long amount;
        long back;
    }

    private final Decoder in = new Decoder(new byte[0]);
    private long time;
    private Cause cause = PAYMENT_WITHOUT_HOLD;
    private Leg[] legs = {};
    private int legCount;

    /** Reads the time and the cause. */
    void readHead(Slice bytes) {
        in.reset(bytes.bytes, bytes.offset, bytes.length);
        long first = in.readLong();
        in.readAdded(first);
        time = first < 0 ? ~first : first;
        cause = in.skipIf(PAYMENT) ? readPayment() : CAUSE.read(in);
    }

    private Cause readPayment() {
        for (int texts = 2 * in.readLength(); texts > 0; texts--)
            in.skip(in.readLength());
        return in.readBoolean() ? new Cause.Payment(Metadata.NONE, EARLIER.read(in)) : PAYMENT_WITHOUT_HOLD;
    }

    /** Reads what follows the head. */
    void readLegs() {
        legCount = in.readLength();
        for (int i = 0; i < legCount; i++) {
            if (i == legs.length) addLeg();
            Leg leg = legs[i];
            int length = in.readLength();
            leg.account.set(in.array(), in.skip(length), length);
            leg.currency = in.readString();
            leg.amount = in.readLong();
            leg.back = in.readLong();
        }
        in.requireEnd();
    }

    private void addLeg() {
        legs = Arrays.copyOf(legs, legs.length + 1);
        legs[legs.length - 1] = new Leg();
    }

    long time() {
        return time;
    }

    /** A payment's comes without its metadata. */
    Cause cause() {
        return cause;
    }

    int legCount() {
        return legCount;
    }

    Leg leg(int index) {
        return legs[index];
    }
}
