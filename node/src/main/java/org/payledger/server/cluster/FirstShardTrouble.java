package org.payledger.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;

/** Asks the nodes of shard 0 why it does not serve, at most once a second however many want to know. Thread-safe. */
public final class FirstShardTrouble implements Supplier<CompletableFuture<String>> {
    private final Loop loop;
    private final Maps maps;
    private final Census census;
    private @Nullable CompletableFuture<String> latest;
    private long askedNanos;

    public FirstShardTrouble(Loop loop, Maps maps, Census census) {
        this.loop = loop;
        this.maps = maps;
        this.census = census;
    }

    @Override
    public synchronized CompletableFuture<String> get() {
        if (latest == null || (latest.isDone() && loop.nanoTime() - askedNanos > SECONDS.toNanos(1))) {
            ClusterMap map = maps.current();
            askedNanos = loop.nanoTime();
            latest = census.survey(map.holdersOf(0)).thenApply(reports -> describe(map, reports));
        }
        return latest;
    }

    public static String describe(ClusterMap map, List<NodeReport> reports) {
        var text = new StringBuilder("That shard is on the nodes " + map.holdersOf(0).stream().sorted().toList());
        for (int node : map.holdersOf(0)) {
            if (reports.stream().noneMatch(report -> report.node() == node))
                text.append("; node " + node + " (" + map.member(node).peer() + ") does not answer");
        }
        for (NodeReport report : reports) {
            report.replicas().stream().filter(replica -> replica.shard() == 0 && replica.problem() != null)
                    .forEach(replica -> text.append("; on node " + report.node() + ", " + replica.problem()));
        }
        return text.toString();
    }
}
