package org.payledger.ledger.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The ledger's hash functions. All are part of the storage format. */
public final class Hashes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private Hashes() {}

    public static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    /** For tables in memory, and the digest of what a shard has written. Not cryptographic. */
    public static long quick(byte[] bytes, int from, int length) {
        int end = from + length;
        long hash = length;
        if (length < Long.BYTES) {
            for (int at = from; at < end; at++) {
                hash = hash << Byte.SIZE | (bytes[at] & 0xFF);
            }
            return mix(hash);
        }
        for (int at = from; at < end - Long.BYTES; at += Long.BYTES) {
            hash = Long.rotateLeft((hash + (long) LONGS.get(bytes, at)) * GOLDEN, 29);
        }
        return mix(hash + (long) LONGS.get(bytes, end - Long.BYTES));
    }

    /** Spreads every input bit over the result. Not cryptographic. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * GOLDEN;
        mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 32);
    }
}
