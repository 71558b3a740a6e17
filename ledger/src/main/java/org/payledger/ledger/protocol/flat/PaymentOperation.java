package org.payledger.ledger.protocol.flat;

import org.payledger.codec.Decoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.protocol.Frames;

/** An {@link Operation.Payment} where it lies in a frame. It is used again for the next one, so it must not be kept. */
public final class PaymentOperation {
    /** The array that holds the ids, in UTF-8, and the encoded metadata. */
    public byte[] bytes = {};
    public int customerFrom;
    public int customerLength;
    public int merchantFrom;
    public int merchantLength;
    public long amount;
    public long fee;
    public String currency = "";
    /** Where the encoded operation's customer, currency and metadata start, and where it ends. */
    public int start;
    public int currencyStart;
    public int metadataStart;
    public int end;

    public static PaymentOperation of(Operation.Payment payment) {
        PaymentOperation operation = new PaymentOperation();
        operation.read(new Decoder(Frames.OPERATIONS.encode(payment)));
        return operation;
    }

    public Operation operation() {
        // Its tag comes just before its start.
        return Frames.OPERATIONS.decode(new Decoder(bytes, start - 1, end - start + 1));
    }

    /** Reads the next operation, if it is a payment. */
    boolean read(Decoder in) {
        if (!in.skipIf(CommandWriter.PAYMENT)) return false;
        bytes = in.array();
        start = in.position();
        customerLength = in.readLength();
        customerFrom = in.skip(customerLength);
        merchantLength = in.readLength();
        merchantFrom = in.skip(merchantLength);
        amount = in.readLong();
        fee = in.readLong();
        currencyStart = in.position();
        currency = in.readString();
        metadataStart = in.position();
        for (int labels = in.readLength(); labels > 0; labels--) {
            in.skip(in.readLength());
            in.skip(in.readLength());
        }
        end = in.position();
        try {
            Checks.requireFee(amount, fee);
        } catch (IllegalArgumentException outOfRange) {
            throw new MalformedException(outOfRange.toString());
        }
        return true;
    }
}
