package org.payledger.net;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why connections were refused or dropped, but not so often that a peer that keeps dialling fills the log. */
final class Complaints {
    private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);
    private static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final AtomicLong lastNanos = new AtomicLong(System.nanoTime() - GAP_NANOS);

    void about(String peer, @Nullable Throwable cause) {
        // A peer that is merely down is reported by those who miss it.
        if (cause == null || (cause instanceof IOException && !(cause instanceof SSLException))) return;
        long last = lastNanos.get();
        long now = System.nanoTime();
        if (now - last >= GAP_NANOS && lastNanos.compareAndSet(last, now)) {
            LOG.warn("Closed the connection with {}: {}", peer, cause.getMessage());
        }
    }
}
