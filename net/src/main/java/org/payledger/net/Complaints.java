package org.payledger.net;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why connections were refused or dropped, but not so often that a peer that keeps dialling fills the log. */
final class Complaints {
    private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private boolean complained;
    private long lastNanos;

    synchronized void about(String peer, @Nullable Throwable cause, long nowNanos) {
        // A peer that is merely down is reported by those who miss it.
        if (cause == null || (cause instanceof IOException && !(cause instanceof SSLException))) return;
        if (complained && nowNanos - lastNanos < GAP_NANOS) return;
        complained = true;
        lastNanos = nowNanos;
        LOG.warn("Closed the connection with {}: {}", peer, cause.getMessage());
    }
}
