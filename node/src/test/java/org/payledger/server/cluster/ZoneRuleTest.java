package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tries every small change of a shard's goal, beside every node that is dead or that answers and never catches up. */
class ZoneRuleTest {
    private static final int NOBODY = -1;

    /** Any set of voters is replaced in their zones, and then all of the new ones are, or the first of them. */
    @ParameterizedTest
    @CsvSource({"3, 3", "5, 5", "5, 3"})
    void noReplacementGivesAZoneAMajorityOrMakesItsLossStopTheShard(int replicas, int zones) {
        int generation = zones * Math.ceilDiv(replicas, zones);
        ClusterMap map = Clusters.founded(3 * generation, zones, 1, replicas);
        List<List<List<Integer>>> stories = new ArrayList<>();
        for (int once = 1; once < 1 << replicas; once++) {
            List<Integer> first = replacing(firstNodes(replicas), once, generation);
            for (int twice : List.of(once, Integer.lowestOneBit(once)))
                stories.add(List.of(first, replacing(first, twice, generation)));
        }
        stories.forEach(goals -> playBesideEachFault(map, goals));
    }

    /** The goal is any nodes that are spread well enough, so replicas also change their zones. */
    @ParameterizedTest
    @CsvSource({"3, 4", "5, 3", "5, 4"})
    void norDoesAMoveToOtherZones(int replicas, int zones) {
        int nodes = 9;
        ClusterMap map = Clusters.founded(nodes, zones, 1, replicas);
        for (int chosen = 0; chosen < 1 << nodes; chosen++) {
            int bits = chosen;
            List<Integer> goal = firstNodes(nodes).stream().filter(node -> (bits >> node & 1) == 1).toList();
            if (goal.size() == replicas && ZoneSpread.majorityAmong(map, goal).isEmpty())
                playBesideEachFault(map, List.of(goal));
        }
    }

    private static void playBesideEachFault(ClusterMap map, List<List<Integer>> goals) {
        Set<Integer> involved = new TreeSet<>(firstNodes(map.replicas()));
        goals.forEach(involved::addAll);
        involved.add(NOBODY);
        for (int leader : List.of(0, map.replicas() - 1)) {
            for (int sick : involved) {
                if (sick == leader) continue;
                new Shard(map, leader, sick, NOBODY).play(goals);
                new Shard(map, leader, NOBODY, sick).play(goals);
                if (map.replicas() == 5 && leader == 0 && sick != 1) new Shard(map, leader, sick, 1).play(goals);
            }
        }
    }

    private static List<Integer> firstNodes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static List<Integer> replacing(List<Integer> nodes, int bits, int generation) {
        return IntStream.range(0, nodes.size()).mapToObj(at -> nodes.get(at) + (bits >> at & 1) * generation).toList();
    }

    private static final class Shard {
        private final List<Integer> voters;
        private final List<Object> story = new ArrayList<>();
        private ClusterMap map;
        private int leader;
        private int stuck;
        private int dead;

        Shard(ClusterMap cluster, int leader, int stuck, int dead) {
            voters = new ArrayList<>(firstNodes(cluster.replicas()));
            map = cluster.with(0, new Placement(voters, null, voters));
            this.leader = leader;
            this.stuck = stuck;
            this.dead = dead;
            story.add("leader " + leader + ", stuck " + stuck + ", dead " + dead);
        }

        void play(List<List<Integer>> goals) {
            Set<String> dispensable = dispensableZones();
            for (List<Integer> goal : goals) {
                Placement now = map.placements().getFirst();
                map = map.with(0, new Placement(now.members(), now.joining(), goal));
                story.add(goal);
                advance();
                assertThat(dispensableZones()).as("%s", story).containsAll(dispensable);
            }
            stuck = NOBODY;
            dead = NOBODY;
            story.add("healed");
            advance();
            assertThat(map.placements().getFirst().isSettled()).as("%s", story).isTrue();
            assertThat(voters).as("%s", story).containsExactlyInAnyOrderElementsOf(goals.getLast());
        }

        /** Takes steps until the shard waits for something. */
        private void advance() {
            for (int turn = 0; turn < 60; turn++) {
                Optional<Step> step = Step.next(map, 0, leader, voters, node -> node != dead, this::works, _ -> false,
                        _ -> false, _ -> false);
                if (step.isEmpty() || step.get().equals(new Step.Add(stuck))) return;
                story.add(step.get());
                switch (step.get()) {
                    case Step.Add(int node) -> voters.add(node);
                    case Step.Remove(int node) -> voters.remove(Integer.valueOf(node));
                    case Step.HandOver(int node) -> leader = node;
                    case Step.Publish(Placement next) -> map = map.with(0, next);
                }
                if (ZoneSpread.majorityAmong(map, voters).isPresent() || voters.size() < map.replicas())
                    throw new AssertionError("the voters are " + voters + " after " + story);
            }
            throw new AssertionError("the steps never end: " + story);
        }

        private boolean works(int node) {
            return node != stuck && node != dead;
        }

        private Set<String> dispensableZones() {
            Set<String> zones = new TreeSet<>(map.members().stream().map(Member::zone).toList());
            zones.removeIf(zone -> voters.stream().filter(node -> works(node) && !map.member(node).zone().equals(zone))
                    .count() <= voters.size() / 2);
            return zones;
        }
    }
}
