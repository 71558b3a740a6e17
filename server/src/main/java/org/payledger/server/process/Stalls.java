package org.payledger.server.process;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends callers elsewhere while this node's machine keeps stalling. A load balancer that sees the health check fail keeps the
 * connections that it has, so those are ended once. Whoever comes back is served.
 */
final class Stalls implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Stalls.class);

    private final Chore watch;
    private volatile boolean stalling;

    Stalls(Loop loop, BooleanSupplier tooSlow, Runnable releaseCallers) {
        watch = Chore.of(loop, "watch for stalls", Duration.ofMillis(200), () -> {
            boolean now = tooSlow.getAsBoolean();
            if (now == stalling) return;
            stalling = now;
            if (now) {
                LOG.warn("This node's machine keeps stalling, so it fails its health check");
                releaseCallers.run();
            } else {
                LOG.info("This node's machine no longer stalls more than its neighbours'");
            }
        });
    }

    boolean turnCallersAway() {
        return stalling;
    }

    @Override
    public void close() {
        watch.close();
    }
}
