package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.model.NewTransfer;

@Isolated
@Timeout(90)
class BusyApplicationTest {
    @Test
    void aRequestIsAnsweredWhileTheApplicationFillsTheCommonPool() throws IOException, InterruptedException {
        int threads = ForkJoinPool.getCommonPoolParallelism();
        var full = new CountDownLatch(threads);
        var released = new Semaphore(0);
        try (var node = new StreamingNode()) {
            for (int i = 0; i < threads; i++) {
                ForkJoinPool.commonPool().execute(() -> {
                    full.countDown();
                    released.acquireUninterruptibly();
                });
            }
            full.await();
            LedgerClient client = LedgerClient.builder(List.of(node.url()), "secret").timeout(Duration.ofSeconds(20))
                    .build();
            assertThat(client.transfer("key", new NewTransfer("a", "b", 1, "USD")).join())
                    .isInstanceOf(Outcome.Applied.class);
        } finally {
            released.release(threads);
        }
    }
}
