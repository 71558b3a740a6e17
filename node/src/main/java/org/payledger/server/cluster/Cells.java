package org.payledger.server.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides the active nodes into cells, changing the old cells as little as it can. A cell has a core that could hold a
 * shard, spread over as many zones as the cluster allows. Nodes that make no core of their own enlarge other cells.
 */
final class Cells {
    private final List<Member> nodes;
    private final int replicas;
    private final int perZone;

    /** Needs at least as many nodes as replicas. */
    Cells(List<Member> nodes, int replicas) {
        this.nodes = nodes;
        this.replicas = replicas;
        int limit = 1;
        while (usable(nodes, limit) < replicas)
            limit++;
        perZone = limit;
    }

    /** Whether a node may join a shard's other replicas without crowding its zone. */
    boolean fits(Member node, Collection<Member> others) {
        return others.stream().noneMatch(other -> other.id() == node.id())
                && others.stream().filter(node::sharesZoneWith).count() < perZone;
    }

    /** Whether it also leaves the shard enough places to reach every zone of its cell. */
    boolean fits(Member node, Collection<Member> others, List<Member> cell) {
        return fits(node, others) && (perZone == 1
                || usable(Stream.concat(others.stream(), Stream.of(node)).toList(), 1) + replicas - others.size()
                        - 1 >= Math.min(replicas, usable(cell, 1)));
    }

    /** How many nodes' worth of load a cell can take. Its scarcest zone may have to hold some of every shard. */
    int capacity(List<Member> cell) {
        int capacity = cell.size();
        while (capacity > replicas && usable(cell, capacity * perZone / (double) replicas) < capacity)
            capacity--;
        return capacity;
    }

    /** @param loaded the nodes that have been given shards */
    List<List<Member>> divide(Set<Integer> loaded) {
        List<Member> spare = new ArrayList<>();
        var unfinished = new ArrayDeque<>(oldCores(loaded, spare));
        List<List<Member>> cells = new ArrayList<>();
        while (!unfinished.isEmpty()) {
            List<Member> core = unfinished.removeFirst();
            while (!fill(core, spare) && !unfinished.isEmpty())
                spare.addAll(unfinished.removeLast());
            if (core.size() == replicas) cells.add(core);
            else
                spare.addAll(core);
        }
        List<Member> core = new ArrayList<>();
        for (; fill(core, spare); core = new ArrayList<>())
            cells.add(core);
        spare.addAll(core);
        // What is left of a cell stays together, so that its shards need only one new replica each.
        for (Member node : spare) {
            cells.stream()
                    .min(Comparator
                            .<List<Member>, Boolean>comparing(
                                    cell -> cell.stream().noneMatch(other -> wereTogether(node, other)))
                            .thenComparingInt(List::size))
                    .orElseThrow().add(node);
        }
        return cells;
    }

    /**
     * Returns what remains of each old cell's core, and puts all other nodes among the spare. The last are broken up to fill the first,
     * so those with shards come first, and of those the fullest.
     */
    private List<List<Member>> oldCores(Set<Integer> loaded, List<Member> spare) {
        Map<Integer, List<Member>> cores = new TreeMap<>();
        for (Member node : nodes) {
            List<Member> core = cores.computeIfAbsent(node.cell(), _ -> new ArrayList<>());
            (node.cell() != Member.NO_CELL && core.size() < replicas && fits(node, core) ? core : spare).add(node);
        }
        return cores.values().stream().filter(core -> !core.isEmpty())
                .sorted(Comparator
                        .comparing((List<Member> core) -> core.stream().noneMatch(node -> loaded.contains(node.id())))
                        .thenComparingInt(core -> -core.size()))
                .toList();
    }

    /** Takes from the zone with the most spare nodes, which leaves the most for other cores. */
    private boolean fill(List<Member> core, List<Member> spare) {
        while (core.size() < replicas) {
            Map<String, Long> left = spare.stream().collect(groupingBy(Member::zone, counting()));
            var next = spare.stream().filter(node -> fits(node, core))
                    .min(Comparator.comparingLong(node -> -left.getOrDefault(node.zone(), 0L)));
            if (next.isEmpty()) return false;
            spare.remove(next.get());
            core.add(next.get());
        }
        return true;
    }

    /** How many of some nodes can be used, if no zone may give more than the limit. */
    private static double usable(List<Member> nodes, double limit) {
        return nodes.stream().collect(groupingBy(Member::zone, counting())).entrySet().stream()
                .mapToDouble(zone -> zone.getKey().isEmpty() ? zone.getValue() : Math.min(limit, zone.getValue()))
                .sum();
    }

    private static boolean wereTogether(Member one, Member other) {
        return one.cell() != Member.NO_CELL && one.cell() == other.cell();
    }
}
