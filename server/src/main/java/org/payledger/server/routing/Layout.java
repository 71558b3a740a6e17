package org.payledger.server.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.net.Lane;

/**
 * Which nodes relay and which sweep. Both jobs go to <b>spare</b> nodes, those that lead no shard, since leaders are
 * the first to run out of time. The relays stand in rows. A node sends through one row in its own zone, and the shard
 * picks the column. So a node talks to about twice the square root of the others, and a lost zone takes no relay from
 * the rest.
 */
public final class Layout {
    /** An active node, and whether the map gives it a shard to lead. */
    public record Node(int id, String zone, boolean leads) {}

    private static final int LEAST_NODES_TO_PACE = 6;
    private static final int LEAST_NODES = 40;
    private static final int LEAST_COLUMNS = 3;
    /** Each sweeper costs every leader a frame a sweep, so there are only as many as the work needs. */
    private static final int LEADERS_FOR_SWEEPER = 64;
    private static final int MOST_SWEEPERS = 8;
    private static final int ZONES = 3;
    private static final int DEPUTY_STEP = 2;

    private final List<Integer> spareIds;
    private final int sweepers;
    private final Lane lane;
    private final List<List<Integer>> rows = new ArrayList<>();
    private final Map<Integer, Integer> rowOfSender = new HashMap<>();

    public Layout(List<Node> active) {
        List<Node> nodes = active.stream().sorted(Comparator.comparing(Node::zone)).toList();
        List<Node> followers = nodes.stream().filter(node -> !node.leads()).toList();
        List<Node> spares = 3 * followers.size() < nodes.size() ? nodes : followers;
        lane = nodes.size() < LEAST_NODES_TO_PACE ? Lane.FRAMES : Lane.PACED_FRAMES;
        spareIds = spares.stream().map(Node::id).toList();
        sweepers = Math.clamp(Math.ceilDiv(nodes.size() - followers.size(), LEADERS_FOR_SWEEPER), 1, MOST_SWEEPERS);
        if (nodes.size() < LEAST_NODES) return;
        List<Integer> sweeping = IntStream.range(0, sweepers).mapToObj(slot -> sweepers(slot).getFirst()).toList();
        List<Node> relays = spares.stream().filter(node -> !sweeping.contains(node.id())).toList();
        double columns = Math.sqrt(relays.size());
        Map<String, List<Node>> zones = byZone(nodes);
        Map<String, List<Node>> zoneRelays = byZone(relays);
        if (zoneRelays.size() == zones.size() && areWideEnough(zoneRelays.values(), columns)) {
            zones.forEach((zone, senders) -> addRows(senders, zoneRelays.getOrDefault(zone, List.of()), columns));
        } else {
            addRows(nodes, relays, columns);
        }
    }

    /** The lane for frames that go straight to a leader. */
    Lane lane() {
        return lane;
    }

    /** Whether calls go through relays. */
    boolean isRelayed() {
        return !rows.isEmpty();
    }

    /**
     * The relays for one sender and column, best first: two of its own row, then two of rows that are likely to be in
     * other zones. A node that is not active may send too.
     */
    List<Integer> relays(int sender, int column) {
        int own = rowOfSender.getOrDefault(sender, sender % rows.size());
        int step = Math.ceilDiv(rows.size(), ZONES);
        return Stream.of(at(own, column), at(own, column + 1), at(own + step, column), at(own + 2 * step, column))
                .distinct().toList();
    }

    /** The column of the reads that a slot's sweeper serves. */
    int sweeperColumn(int slot) {
        return slot % sweepers;
    }

    /**
     * The node that sweeps for a slot, and then its deputies. They are in other zones and at other places in them, so
     * that a flood of reads cannot swamp two replicas of one shard.
     */
    List<Integer> sweepers(int slot) {
        int place = sweeperColumn(slot) * spareIds.size() / sweepers;
        int zone = Math.ceilDiv(spareIds.size(), ZONES);
        return IntStream.range(0, ZONES)
                .map(deputy -> (place / zone + deputy) % ZONES * zone + (place + DEPUTY_STEP * deputy) % zone)
                .mapToObj(index -> spareIds.get(index % spareIds.size())).distinct().toList();
    }

    private int at(int row, int column) {
        List<Integer> relays = rows.get(row % rows.size());
        return relays.get(column % relays.size());
    }

    private void addRows(List<Node> senders, List<Node> relays, double columns) {
        int count = (int) Math.max(1, Math.round(relays.size() / columns));
        for (int i = 0; i < senders.size(); i++)
            rowOfSender.put(senders.get(i).id(), rows.size() + i * count / senders.size());
        for (int row = 0; row < count; row++) {
            rows.add(relays.subList(row * relays.size() / count, (row + 1) * relays.size() / count).stream()
                    .map(Node::id).toList());
        }
    }

    /** A relay in a short row would have to talk to too many leaders. */
    private static boolean areWideEnough(Collection<List<Node>> zones, double columns) {
        return zones.stream().allMatch(zone -> zone.size() >= Math.max(LEAST_COLUMNS, columns / 2));
    }

    private static Map<String, List<Node>> byZone(List<Node> nodes) {
        return nodes.stream().collect(Collectors.groupingBy(Node::zone, TreeMap::new, Collectors.toList()));
    }
}
