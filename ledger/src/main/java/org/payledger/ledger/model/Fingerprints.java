package org.payledger.ledger.model;

import java.security.MessageDigest;
import org.payledger.codec.Codec;

/** What binds a key to its order. */
public final class Fingerprints {
    private static final Codec<Order> ORDERS = Codec.of(Order.class);

    private Fingerprints() {}

    public static Digest of(MessageDigest sha256, Order order) {
        return Digest.of(sha256, ORDERS.encode(order.asFirstSent()));
    }

    /** The same, for a caller that has the order's encoding. */
    public static Digest of(MessageDigest sha256, Order order, byte[] encoded) {
        return order.asFirstSent().equals(order) ? Digest.of(sha256, encoded) : of(sha256, order);
    }
}
