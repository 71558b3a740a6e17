package org.payledger.server.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Case;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Chore;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;

/** Publishes the open exceptions of the shards that this node leads, so that the sum over nodes is the cluster's. */
final class ExceptionCounts implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final Map<Integer, List<Long>> byShard = new ConcurrentHashMap<>();
    private final Chore counting;

    ExceptionCounts(Loop loop, Hosts hosts, Gateway gateway, MeterRegistry registry) {
        for (Case.Kind kind : Case.Kind.values()) {
            Gauge.builder("payledger.exceptions.open",
                    () -> byShard.values().stream().mapToLong(counts -> counts.get(kind.ordinal())).sum())
                    .description("Open exceptions on the shards that this node leads")
                    .tag("kind", kind.name().toLowerCase(Locale.ROOT)).register(registry);
        }
        counting = Chore.of(loop, "count exceptions", PERIOD, () -> {
            List<Integer> led = hosts.all().stream().filter(ShardHost::leads).map(ShardHost::number).toList();
            byShard.keySet().retainAll(led);
            led.forEach(shard -> gateway.status(shard)
                    .thenAccept(status -> byShard.put(shard, status.openCases())));
        });
    }

    @Override
    public void close() {
        counting.close();
    }
}
