package org.payledger.server.process;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.NodeReport;

/**
 * How the nodes that share shards with a starting node are, which decides whether it warms up or serves at once.
 *
 * @param serving the reports of those that are ready
 */
record Neighbourhood(int size, List<NodeReport> serving) {
    /** Fewer payments a second than this are no trouble to a node whose code is not yet compiled. */
    private static final int BUSY = 100;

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
        return isServing() && serving.stream().anyMatch(report -> report.paymentsPerSecond() >= BUSY);
    }
}
