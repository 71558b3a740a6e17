package org.payledger.server.cluster;

import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link Regions#leading} true to where the leaders are. A node that leads a shard in another region counts the leaders of its
 * own, and writes that region in the map if it has most. It asks no node elsewhere, so a lost region does not hold it up. A late write
 * is put right in the same way. It belongs to the cluster's loop.
 */
public final class LeadingRegion {
    public static final Duration PERIOD = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(LeadingRegion.class);
    /** The pause between a node's counts, for each node that it has asked. */
    private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();

    private final ClusterContext node;
    private final BooleanSupplier leads;
    private long dueNanos;

    /** @param leads whether this node leads some shard */
    public LeadingRegion(ClusterContext node, BooleanSupplier leads) {
        this.node = node;
        this.leads = leads;
        dueNanos = node.loop().nanoTime();
    }

    public CompletableFuture<?> run(Census census) {
        ClusterMap map = node.map();
        Regions regions = map.regions();
        if (regions == null || !map.isFar(node.self()) || !leads.getAsBoolean() || node.maps().isRecovering()
                || node.loop().nanoTime() - dueNanos < 0) {
            return DONE;
        }
        String own = map.member(node.self()).zone();
        if (!regions.order().contains(own)) return DONE;
        List<Integer> holders = map.placements().stream().flatMap(shard -> shard.holders().stream()).distinct()
                .filter(holder -> map.member(holder).zone().equals(own)).toList();
        dueNanos = node.loop().nanoTime() + holders.size() * PAUSE_NANOS;
        return census.survey(holders).thenCompose(reports -> {
            long led = reports.stream().flatMap(report -> report.replicas().stream()).filter(NodeReport.Replica::leads)
                    .map(NodeReport.Replica::shard).distinct().count();
            boolean winsTie = regions.rankOf(own) < regions.rankOf(regions.leading());
            if (2 * led + (winsTie ? 1 : 0) <= map.placements().size()) return DONE;
            LOG.info("The region {} now leads {} of the {} shards", own, led, map.placements().size());
            return node.register().change(latest -> regions.equals(latest.regions())
                    ? latest.in(new Regions(regions.order(), own))
                    : latest).thenCompose(_ -> DONE);
        });
    }
}
