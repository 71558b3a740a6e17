package org.payledger.ledger.model;

import java.security.MessageDigest;
import org.payledger.codec.Codec;

/** What binds a key to its operation. */
public final class Fingerprints {
    private static final Codec<Operation> OPERATIONS = Codec.of(Operation.class);

    private Fingerprints() {}

    public static Digest of(MessageDigest sha256, Operation operation) {
        return Digest.of(sha256, OPERATIONS.encode(operation.asFirstSent()));
    }

    /** The same, for a caller that has the operation's encoding. */
    public static Digest of(MessageDigest sha256, Operation operation, byte[] encoded) {
        return operation.asFirstSent().equals(operation) ? Digest.of(sha256, encoded) : of(sha256, operation);
    }
}
