package org.payledger.server.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.net.Grid;

/** Where each active node stands in the grid, and whose turn it is to sweep. */
public final class Layout {
    /**
     * An active node.
     *
     * @param far whether it is outside the leading region, and so neither relays nor sweeps for others
     */
    public record Node(int id, String zone, int cell, boolean far) {
        public Node(int id, String zone, int cell) {
            this(id, zone, cell, false);
        }
    }

    /** How many nodes that hold nothing hang from one parent. */
    private static final int CHILDREN = 8;
    /** Each node that sweeps costs every leader a frame a sweep, so only as many do at once as the work needs. */
    private static final int LEADERS_FOR_SWEEPER = 128;
    /** Clocks only choose the node. If they differ by a part of a turn, two nodes sweep for that long. */
    static final long TURN_MICROS = 200_000;
    private static final int CHOICES = 3;
    /** With more, the handshakes of all that might call a leader directly would hold it up for seconds. */
    private static final int MOST_WITH_SHORTCUTS = 128;

    private final Grid grid;
    private final List<Integer> candidates;
    private final Set<Integer> relayingGateways;
    private final Set<Integer> far;
    private final int sweepers;

    /**
     * @param goals the nodes that should hold each shard, with its leader first
     * @param gateways each shard's, or nothing
     * @param knowsShortcuts whether the cluster's version has calls leave the grid where there is room
     */
    public Layout(List<Node> active, List<List<Integer>> goals, List<List<Integer>> gateways, boolean knowsShortcuts) {
        List<Integer> nodes = active.stream()
                .sorted(Comparator.comparing(Node::far).thenComparingInt(Node::cell).thenComparing(Node::zone))
                .map(Node::id).toList();
        far = active.stream().filter(Node::far).map(Node::id).collect(Collectors.toSet());
        List<Integer> near = far.size() == nodes.size() ? nodes : nodes.subList(0, nodes.size() - far.size());
        boolean shortcuts = knowsShortcuts && nodes.size() <= MOST_WITH_SHORTCUTS;
        grid = nodes.size() <= Grid.MOST_DIRECT
                ? new Grid(nodes, Map.of(), shortcuts)
                : draw(nodes, goals, gateways, shortcuts);
        relayingGateways = nodes.size() <= Grid.MOST_DIRECT
                ? Set.of()
                : gateways.stream().flatMap(List::stream).collect(Collectors.toSet());
        Set<Integer> leaders = goals.stream().flatMap(goal -> goal.stream().limit(1)).collect(Collectors.toSet());
        Set<Integer> busy = Stream.concat(goals.stream(), gateways.stream()).flatMap(List::stream)
                .collect(Collectors.toSet());
        // Leaders are the first to run out of time, and each idle node that swept would add a link to every relay.
        List<Integer> followers = near.stream().filter(node -> busy.contains(node) && !leaders.contains(node))
                .toList();
        candidates = followers.size() < CHOICES ? near : followers;
        sweepers = Math.max(1, Math.ceilDiv(leaders.size(), LEADERS_FOR_SWEEPER));
    }

    /**
     * The gateways relay, or if there are none the leaders. A shard's other nodes hang from its relay, and the nodes that hold nothing make
     * a tree below all of them.
     */
    private static Grid draw(List<Integer> nodes, List<List<Integer>> goals, List<List<Integer>> gateways,
            boolean shortcuts) {
        Set<Integer> active = Set.copyOf(nodes);
        List<List<Integer>> own = gateways.isEmpty()
                ? goals.stream().map(goal -> goal.stream().filter(active::contains).limit(1).toList()).toList()
                : gateways;
        List<Integer> relays = own.stream().flatMap(List::stream).distinct().toList();
        if (relays.isEmpty()) return Grid.NONE;
        Set<Integer> placed = new HashSet<>(relays);
        Map<Integer, Integer> parents = new HashMap<>();
        for (int shard = 0; shard < goals.size(); shard++) {
            for (int node : goals.get(shard)) {
                if (!own.get(shard).isEmpty() && placed.add(node)) parents.put(node, own.get(shard).getFirst());
            }
        }
        List<Integer> tree = Stream.concat(relays.stream(), nodes.stream().filter(node -> !placed.contains(node)))
                .toList();
        // Each level fills evenly, since a parent's next child comes only after all its level's nodes have one more.
        for (int level = 0, width = relays.size(); level + width < tree.size(); level += width, width *= CHILDREN) {
            for (int child = 0; child < Math.min(width * CHILDREN, tree.size() - level - width); child++)
                parents.put(tree.get(level + width + child), tree.get(level + child % width));
        }
        return new Grid(relays, parents, shortcuts);
    }

    public Grid grid() {
        return grid;
    }

    /**
     * All reads of an account already meet at its gateway, whose frames to every shard leave anyway. A far node gets calls when
     * the leading region has failed, and the sweepers with it.
     */
    boolean sweepsAlone(int node) {
        return relayingGateways.contains(node) || far.contains(node);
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
