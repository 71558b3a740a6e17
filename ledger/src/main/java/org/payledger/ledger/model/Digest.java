package org.payledger.ledger.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.payledger.ledger.codec.Fixed;

/** The first 128 bits of a SHA-256. */
public record Digest(@Fixed long high, @Fixed long low) {
    public static Digest of(MessageDigest sha256, byte[] input) {
        ByteBuffer hash = ByteBuffer.wrap(sha256.digest(input));
        return new Digest(hash.getLong(), hash.getLong());
    }
}
