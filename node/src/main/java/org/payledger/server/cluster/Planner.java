package org.payledger.server.cluster;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives every shard a goal. It starts from the old goals and moves something only where that evens out the load, in
 * three steps: shards among cells, replicas among a cell's nodes, and leaders among a shard's replicas. With
 * {@link Regions}, a goal has one node of each, in their order.
 */
final class Planner {
    private record Cell(List<Member> nodes, int capacity, List<Integer> shards) {
        double loadWith(int extra) {
            return (shards.size() + extra) / (double) capacity;
        }

        long overlap(List<Integer> ids) {
            return nodes.stream().filter(node -> ids.contains(node.id())).count();
        }
    }

    private final ClusterMap map;
    private final Cells zones;
    private final List<Cell> cells;
    private final List<List<Member>> goals = new ArrayList<>();
    private final int[] replicasOn;
    private final int[] leadersOn;

    private Planner(ClusterMap map, List<Member> usable) {
        this.map = map;
        zones = new Cells(usable, map.replicas());
        Set<Integer> loaded = map.placements().stream().flatMap(shard -> shard.goal().stream())
                .collect(Collectors.toSet());
        cells = zones.divide(loaded).stream().map(nodes -> new Cell(nodes, zones.capacity(nodes), new ArrayList<>()))
                .toList();
        map.placements().forEach(_ -> goals.add(new ArrayList<>()));
        replicasOn = new int[map.members().size()];
        leadersOn = new int[map.members().size()];
    }

    static ClusterMap plan(ClusterMap map) {
        if (map.regions() != null) return new Planner(map, inEveryRegion(map)).result();
        return map.active().size() < map.replicas() ? useEveryActiveNode(map) : new Planner(map, map.active()).result();
    }

    /** A region with no active node keeps those that it has been given, since its replicas may go to no other region. */
    private static List<Member> inEveryRegion(ClusterMap map) {
        List<Member> active = map.active();
        Set<String> served = active.stream().map(Member::zone).collect(Collectors.toSet());
        Stream<Member> kept = map.placements().stream().flatMap(shard -> shard.goal().stream()).distinct()
                .map(map::member).filter(node -> map.isListed(node) && !served.contains(node.zone()));
        return Stream.concat(active.stream(), kept).toList();
    }

    /** With too few active nodes, each holds every shard. It takes the place of one that is leaving, or else of a dead one. */
    private static ClusterMap useEveryActiveNode(ClusterMap map) {
        List<Integer> active = map.active().stream().map(Member::id).toList();
        return map.with(map.members(), map.placements().stream().map(shard -> {
            List<Integer> goal = new ArrayList<>(shard.goal());
            for (int node : active) {
                if (goal.contains(node)) continue;
                goal.stream().filter(old -> !active.contains(old))
                        .min(comparing(old -> map.member(old).state() == Member.State.DEAD))
                        .ifPresent(old -> goal.set(goal.indexOf(old), node));
            }
            return new Placement(shard.members(), shard.joining(), goal);
        }).toList());
    }

    private ClusterMap result() {
        spreadShards();
        List<Member> members = new ArrayList<>(map.members());
        List<Placement> placements = new ArrayList<>(map.placements());
        for (Cell cell : cells) {
            spreadReplicas(cell);
            if (map.regions() == null) spreadLeaders(cell);
            else
                cell.shards().forEach(shard -> goals.get(shard).sort(comparingInt(node -> map.rankOf(node.id()))));
            int name = cell.nodes().stream().mapToInt(Member::id).min().orElseThrow();
            cell.nodes().forEach(node -> members.set(node.id(), node.inCell(name)));
            for (int shard : cell.shards()) {
                placements.set(shard, new Placement(old(shard).members(), old(shard).joining(),
                        goals.get(shard).stream().map(Member::id).toList()));
            }
        }
        return map.with(members, placements);
    }

    private void spreadShards() {
        IntStream.range(0, goals.size()).forEach(shard -> Collections
                .max(cells,
                        comparingLong((Cell cell) -> cell.overlap(old(shard).goal()))
                                .thenComparingDouble(cell -> -cell.loadWith(1)))
                .shards().add(shard));
        while (true) {
            Cell from = Collections.max(cells, comparingDouble(cell -> cell.loadWith(0)));
            Cell to = Collections.min(cells, comparingDouble(cell -> cell.loadWith(1)));
            if (to.loadWith(1) >= from.loadWith(0)) return;
            int cheapest = Collections.min(from.shards().reversed(),
                    comparingLong(shard -> from.overlap(old(shard).members()) - to.overlap(old(shard).members())));
            from.shards().remove(Integer.valueOf(cheapest));
            to.shards().add(cheapest);
        }
    }

    private void spreadReplicas(Cell cell) {
        for (int shard : cell.shards()) {
            for (int node : old(shard).goal()) {
                Member member = map.member(node);
                if (cell.nodes().contains(member) && zones.fits(member, goals.get(shard), cell.nodes()))
                    place(goals.get(shard), member);
            }
        }
        for (int shard : cell.shards()) {
            List<Member> goal = goals.get(shard);
            while (goal.size() < map.replicas())
                place(goal, leastLoaded(cell, goal));
            // Otherwise every cell's first shard is led from the same zone.
            if (old(shard).goal().isEmpty()) Collections.rotate(goal, -shard);
        }
        for (boolean moved = true; moved;) {
            moved = false;
            for (int shard : cell.shards()) {
                List<Member> goal = goals.get(shard);
                for (int i = 0; i < goal.size(); i++) {
                    Member from = goal.get(i);
                    Member to = leastLoaded(cell, goal.stream().filter(node -> node.id() != from.id()).toList());
                    if (replicasOn[from.id()] - replicasOn[to.id()] < 2) continue;
                    replicasOn[from.id()]--;
                    replicasOn[to.id()]++;
                    goal.set(i, to);
                    moved = true;
                }
            }
        }
    }

    private void spreadLeaders(Cell cell) {
        cell.shards().forEach(shard -> leadersOn[goals.get(shard).getFirst().id()]++);
        for (boolean moved = true; moved;) {
            moved = false;
            for (int shard : cell.shards().reversed()) {
                List<Member> goal = goals.get(shard);
                Member to = Collections.min(goal.reversed(), comparingInt(node -> leadersOn[node.id()]));
                if (leadersOn[goal.getFirst().id()] - leadersOn[to.id()] < 2) continue;
                leadersOn[goal.getFirst().id()]--;
                leadersOn[to.id()]++;
                Collections.swap(goal, 0, goal.indexOf(to));
                moved = true;
            }
        }
    }

    private Member leastLoaded(Cell cell, List<Member> others) {
        return cell.nodes().stream().filter(node -> zones.fits(node, others, cell.nodes()))
                .min(comparingInt(node -> replicasOn[node.id()]))
                .orElseThrow();
    }

    private void place(List<Member> goal, Member node) {
        goal.add(node);
        replicasOn[node.id()]++;
    }

    private Placement old(int shard) {
        return map.placements().get(shard);
    }
}
