package org.payledger.client;

import java.util.UUID;
import org.payledger.client.model.NewHold;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;

/** Makes idempotency keys. Store a key before sending it, or derive it from an id you have stored. No release will change what these give. */
public final class Keys {
    private Keys() {}

    /**
     * Tags a key with the paying account. The key is then kept on that account's shard, and the write needs one
     * commit instead of two. The tag is part of the key: the same id under another payer is another key.
     */
    public static String tagged(String payer, String id) {
        return "{" + payer + "}" + id;
    }

    /** Tags an id with the payment's customer. A card payment with none needs no tag, so its key is the id. */
    public static String tagged(NewPayment payment, String id) {
        return payment.customer() == null ? id : tagged(payment.customer(), id);
    }

    /** The same for a hold. */
    public static String tagged(NewHold hold, String id) {
        return hold.customer() == null ? id : tagged(hold.customer(), id);
    }

    /** Tags an id with the transfer's {@code from}, or with its {@code to} if the money comes from outside the ledger. */
    public static String tagged(NewTransfer transfer, String id) {
        boolean isFromOutside = transfer.from().startsWith("funding:") || transfer.from().startsWith("processor:");
        return tagged(isFromOutside ? transfer.to() : transfer.from(), id);
    }

    /** A new random key, tagged with the paying account. */
    public static String random(String payer) {
        return tagged(payer, UUID.randomUUID().toString());
    }
}
