package org.payledger.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.payledger.runtime.Loop.Workers;

class NettyLoopTest {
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
