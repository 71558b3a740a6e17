package org.payledger.server.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One thing that a shard's leader does to bring the shard to its goal. A voter is added before one is removed,
 * and both go through the shard's own log, so a leader that is cut off can change nothing and no step lowers the number
 * of live copies below the goal's. Nor does one leave too few replicas of different origins to confirm an answer.
 * {@link Voters} says who may join and leave.
 */
sealed interface Step {
    /** Copies the shard to a node and makes it a voter. */
    record Add(int node) implements Step {}

    record Remove(int node) implements Step {}

    record HandOver(int node) implements Step {}

    /** Writes the shard's new placement in the map. */
    record Publish(Placement placement) implements Step {}

    /**
     * The next step, if there is one to take now.
     *
     * @param voters the members according to the shard's log
     * @param uncompared whether a voter is a copy of another, and so confirms none of its answers yet
     * @param returned whether a node has lately been out of touch, so that its region does not get the lead back yet
     * @param stuck whether the copy of a shard lacks room on the node that it goes to
     */
    static Optional<Step> next(ClusterMap map, int shard, int self, List<Integer> voters, IntPredicate answering,
            IntPredicate fitToLead, IntPredicate uncompared, IntPredicate returned, IntPredicate stuck) {
        if (FormerGroup.is(map, shard, self, voters)) return Optional.empty();
        Placement now = map.placements().get(shard);
        List<Integer> goal = now.goal();
        Integer joining = now.joining();
        List<Integer> unlisted = voters.stream()
                .filter(node -> node < map.members().size() && !now.holders().contains(node)).toList();
        if (!unlisted.isEmpty()) {
            // A forced quorum has set the shard or the map back. Until the map lists every voter, nothing else may change.
            List<Integer> members = Stream.concat(now.members().stream(), unlisted.stream()).toList();
            return Optional.of(new Publish(new Placement(members, joining, goal)));
        }
        boolean keepsZones = ZoneSpread.majorityAmong(map, goal).isEmpty()
                && ZoneSpread.majorityAmong(map, voters).isEmpty();
        var current = new Voters(map, voters, goal, self, answering, fitToLead, uncompared);
        // Half of four voters are no majority, and a zone may hold that many, so this comes before all else.
        Optional<Integer> surplus = current.surplusBeside(goal.stream().filter(node -> node.equals(joining)));
        if (surplus.filter(node -> node != self).isPresent()) return surplus.map(Remove::new);
        if (joining != null) {
            // A forced quorum has dropped it. The newcomer may be down, or may be a founder that waits for this one.
            Optional<Integer> dropped = now.members().stream()
                    .filter(node -> goal.contains(node) && !voters.contains(node) && answering.test(node))
                    .filter(current::mayPromote).findFirst();
            if (dropped.isPresent()) return dropped.map(Add::new);
            boolean awaited = map.isFounding(shard) && now.holders().stream()
                    .anyMatch(node -> node != self && goal.contains(node) && !fitToLead.test(node));
            if (voters.contains(joining)) {
                if (awaited) return Optional.empty();
                // Slots come next, and a change of leader would lengthen their pause.
                boolean misled = map.isFounding(shard) && goal.getFirst() != self && voters.contains(goal.getFirst());
                return misled ? Optional.of(new HandOver(goal.getFirst())) : publish(now.holders(), goal);
            }
            if (!goal.contains(joining)) return publish(now.members(), goal);
            // Another zone's copy has to come first.
            if (!current.mayPromote(joining))
                return publish(now.members().size() < map.replicas() ? now.holders() : now.members(), goal);
            return answering.test(joining) ? Optional.of(new Add(joining)) : Optional.empty();
        }
        List<Integer> kept = now.members().stream().filter(node -> voters.contains(node) || goal.contains(node))
                .toList();
        // With too few members and no slots, the shard would pass for one that has yet to be founded.
        if (!kept.equals(now.members())
                && (kept.size() >= map.replicas() || now.members().size() < map.replicas() || map.hasSlots(shard))) {
            return publish(kept, goal);
        }

        Optional<Step> handOver = betterLeaders(map, goal, self, returned)
                .filter(node -> node != self && voters.contains(node) && fitToLead.test(node)).findFirst()
                .map(HandOver::new);
        if (surplus.isPresent() && handOver.isPresent()) return handOver;
        List<Integer> wanted = goal.stream().filter(node -> !voters.contains(node) && answering.test(node))
                .filter(current::mayAdd).sorted(Comparator.comparingLong(node -> current.zoneMates(node)
                        .mapToLong(mate -> mate == self ? 2 : answering.test(mate) ? 1 : 0).sum()))
                .toList();
        boolean whole = voters.size() >= goal.size()
                && voters.stream().allMatch(node -> node == self || answering.test(node));
        for (int node : wanted) {
            if (now.members().contains(node)) return Optional.of(new Add(node));
            // With a second copy, the voter that it replaces would have to stay until one of them had been compared.
            if (whole && map.replicas() > 1 && voters.stream().anyMatch(uncompared::test)) continue;
            // A voter that is lost or missing is not made up for in a zone that has its share.
            if (!whole && keepsZones && current.zoneMates(node)
                    .filter(mate -> mate == self || answering.test(mate)).count() >= map.replicas() / 2) {
                continue;
            }
            if (!mayCopy(map, node, stuck)) continue;
            if (!goal.contains(self) && current.zoneMates(node).anyMatch(mate -> mate == self)
                    && (whole || current.with(node).surplus().equals(Optional.of(self)))) {
                // Half of the voters would be in this zone until this leader could leave, so another leads that copy.
                if (handOver.isPresent()) return handOver;
                if (node != wanted.getFirst()) continue;
            }
            return Optional.of(new Publish(new Placement(now.members(), node, goal)));
        }
        return goal.contains(self) || voters.containsAll(goal) ? handOver : Optional.empty();
    }

    /** The nodes that should lead rather than this one, with the best first. */
    private static Stream<Integer> betterLeaders(ClusterMap map, List<Integer> goal, int self, IntPredicate returned) {
        if (!goal.contains(self)) return goal.stream();
        return map.regions() == null
                ? goal.stream().limit(1)
                : goal.stream().limit(goal.indexOf(self)).filter(node -> !returned.test(node));
    }

    /**
     * Limits the rate of copying: one shard at a time to each node, and a quarter of the nodes at once. Only copies that can
     * end by themselves count. A new shard copies nothing, and its {@link RollCall} may be waiting for this very copy.
     */
    private static boolean mayCopy(ClusterMap map, int to, IntPredicate stuck) {
        List<Integer> copied = IntStream.range(0, map.placements().size()).filter(shard -> !map.isFounding(shard))
                .filter(shard -> {
                    Placement placement = map.placements().get(shard);
                    Integer receiver = placement.joining();
                    return receiver != null && placement.goal().contains(receiver)
                            && map.member(receiver).state() == Member.State.ACTIVE;
                }).boxed().toList();
        if (copied.stream().map(map.placements()::get).map(Placement::joining).anyMatch(Integer.valueOf(to)::equals))
            return false;
        int most = Math.max(2, map.active().size() / 4);
        return copied.size() < most || copied.stream().filter(shard -> !stuck.test(shard)).count() < most;
    }

    private static Optional<Step> publish(List<Integer> members, List<Integer> goal) {
        return Optional.of(new Publish(new Placement(members, null, goal)));
    }
}
