package org.payledger.server.routing;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.payledger.net.Grid;

/** Where each active node stands in the grid, and which nodes sweep. */
public final class Layout {
    /** An active node, and whether the map gives it a shard to lead. */
    public record Node(int id, String zone, int cell, boolean leads) {}

    /** Each sweeper costs every leader a frame a sweep, so there are only as many as the work needs. */
    private static final int LEADERS_FOR_SWEEPER = 64;
    private static final int MOST_SWEEPERS = 8;
    private static final int ZONES = 3;
    private static final int DEPUTY_STEP = 2;

    private final Grid grid;
    private final List<Integer> candidates;
    private final int sweepers;

    public Layout(List<Node> active, int replicas) {
        // With each cell in the order of its zones, a hop to another cell stays within a zone.
        grid = new Grid(active.stream().sorted(Comparator.comparingInt(Node::cell).thenComparing(Node::zone))
                .map(Node::id).toList(), replicas);
        List<Node> nodes = active.stream().sorted(Comparator.comparing(Node::zone)).toList();
        List<Node> followers = nodes.stream().filter(node -> !node.leads()).toList();
        // Leaders are the first to run out of time.
        candidates = (3 * followers.size() < nodes.size() ? nodes : followers).stream().map(Node::id).toList();
        sweepers = Math.clamp(Math.ceilDiv(nodes.size() - followers.size(), LEADERS_FOR_SWEEPER), 1, MOST_SWEEPERS);
    }

    public Grid grid() {
        return grid;
    }

    /**
     * The node that sweeps for a slot, and then its deputies. They are in other zones and at other places in them, so
     * that a flood of reads cannot swamp two replicas of one shard.
     */
    List<Integer> sweepers(int slot) {
        int place = slot % sweepers * candidates.size() / sweepers;
        int zone = Math.ceilDiv(candidates.size(), ZONES);
        return IntStream.range(0, ZONES)
                .map(deputy -> (place / zone + deputy) % ZONES * zone + (place + DEPUTY_STEP * deputy) % zone)
                .mapToObj(index -> candidates.get(index % candidates.size())).distinct().toList();
    }
}
