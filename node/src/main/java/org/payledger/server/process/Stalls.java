package org.payledger.server.process;

import java.time.Duration;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Gossip;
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

    Stalls(Loop loop, Gossip gossip, Runnable releaseCallers) {
        Runnable look = () -> {
            boolean now = gossip.isTooSlowForCallers();
            if (now == stalling) return;
            stalling = now;
            if (now) {
                LOG.warn("This node's machine keeps stalling, so it fails its health check");
                releaseCallers.run();
            } else {
                LOG.info("This node's machine no longer stalls more than its neighbours'");
            }
        };
        watch = Chore.of(loop, "watch for stalls", Duration.ofMillis(200), look);
        gossip.whenHindered(look);
    }

    boolean turnCallersAway() {
        return stalling;
    }

    @Override
    public void close() {
        watch.close();
    }
}
