package org.payledger.server.http;

import java.time.Duration;
import org.payledger.runtime.Descriptors;

/**
 * The bounds on what callers can make a node hold.
 *
 * @param connections open connections; see {@link Occupancy} for what happens beyond it
 * @param memoryBytes what all connections may hold of requests that have not started and answers that have not left
 * @param roomBytes the least room of each lane of each event loop; see {@link Admission}
 * @param headTimeout how long a request's head may take to arrive, and a new connection to begin one
 * @param transferTimeout how long a request's body may take to arrive, and an answer to leave
 * @param idleTimeout how long a connection may rest between requests
 */
public record Limits(int connections, long memoryBytes, int roomBytes, Duration headTimeout, Duration transferTimeout,
        Duration idleTimeout) {
    public static final int REQUEST_LINE_BYTES = 4096;
    public static final int HEADER_BYTES = 16 << 10;
    public static final int HEADER_FIELDS = 200;
    /** Valid metadata alone can take 135 KB, if every character is escaped. */
    public static final int BODY_BYTES = 256 << 10;
    public static final int LARGE_BODY_BYTES = 4 << 20;
    public static final int CALL_BYTES = 2 * BODY_BYTES;
    public static final int JSON_DEPTH = 32;
    /** How many requests one connection of HTTP/2 may have open. */
    public static final int HTTP2_REQUESTS = 4096;
    private static final int MOST_CONNECTIONS = 16_384;

    /** Connections get an eighth of the heap. */
    public static final Limits DEFAULT = new Limits((int) Math.min(MOST_CONNECTIONS, Descriptors.FOR_CALLERS),
            Runtime.getRuntime().maxMemory() / 8, 2 << 20, Duration.ofSeconds(10), Duration.ofSeconds(30),
            Duration.ofMinutes(5));
}
