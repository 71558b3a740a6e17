package org.payledger.server.stripe;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.TransactionId;

/**
 * A row of the index of charges that says whose rows hold the charge's file. Any other row is a file itself.
 *
 * @param isHold whether the home is a card's hold, and not a payment
 * @param seed the file as the index last held it, which counts while the home has none. It is empty if the
 *        charge's first event found its payment
 */
record Placement(int format, TransactionId home, boolean isHold, byte[] seed) {
    /** It follows those of {@link ChargeFile.Stored}. */
    private static final int FORMAT = 3;
    private static final Codec<Placement> CODEC = Codec.of(Placement.class);

    /** Null if the text is no id of a payment or a hold. */
    static @Nullable Placement at(Ids ids, String payment, byte[] seed) {
        TransactionId home = ids.parseNotified(payment);
        return home == null ? null : new Placement(FORMAT, home, payment.startsWith(Ids.HOLD), seed);
    }

    static @Nullable Placement in(byte[] row) {
        return row.length > 0 && new Decoder(row).readInt() == FORMAT ? CODEC.decode(row) : null;
    }

    String payment(Ids ids) {
        return ids.format(isHold ? Ids.HOLD : Ids.PAYMENT, home);
    }

    byte[] encode() {
        return CODEC.encode(this);
    }
}
