package org.payledger.server.process;

import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.NodeReport;

/**
 * How the nodes that work with a starting node are, which decides whether it warms up or serves at once.
 *
 * @param serving the reports of those that are ready
 */
record Neighbourhood(int size, List<NodeReport> serving) {
    /** Fewer payments a second than this are no trouble to a node whose code is not yet compiled. */
    private static final int BUSY = 100;
    /** A node that has run for less may have started together with this one. */
    private static final long SETTLED_MILLIS = 30_000;
    private static final int MOST_GATEWAYS = 4;

    /**
     * The nodes that share a shard with one, and a few gateway nodes, since only those may see any load. Gateways of its own zone
     * come last, since they may have failed with it.
     */
    static List<Integer> of(int node, ClusterMap map) {
        List<Integer> gateways = map.gateways().stream().flatMap(List::stream).filter(other -> other != node)
                .sorted(Comparator
                        .comparing((Integer other) -> map.member(other).zone().equals(map.member(node).zone()))
                        .thenComparingInt(other -> Math.floorMod(other - node, map.members().size())))
                .limit(MOST_GATEWAYS).toList();
        return Stream.concat(map.neighboursOf(node).stream(), gateways.stream()).distinct().toList();
    }

    static Neighbourhood survey(List<Integer> neighbours, Census census) {
        return new Neighbourhood(neighbours.size(),
                census.survey(neighbours).join().stream().filter(NodeReport::ready).toList());
    }

    /**
     * Nobody waits for a node that has never served, unless it is to fill a place among others that do. Any other node
     * stays away only while most of its neighbours serve, under a load that it should not meet cold. So when all
     * restart together, all serve at once.
     */
    static BooleanSupplier worthWarmingUp(boolean isNew, Supplier<Neighbourhood> now) {
        if (isNew && !now.get().isServing()) return () -> true;
        return () -> now.get().isBusy();
    }

    private boolean isServing() {
        return 2 * serving.size() > size;
    }

    private boolean isBusy() {
        return isServing() && serving.stream().anyMatch(report -> report.paymentsPerSecond() >= BUSY)
                && serving.stream().map(NodeReport::process)
                        .anyMatch(life -> life == null || life.ageMillis() >= SETTLED_MILLIS);
    }
}
