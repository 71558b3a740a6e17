package org.payledger.server.healing;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.routing.BackgroundGateway;

class TrailTest {
    @AutoClose("shutdownGracefully")
    private final EventLoop loop = new DefaultEventLoop();
    private final AtomicLong second = new AtomicLong();

    @Test
    void theMinuteBetweenTwoStepsCountsFromTheStartOfTheFirstOnesWrite() throws Exception {
        var ledger = new BackgroundGateway(new MemoryLedger(1).gateway(loop), call -> {
            second.addAndGet(60);
            loop.execute(call);
        });
        var trail = new Trail("trail", new Healer.Host(ledger, () -> true, () -> Instant.ofEpochSecond(second.get()),
                new SimpleMeterRegistry()), 0);
        trail.load();
        assertThat(trail.note(100, List.of())).isTrue();
        assertThat(trail.note(200, List.of())).isTrue();
        assertThat(ledger.call(gateway -> gateway.register("trail")).join().version()).isEqualTo(2);
    }
}
