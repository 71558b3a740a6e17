package org.payledger.server.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.payledger.net.Grid;

/** Where each active node stands in the grid, and whose turn it is to sweep. */
public final class Layout {
    /** An active node, and whether the map gives it a shard to lead. */
    public record Node(int id, String zone, int cell, boolean leads) {}

    /** Each node that sweeps costs every leader a frame a sweep, so only as many do at once as the work needs. */
    private static final int LEADERS_FOR_SWEEPER = 128;
    /** Clocks only choose the node. If they differ by a part of a turn, two nodes sweep for that long. */
    static final long TURN_MICROS = 200_000;
    private static final int CHOICES = 3;

    private final Grid grid;
    private final List<Integer> candidates;
    private final int sweepers;

    public Layout(List<Node> active, int replicas) {
        // With each cell in the order of its zones, a hop to another cell stays within a zone.
        List<Node> nodes = active.stream().sorted(Comparator.comparingInt(Node::cell).thenComparing(Node::zone))
                .toList();
        grid = new Grid(nodes.stream().map(Node::id).toList(), replicas);
        List<Node> followers = nodes.stream().filter(node -> !node.leads()).toList();
        // Leaders are the first to run out of time.
        candidates = (followers.size() < CHOICES ? nodes : followers).stream().map(Node::id).toList();
        sweepers = Math.max(1, Math.ceilDiv(nodes.size() - followers.size(), LEADERS_FOR_SWEEPER));
    }

    public Grid grid() {
        return grid;
    }

    /** The node whose turn it is to sweep for a slot, and those that come next. Not all of them share a cell or a zone. */
    List<Integer> sweepers(int slot, long dateMicros) {
        long first = dateMicros / TURN_MICROS + (long) (slot % sweepers) * candidates.size() / sweepers;
        List<Integer> choices = new ArrayList<>(CHOICES);
        for (int next = 0; next < Math.min(CHOICES, candidates.size()); next++) {
            choices.add(candidates.get(Math.floorMod(first + next, candidates.size())));
        }
        return choices;
    }
}
