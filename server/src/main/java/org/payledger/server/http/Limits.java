package org.payledger.server.http;

import java.time.Duration;

/**
 * The bounds on what callers can make a node hold.
 *
 * @param connections open connections; one more gets a 429 and is closed
 * @param inFlightBytes for each event loop, the bodies of unanswered requests plus {@link #REQUEST_OVERHEAD_BYTES} for
 *     each; beyond it, requests get a 429
 * @param pipelineDepth unanswered requests on one connection; beyond it, the connection is not read
 * @param receiveTimeout how long a request may take to arrive, from its head to its last byte
 * @param idleTimeout how long a connection may go without beginning a request or taking an answer
 */
public record Limits(int connections, int inFlightBytes, int pipelineDepth, Duration receiveTimeout,
        Duration idleTimeout) {
    public static final Limits DEFAULT = new Limits(16_384, 8 << 20, 1024, Duration.ofSeconds(30),
            Duration.ofMinutes(5));

    public static final int REQUEST_LINE_BYTES = 4096;
    public static final int HEADER_BYTES = 16 << 10;
    public static final int BODY_BYTES = 64 << 10;
    public static final int LARGE_BODY_BYTES = 4 << 20;
    public static final int JSON_DEPTH = 32;
    /** For each event loop, the answers that wait for their callers to read; beyond it, slow readers are cut off. */
    public static final int UNREAD_BYTES = 32 << 20;
    public static final int REQUEST_OVERHEAD_BYTES = 384;
}
