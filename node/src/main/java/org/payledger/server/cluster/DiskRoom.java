package org.payledger.server.cluster;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.runtime.Loop;

/**
 * Says whether this node's disk is too full for more slots, while some are due to one of its shards. The {@link RoomWatch} of the
 * node that moves them reads that. It belongs to the cluster's loop.
 */
public final class DiskRoom {
    private static final String SLOTS_WAIT = "Slots wait to move to the shards ";
    private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();
    /** It leaves the stores' merges half of the room that a disk which is a third free gives them. */
    private static final int DATA_PER_SPARE = 4;
    /** In units of the log between two checkpoints. Moves fill the log quickly, and the news takes a second to stop them. */
    private static final int SPARE_LOG = 2;

    private final ClusterContext node;
    private final ConsensusOptions options;
    private final LongSupplier stateBytes;
    private boolean measuring;
    private volatile List<String> problems = List.of();

    /** @param stateBytes what all of the node's stores take */
    public DiskRoom(ClusterContext node, ConsensusOptions options, LongSupplier stateBytes) {
        this.node = node;
        this.options = options;
        this.stateBytes = stateBytes;
        node.maps().onChange(this::measureIfDue);
        measureIfDue();
    }

    static boolean isLackingOn(NodeReport report) {
        return report.problems().stream().anyMatch(problem -> problem.startsWith(SLOTS_WAIT));
    }

    /** Sentences for an operator. Any thread may ask. */
    public List<String> problems() {
        return problems;
    }

    private void measureIfDue() {
        if (targets().isEmpty()) return;
        node.loop().execute(() -> {
            if (!measuring) measure();
        });
    }

    private void measure() {
        List<Integer> targets = targets();
        measuring = !targets.isEmpty();
        if (!measuring) {
            problems = List.of();
            return;
        }
        node.loop().offload(Loop.Workers.URGENT, options.logRoom()::freeBytes).whenComplete((freeBytes, failure) -> {
            if (failure == null) problems = problemsOf(targets, freeBytes);
            node.loop().schedule(PERIOD_NANOS, this::measure);
        });
    }

    private List<String> problemsOf(List<Integer> targets, long freeBytes) {
        long neededBytes = stateBytes.getAsLong() / DATA_PER_SPARE + SPARE_LOG * options.checkpointLogBytes();
        return freeBytes >= neededBytes
                ? List.of()
                : List.of(SLOTS_WAIT + targets + ", since its disk has " + freeBytes / 1_000_000
                        + " MB free and must keep " + Math.ceilDiv(neededBytes, 1_000_000)
                        + " MB. Enlarge the disk, replace the node or add nodes.");
    }

    /** The shards on this node that have yet to get some of their slots. */
    private List<Integer> targets() {
        ClusterMap map = node.map();
        return SlotMove.plan(map.slots(), map.placements().size()).stream().map(SlotMove::target).distinct()
                .filter(shard -> map.holdersOf(shard).contains(node.self())).toList();
    }
}
