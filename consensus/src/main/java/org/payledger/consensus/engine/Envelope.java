package org.payledger.consensus.engine;

import java.nio.ByteBuffer;

/** The start of every request between replicas: a version, and the group that it is for. */
public final class Envelope {
    public static final int BYTES = 1 + Integer.BYTES;
    private static final byte VERSION = 1;

    private Envelope() {}

    /** A request's buffer, positioned at its body. */
    public static ByteBuffer allocate(int group, int bodyBytes) {
        return ByteBuffer.allocate(BYTES + bodyBytes).put(VERSION).putInt(group);
    }

    public static int group(byte[] request) {
        if (request.length < BYTES || request[0] != VERSION) {
            throw new IllegalArgumentException("the request is not in consensus format " + VERSION);
        }
        return ByteBuffer.wrap(request).getInt(1);
    }
}
