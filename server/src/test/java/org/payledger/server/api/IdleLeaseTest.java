package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.api.TestNode.ROOT_KEY;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.net.NettyLoop;
import org.payledger.net.NettyLoops;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Permission;

/** One node of a thousand has no callers, while a key is revoked through another. */
@Timeout(60)
class IdleLeaseTest {
    private final MemoryLedger ledger = new MemoryLedger(8);
    private final AtomicInteger idleFrames = new AtomicInteger();
    private final NettyLoops loops = new NettyLoops(1, Duration.ZERO);
    private final String secret = Secrets.newApiKey();
    private final ApiKey key = new ApiKey(Secrets.hash(secret), "admin", Permission.ADMIN, 1);
    private final long startNanos = System.nanoTime();
    private final ApiKeys busy;
    private final ApiKeys idle;

    IdleLeaseTest(@TempDir Path directory) {
        busy = keysOf(ledger, directory.resolve("busy"));
        busy.add(ROOT_KEY, key).join();
        idle = keysOf(new MemoryLedger(8) {
            @Override
            synchronized byte[] handle(int number, ShardPort.Access access, byte[] frame) {
                if (number != 0) idleFrames.incrementAndGet();
                return ledger.handle(number, access, frame);
            }
        }, directory.resolve("idle"));
        idle.start();
    }

    @AfterEach
    void close() {
        busy.close();
        idle.close();
        loops.close();
    }

    @Test
    void aNodeWithNoCallersHearsOfARevocationFromOneReadASecondAndThenServesOtherKeys() {
        busy.revoke(ROOT_KEY, key.id()).join();
        while (!idle.loaded() || idle.permissionOf(secret) != Permission.PUBLIC)
            Thread.onSpinWait();
        assertThat((long) idleFrames.get())
                .isLessThanOrEqualTo(1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());

        assertThat(idle.isCurrent()).isFalse();
        assertThatThrownBy(() -> idle.lookFor(secret).join()).hasMessageContaining("revoked");
        idle.lookFor(ROOT_KEY).join();
        assertThat(idle.isCurrent()).isTrue();
    }

    private ApiKeys keysOf(MemoryLedger view, Path cache) {
        EventLoop loop = loops.forCallers().next();
        return new ApiKeys(Secrets.hash(ROOT_KEY), cache, NettyLoop.of(loop), view.gateway(loop),
                view.keyCluster(1000));
    }
}
