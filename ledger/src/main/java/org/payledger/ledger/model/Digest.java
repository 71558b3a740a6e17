package org.payledger.ledger.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import org.payledger.codec.Fixed;

/** The first 128 bits of a SHA-256. */
public record Digest(@Fixed long high, @Fixed long low) {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static Digest of(MessageDigest sha256, byte[] input) {
        byte[] hash = sha256.digest(input);
        return new Digest((long) LONGS.get(hash, 0), (long) LONGS.get(hash, Long.BYTES));
    }
}
