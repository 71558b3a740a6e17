package org.payledger.server.process;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;

/** Every node publishes what the cluster should have, so that an alert can tell what no longer publishes anything. */
final class ClusterSize {
    private ClusterSize() {}

    static void addTo(MeterRegistry registry, Maps maps) {
        Gauge.builder("payledger.cluster.shards", () -> maps.current().placements().size())
                .description("Shards in this node's map").register(registry);
        Gauge.builder("payledger.cluster.nodes",
                () -> maps.current().members().stream().filter(node -> node.state() == Member.State.ACTIVE).count())
                .description("Active nodes in this node's map").register(registry);
    }
}
