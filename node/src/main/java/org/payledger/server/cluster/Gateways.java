package org.payledger.server.cluster;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the nodes to which busy clients send each shard's keys. Those are few, so that their packets to the leaders are full, and they
 * lead nothing, since leaders are the first to run out of time. Any node still serves any call.
 */
final class Gateways {
    /** A cluster with few shards gives each several, since a leader can afford about this many busy links. */
    private static final double WANTED = 8;

    private Gateways() {}

    /**
     * Gives each shard nodes that hold no replica, or else its own followers.
     *
     * @param active the nodes, with those first that are to be chosen first
     * @param goals the nodes that should hold each shard, with its leader first
     * @return each shard's gateways, or nothing if there are not enough for every shard to have its own
     */
    static List<List<Integer>> choose(List<Integer> active, List<List<Integer>> goals) {
        Set<Integer> free = new LinkedHashSet<>(active);
        SequencedSet<Integer> idle = new LinkedHashSet<>(active);
        for (List<Integer> goal : goals) {
            goal.stream().limit(1).forEach(free::remove);
            goal.forEach(idle::remove);
        }
        List<List<Integer>> chosen = Stream.<List<Integer>>generate(ArrayList::new).limit(goals.size()).toList();
        for (int round = 0; round < Math.max(1, Math.round(WANTED / goals.size())); round++) {
            for (int shard = 0; shard < goals.size(); shard++) {
                List<Integer> own = chosen.get(shard);
                if (idle.isEmpty()) goals.get(shard).stream().filter(free::contains).findFirst().ifPresent(own::add);
                else
                    own.add(idle.removeFirst());
                own.forEach(free::remove);
            }
        }
        return chosen.stream().anyMatch(List::isEmpty) ? List.of() : chosen;
    }
}
