package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.net.NettyLoop;
import org.payledger.net.NettyLoops;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.Secrets;

/** Every shard is so far behind that a node's lease on its API keys runs out, while callers keep coming. */
@Timeout(60)
class LapsedLeaseTest {
    private static final int SHARDS = 8;

    private final AtomicInteger frames = new AtomicInteger();
    private volatile CompletableFuture<Boolean> caughtUp = CompletableFuture.completedFuture(true);
    private final MemoryLedger ledger = new MemoryLedger(SHARDS) {
        @Override
        CompletableFuture<?> before(ShardPort.Access access) {
            frames.incrementAndGet();
            return caughtUp;
        }
    };

    @Test
    void theNodeSoonAsksNoMoreOftenThanUsualAndServesOnceTheyAnswer(@TempDir Path directory)
            throws InterruptedException {
        try (var loops = new NettyLoops(1, Duration.ZERO)) {
            EventLoop loop = loops.forCallers().next();
            var keys = new ApiKeys(Secrets.hash(ROOT_KEY), directory.resolve("keys"), NettyLoop.of(loop),
                    ledger.gateway(loop), ledger.keyCluster());
            keys.start();
            while (!keys.isCurrent())
                Thread.sleep(10);
            caughtUp = new CompletableFuture<>();
            while (keys.isCurrent())
                Thread.sleep(10);

            long startNanos = System.nanoTime();
            frames.set(0);
            for (int call = 0; call < 60; call++) {
                keys.lookFor(ROOT_KEY);
                Thread.sleep(50);
            }
            long seconds = 1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
            assertThat((long) frames.get()).isLessThanOrEqualTo(SHARDS * (2 * seconds + 5));

            caughtUp.complete(true);
            while (!keys.isCurrent())
                Thread.sleep(10);
            keys.close();
        }
    }
}
