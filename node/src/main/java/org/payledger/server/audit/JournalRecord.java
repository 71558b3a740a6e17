package org.payledger.server.audit;

import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.ShortRecords;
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

    private static final int FULL = -1;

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
    /** The first byte of a short form, or {@link #FULL}. */
    private int form;
    private long successBack;
    private String feesCurrency = "";
    private byte[] fees = {};

    /** Reads the time and the cause. */
    void readHead(Slice bytes) {
        in.reset(bytes.bytes, bytes.offset, bytes.length);
        form = in.skipIf(ShortRecords.PAYMENT)
                ? ShortRecords.PAYMENT
                : in.skipIf(ShortRecords.SUCCESS) ? ShortRecords.SUCCESS : FULL;
        if (form != FULL) {
            time = ShortRecords.readTime(in);
            cause = PAYMENT_WITHOUT_HOLD;
            return;
        }
        Transaction.readActor(in);
        long first = in.readLong();
        in.readAdded(first);
        time = first < 0 ? ~first : first;
        int start = in.position();
        if (in.skipIf(PAYMENT) && !in.hasAdditions()) {
            cause = readPayment();
        } else {
            in.rewind(start);
            cause = CAUSE.read(in);
        }
    }

    private Cause readPayment() {
        skipMetadata();
        return in.readBoolean() ? new Cause.Payment(Metadata.NONE, EARLIER.read(in)) : PAYMENT_WITHOUT_HOLD;
    }

    private void skipMetadata() {
        for (int texts = 2 * in.readLength(); texts > 0; texts--)
            in.skip(in.readLength());
    }

    /** Reads what follows the head. */
    void readLegs() {
        legCount = form == FULL ? in.readLength() : form == ShortRecords.PAYMENT ? 3 : 0;
        while (legs.length < legCount)
            addLeg();
        if (form == ShortRecords.PAYMENT) readShortPayment(legs[0], legs[1], legs[2]);
        if (form == ShortRecords.SUCCESS) successBack = in.readLong();
        for (int i = 0; form == FULL && i < legCount; i++) {
            Leg leg = legs[i];
            readAccount(leg);
            leg.currency = in.readString();
            leg.amount = in.readLong();
            leg.back = in.readLong();
        }
        in.requireEnd();
    }

    private void readShortPayment(Leg customer, Leg merchant, Leg fee) {
        String currency = in.readString();
        if (!currency.equals(feesCurrency)) {
            fees = Accounts.fees(currency).getBytes(StandardCharsets.UTF_8);
            feesCurrency = currency;
        }
        skipMetadata();
        readAccount(customer);
        readAccount(merchant);
        fee.account.set(fees, 0, fees.length);
        long amount = in.readLong();
        fee.amount = in.readLong();
        customer.amount = -amount;
        merchant.amount = amount - fee.amount;
        in.readFixed();
        for (int i = 0; i < legCount; i++) {
            legs[i].currency = currency;
            legs[i].back = in.readLong();
        }
    }

    private void readAccount(Leg leg) {
        int length = in.readLength();
        leg.account.set(in.array(), in.skip(length), length);
    }

    private void addLeg() {
        legs = Stream.concat(Stream.of(legs), Stream.generate(Leg::new).limit(legs.length + 3L)).toArray(Leg[]::new);
    }

    long time() {
        return time;
    }

    /** Whether it is a payment's plain success, which has no legs and changes no figure. */
    boolean isSuccess() {
        return form == ShortRecords.SUCCESS;
    }

    Cause.@Nullable Seal seal() {
        return cause instanceof Cause.Seal seal ? seal : null;
    }

    /** A payment's comes without its metadata, and a success names only its payment's position. */
    Cause cause() {
        return isSuccess() ? new Cause.Notification(new Cause.Earlier(successBack, 0, 0), Fact.SUCCEEDED) : cause;
    }

    int legCount() {
        return legCount;
    }

    Leg leg(int index) {
        return legs[index];
    }
}
