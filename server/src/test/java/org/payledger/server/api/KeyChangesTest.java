package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.api.TestNode.ROOT_KEY;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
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

/** Changes of API keys that are under way together. */
@Timeout(60)
class KeyChangesTest {
    private final AtomicInteger bytesLogged = new AtomicInteger();
    private final MemoryLedger ledger = new MemoryLedger(2) {
        @Override
        synchronized byte[] handle(int number, ShardPort.Access access, byte[] frame) {
            if (access != ShardPort.Access.READ) bytesLogged.addAndGet(frame.length);
            return super.handle(number, access, frame);
        }
    };
    private final NettyLoops loops = new NettyLoops(1, Duration.ZERO);
    private final EventLoop loop = loops.forCallers().next();
    private final ApiKeys keys;

    KeyChangesTest(@TempDir Path directory) {
        keys = new ApiKeys(Secrets.hash(ROOT_KEY), directory.resolve("keys"), NettyLoop.of(loop), ledger.gateway(loop),
                ledger.keyCluster());
    }

    @AfterEach
    void close() {
        keys.close();
        loops.close();
    }

    private static ApiKey admin(String secret) {
        return new ApiKey(Secrets.hash(secret), "admin", Permission.ADMIN, 1);
    }

    /** Begins them all in one turn of the loop. */
    private <T> List<CompletableFuture<ApiKeys.Listed>> together(List<T> items,
            Function<T, CompletableFuture<ApiKeys.Listed>> change) {
        return CompletableFuture.supplyAsync(() -> items.stream().map(change).toList(), loop).join();
    }

    @Test
    void whatIsLoggedGrowsNoFasterThanTheChanges() {
        List<ApiKey> many = IntStream.range(0, 100).mapToObj(_ -> admin(Secrets.newApiKey())).toList();
        assertThat(together(many, key -> keys.add(ROOT_KEY, key))).allMatch(added -> added.join().on());
        assertThat(bytesLogged.getAndSet(0)).isLessThan(500 * many.size());
        assertThat(together(many, key -> keys.revoke(ROOT_KEY, key.id()))).noneMatch(gone -> gone.join().on());
        assertThat(bytesLogged.get()).isLessThan(500 * many.size());
    }

    @Test
    void aKeyThatIsRevokedInTheSameWriteChangesNothingAndSpoilsNoOtherChange() {
        String secret = Secrets.newApiKey();
        ApiKey first = admin(Secrets.newApiKey());
        ApiKey refused = admin(Secrets.newApiKey());
        ApiKey last = admin(Secrets.newApiKey());
        keys.add(ROOT_KEY, admin(secret)).join();
        var changes = CompletableFuture.supplyAsync(() -> List.of(keys.add(secret, first),
                keys.revoke(ROOT_KEY, admin(secret).id()), keys.add(secret, refused), keys.add(ROOT_KEY, last)), loop)
                .join();
        assertThatThrownBy(changes.get(2)::join).hasMessageContaining(ApiKeys.REVOKED);
        changes.get(3).join();
        assertThat(CompletableFuture.supplyAsync(() -> keys.list(ledger.gateway(loop)), loop).join().join())
                .map(ApiKeys.Listed::key).contains(first, last).doesNotContain(refused, admin(secret));
    }
}
