package org.payledger.ledger.model;

import java.security.MessageDigest;
import org.payledger.codec.Codec;

/** What binds a key to its order. */
public final class Fingerprints {
    private static final Codec<Order> ORDERS = Codec.of(Order.class);

    private Fingerprints() {}

    public static Digest of(MessageDigest sha256, Order order) {
        return of(sha256, ORDERS.encode(order));
    }

    public static Digest of(MessageDigest sha256, byte[] encodedOrder) {
        return Digest.of(sha256, encodedOrder);
    }
}
