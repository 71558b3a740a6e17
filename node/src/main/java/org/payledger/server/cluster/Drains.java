package org.payledger.server.cluster;

import static java.util.Objects.requireNonNull;
import static org.payledger.server.cluster.Chore.DONE;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.payledger.consensus.ReplicaStatus.Phase;

/**
 * Ends the drains of a cluster with an archive, on the leader of shard 0. A node that has left its shards may alone have log that the
 * archive lacks, and its operator switches it off once it is removed. So it stays while it runs any
 * {@link Leftovers}. One that reports none may only be down, or have yet to open them. It stays until the archive has passed the time at which
 * it left or present replicas have the log, or for as long as it would keep them. It belongs to the cluster's loop.
 */
public final class Drains {
    public static final Duration PERIOD = Duration.ofMillis(250);

    /** Every node is asked about the archive, so that is done less often. */
    private static final long ARCHIVE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A ledger time by which a node had left its shards, and when that was. */
    private record Left(long micros, long nanos) {}

    private final ClusterContext node;
    private final BooleanSupplier leads;
    private final Supplier<CompletableFuture<Long>> ledgerTime;
    private final Map<Integer, Left> left = new TreeMap<>();
    private long askNanos;

    public Drains(ClusterContext node, BooleanSupplier leads, Supplier<CompletableFuture<Long>> ledgerTime) {
        this.node = node;
        this.leads = leads;
        this.ledgerTime = ledgerTime;
        askNanos = node.loop().nanoTime();
    }

    public CompletableFuture<?> run(Census census) {
        List<Integer> relieved = node.map().relieved();
        left.keySet().retainAll(relieved);
        if (relieved.isEmpty() || !leads.getAsBoolean() || node.maps().isRegisterOverruled()) return DONE;
        return census.survey(relieved).thenComposeAsync(reports -> removeIfNeedless(relieved.stream()
                .filter(id -> reports.stream().noneMatch(report -> report.node() == id && runsAReplica(report)))
                .toList(), census), node.loop());
    }

    /** One that has halted, as on a hung disk, will never be deleted. */
    private static boolean runsAReplica(NodeReport report) {
        return report.replicas().stream().anyMatch(replica -> replica.phase() != Phase.HALTED);
    }

    private CompletableFuture<Void> removeIfNeedless(List<Integer> idle, Census census) {
        long now = node.loop().nanoTime();
        if (idle.isEmpty() || now - askNanos < 0) return DONE;
        askNanos = now + ARCHIVE_PERIOD_NANOS;
        ClusterMap map = node.map();
        if (map.archive() == null) return remove(idle);
        CompletableFuture<Void> noted = left.keySet().containsAll(idle)
                ? DONE
                : ledgerTime.get().thenAcceptAsync(
                        micros -> idle.forEach(id -> left.putIfAbsent(id, new Left(micros, now))), node.loop());
        List<Integer> holders = map.placements().stream().flatMap(Placement::involved).distinct().toList();
        return noted.thenCompose(_ -> census.survey(holders)).thenComposeAsync(reports -> {
            long archived = archivedUntil(map, reports);
            return remove(idle.stream().filter(id -> {
                Left seen = requireNonNull(left.get(id));
                return seen.micros <= archived || now - seen.nanos > Leftovers.LONGEST_OFFER_NANOS;
            }).toList());
        }, node.loop());
    }

    /** The time up to which every shard with slots is in the archive, by its leader's word, or can get there from a present replica. */
    private static long archivedUntil(ClusterMap map, List<NodeReport> reports) {
        Map<Integer, Long> until = new HashMap<>();
        reports.stream().map(NodeReport::archive).filter(Objects::nonNull).flatMap(report -> report.shards().stream())
                .forEach(coverage -> until.merge(coverage.shard(), coverage.untilMicros(), Math::max));
        reports.forEach(report -> report.replicas().stream().filter(NodeReport.Replica::canFillTheArchive)
                .filter(replica -> map.holdersOf(replica.shard()).contains(report.node()))
                .forEach(replica -> until.put(replica.shard(), Long.MAX_VALUE)));
        return map.slots().ranges().stream().mapToLong(range -> until.getOrDefault(range.shard(), -1L)).min()
                .orElseThrow();
    }

    private CompletableFuture<Void> remove(List<Integer> nodes) {
        if (nodes.isEmpty()) return DONE;
        return node.register().change(latest -> {
            ClusterMap next = latest;
            for (int id : latest.relieved()) {
                if (nodes.contains(id)) next = next.with(next.member(id).with(Member.State.REMOVED));
            }
            return next;
        }).thenCompose(_ -> DONE);
    }
}
