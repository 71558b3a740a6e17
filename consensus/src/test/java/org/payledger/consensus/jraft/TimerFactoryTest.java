package org.payledger.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimerFactoryTest {
    @Test
    void aHeartbeatIsNotPutOffByADateThatWentBack() {
        var patience = new Patience(Duration.ofMillis(10), _ -> new CompletableFuture<>());
        Scheduler scheduler = ScopedValue.where(TimerFactory.PATIENCE, patience)
                .call(() -> new TimerFactory().getRaftScheduler(true, 1, "test"));
        try {
            Future<?> heartbeat = scheduler.schedule(() -> {}, 365, TimeUnit.DAYS);
            assertThat(heartbeat).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            scheduler.shutdown();
        }
    }
}
