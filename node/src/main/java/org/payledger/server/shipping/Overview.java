package org.payledger.server.shipping;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveReport;
import org.payledger.server.archive.ArchiveStatus;
import org.payledger.server.archive.Coverage;
import org.payledger.server.archive.Span;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.NodeReport;

/**
 * Joins what the leaders say of the archive into the cluster's status. A shard with no leader holds the restorable time back, so
 * this node then looks that shard up itself.
 */
final class Overview {
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Loop loop;
    private final Destination destination;
    /** The latest that was heard of each shard. */
    private final Map<Integer, Coverage> known = new HashMap<>();
    private final Map<Integer, Long> lookedUpNanos = new HashMap<>();
    private final Set<Integer> lookingUp = new HashSet<>();

    Overview(Loop loop, Destination destination) {
        this.loop = loop;
        this.destination = destination;
    }

    CompletableFuture<ArchiveStatus.Survey> of(ClusterMap map, List<NodeReport> reports) {
        Map<Long, List<Integer>> byIdentity = new TreeMap<>();
        Map<Integer, Coverage> reported = new HashMap<>();
        List<ArchiveReport> current = new ArrayList<>();
        for (NodeReport node : reports) {
            ArchiveReport report = node.archive();
            if (report == null) continue;
            if (!report.location().equals(destination.settings.location())) {
                current.add(report.beforeAMove());
                continue;
            }
            current.add(report);
            if (report.identity() != null)
                byIdentity.computeIfAbsent(report.identity(), _ -> new ArrayList<>()).add(node.node());
            report.shards().forEach(shard -> reported.merge(shard.shard(), shard,
                    BinaryOperator.maxBy(Comparator.comparingLong(Coverage::untilMicros))));
        }
        if (byIdentity.size() > 1) return CompletableFuture.completedFuture(split(byIdentity.values()));
        known.putAll(reported);
        int shards = map.slotsAmongFounded().shards();
        var lookUps = IntStream.range(0, shards).filter(shard -> !reported.containsKey(shard) && isDue(shard))
                .mapToObj(this::lookUp).toArray(CompletableFuture<?>[]::new);
        CompletableFuture<Void> ready = CompletableFuture.allOf(lookUps);
        return (ready.isDone() ? ready : ready.applyToEither(loop.after(WAIT_NANOS), _ -> null)).thenApply(_ -> {
            List<Coverage> all = IntStream.range(0, shards)
                    .mapToObj(shard -> known.getOrDefault(shard, Coverage.of(shard, List.of()))).toList();
            return new ArchiveStatus.Survey(statusOf(Coverage.ofLedger(all, map.genesis().shards()), current),
                    List.of());
        });
    }

    private boolean isDue(int shard) {
        Long last = lookedUpNanos.get(shard);
        return !lookingUp.contains(shard) && (last == null || loop.nanoTime() - last > FRESH_NANOS);
    }

    private CompletableFuture<?> lookUp(int shard) {
        lookingUp.add(shard);
        return loop.offload(Loop.Workers.URGENT, () -> Coverage.of(shard, destination.archive.shard(shard).survey()))
                .handle((found, _) -> {
                    lookingUp.remove(shard);
                    lookedUpNanos.put(shard, loop.nanoTime());
                    if (found != null) known.put(shard, found);
                    return true;
                });
    }

    private ArchiveStatus.Survey split(Collection<List<Integer>> groups) {
        return new ArchiveStatus.Survey(statusOf(List.of(), List.of()),
                List.of("The nodes " + groups.stream().map(List::toString).sorted().collect(Collectors.joining(" and "))
                        + " see different archives at " + destination.location
                        + ". Mount the same one on every node."));
    }

    private ArchiveStatus statusOf(List<Span> spans, List<ArchiveReport> reports) {
        return ArchiveStatus.of(destination.location, destination.settings, spans, reports);
    }
}
