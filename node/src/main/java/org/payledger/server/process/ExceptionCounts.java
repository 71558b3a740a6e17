package org.payledger.server.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;

/** Publishes the open exceptions and the waits for an operator of the shards that this node leads, so that the sum over nodes is the cluster's. */
final class ExceptionCounts implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final Map<Integer, ShardStatus> byShard = new ConcurrentHashMap<>();
    private final Chore counting;

    ExceptionCounts(Loop loop, Hosts hosts, Gateway gateway, MeterRegistry registry) {
        for (Case.Kind kind : Case.Kind.values()) {
            Gauge.builder("payledger.exceptions.open",
                    () -> byShard.values().stream().mapToLong(status -> status.openCases().get(kind.ordinal())).sum())
                    .description("Open exceptions on the shards that this node leads")
                    .tag("kind", kind.name().toLowerCase(Locale.ROOT)).register(registry);
        }
        countWaits(registry, "end-resending", status -> status.awaitsResending() != null);
        countWaits(registry, "advance-time", status -> status.uncheckedLeapMicros() != null);
        counting = Chore.of(loop, "count exceptions", PERIOD, () -> {
            List<Integer> led = hosts.all().stream().filter(ShardHost::leads).map(ShardHost::number).toList();
            byShard.keySet().retainAll(led);
            led.forEach(shard -> gateway.status(shard)
                    .thenAccept(status -> byShard.put(shard, status)));
        });
    }

    private void countWaits(MeterRegistry registry, String command, Predicate<ShardStatus> waits) {
        Gauge.builder("payledger.shards.awaiting", () -> byShard.values().stream().filter(waits).count())
                .description("Shards that this node leads, and that wait for an operator's command")
                .tag("command", command).register(registry);
    }

    @Override
    public void close() {
        counting.close();
    }
}
