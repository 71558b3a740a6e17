package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.payledger.runtime.Loop;
import org.payledger.runtime.Loop.Stage;
import org.payledger.runtime.Loop.Workers;

class NettyLoopTest {
    @Test
    void aLongTurnSendsBetweenItsTasks() {
        try (var loops = new NettyLoops(1, Duration.ZERO)) {
            Loop loop = loops.loops().first();
            List<String> done = new ArrayList<>();
            var ended = new CompletableFuture<List<String>>();
            loop.execute(() -> {
                loop.duringLongTurns(() -> loop.defer(Stage.SEND, () -> done.add("heartbeat")));
                for (int task = 0; task < 2; task++) {
                    loop.defer(Stage.APPLY, () -> {
                        long end = loop.nanoTime() + MILLISECONDS.toNanos(60);
                        while (loop.nanoTime() - end < 0)
                            LockSupport.parkNanos(end - loop.nanoTime());
                        done.add("work");
                    });
                }
                loop.defer(Stage.APPLY, () -> ended.complete(List.copyOf(done)));
            });
            assertThat(ended.join()).containsExactly("work", "heartbeat", "work", "heartbeat");
        }
    }

    @Test
    void workWaitsWhileTheSystemRefusesNewThreads() {
        AtomicInteger refusals = new AtomicInteger(3);
        ThreadFactory scarce = work -> {
            if (refusals.getAndDecrement() > 0) throw new OutOfMemoryError("unable to create native thread");
            return new Thread(work);
        };
        AtomicInteger runs = new AtomicInteger();
        try (var loops = new NettyLoops(1, Duration.ZERO, new WorkerPools(scarce, scarce))) {
            assertThat(loops.loops().first().offload(Workers.URGENT, runs::incrementAndGet))
                    .succeedsWithin(Duration.ofSeconds(30)).isEqualTo(1);
        }
    }
}
