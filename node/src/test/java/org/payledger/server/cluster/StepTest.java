package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class StepTest {
    private static final ClusterMap SIX = Clusters.founded(6, 0, 4, 3);

    @Test
    void reachesAnyGoalWithNeverFewerThanThreeVotersWhoeverLeads() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            List<Integer> voters = three(random);
            ClusterMap map = SIX.with(0, new Placement(voters, null, three(random)));
            int leader = voters.getFirst();
            for (int turn = 0; turn < 60; turn++) {
                Placement now = map.placements().getFirst();
                if (turn < 30 && random.nextInt(4) == 0) leader = voters.get(random.nextInt(voters.size()));
                if (turn < 30 && random.nextInt(8) == 0)
                    map = map.with(0, new Placement(now.members(), now.joining(), three(random)));
                Optional<Step> step = next(map, 0, leader, voters, _ -> true, _ -> true);
                if (step.isEmpty()) continue;
                switch (step.get()) {
                    case Step.Add(int node) -> voters.add(node);
                    case Step.Remove(int node) -> voters.remove(Integer.valueOf(node));
                    case Step.HandOver(int node) -> leader = node;
                    case Step.Publish(Placement next) -> map = map.with(0, next);
                }
                assertThat(voters).as("seed %d", seed).hasSizeGreaterThanOrEqualTo(3).contains(leader)
                        .isSubsetOf(map.holdersOf(0));
            }
            Placement end = map.placements().getFirst();
            assertThat(end.isSettled()).as("seed %d: %s", seed, end).isTrue();
            assertThat(voters).containsExactlyInAnyOrderElementsOf(end.goal());
            assertThat(leader).isEqualTo(end.goal().getFirst());
        }
    }

    @Test
    void movesAShardToAnotherCellWithNeverTwoOfThreeVotersInOneZone() {
        ClusterMap zoned = Clusters.founded(6, 3, 1, 3);
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var voters = new ArrayList<>(List.of(0, 1, 2));
            var goal = new ArrayList<>(List.of(3, 4, 5));
            Collections.shuffle(goal, random);
            ClusterMap map = zoned.with(0, new Placement(voters, null, goal));
            int leader = random.nextInt(3);
            for (int turn = 0; turn < 40; turn++) {
                if (seed % 2 == 1 && turn < 15) leader = voters.get(random.nextInt(voters.size()));
                switch (next(map, 0, leader, voters, _ -> true, _ -> true).orElse(new Step.HandOver(leader))) {
                    case Step.Add(int node) -> voters.add(node);
                    case Step.Remove(int node) -> voters.remove(Integer.valueOf(node));
                    case Step.HandOver(int node) -> {
                        // A hand-over may take half a minute, and half of four voters are no majority.
                        if (seed % 2 == 0) assertThat(voters).as("seed %d", seed).hasSize(3);
                        leader = node;
                    }
                    case Step.Publish(Placement next) -> map = map.with(0, next);
                }
                assertThat(voters.stream().map(node -> zoned.member(node).zone()).distinct()).as("seed %d", seed)
                        .hasSize(3);
            }
            assertThat(voters).containsExactlyInAnyOrderElementsOf(goal);
        }
    }

    @Test
    void listsAVoterThatAnOldMapLacks() {
        List<Integer> old = List.of(0, 1, 2);
        assertThat(next(SIX.with(0, new Placement(old, null, old)), 0, 0, List.of(0, 4, 5), _ -> true, _ -> true))
                .contains(new Step.Publish(new Placement(List.of(0, 1, 2, 4, 5), null, old)));
    }

    @Test
    void keepsALiveVoterWhileOneThatStaysIsDown() {
        List<Integer> voters = List.of(0, 1, 2, 3);
        ClusterMap map = SIX.with(0, new Placement(voters, null, List.of(0, 1, 3)));
        assertThat(next(map, 0, 0, voters, node -> node != 1, node -> node != 1)).isEmpty();
        assertThat(next(map, 0, 0, voters, _ -> true, _ -> true)).contains(new Step.Remove(2));
    }

    @Test
    void removesALostVoterOnlyOnceItsSuccessorVotes() {
        List<Integer> voters = List.of(0, 1, 2);
        List<Integer> goal = List.of(0, 1, 3);
        List<Integer> four = List.of(0, 1, 2, 3);
        for (ClusterMap map : List.of(SIX.dead(2), SIX.draining(2))) {
            assertThat(next(map.with(0, new Placement(voters, null, goal)), 0, 0, voters, node -> node != 2,
                    node -> node != 2))
                    .contains(new Step.Publish(new Placement(voters, 3, goal)));
            // Four voters with one lost need all the others, so it goes before anything else is done.
            assertThat(next(map.with(0, new Placement(voters, 3, goal)), 0, 0, four, node -> node != 2,
                    node -> node != 2))
                    .contains(new Step.Remove(2));
        }
    }

    @Test
    void aNewShardIsCompleteOnceEveryFounderThatStaysHasCaughtUp() {
        List<Integer> founders = List.of(0, 1, 2);
        ClusterMap map = SIX.withShards(5).with(4, Placement.founding(founders));
        assertThat(map.isFounding(4)).isTrue();
        assertThat(map.with(0, Placement.founding(founders)).isFounding(0)).as("a shard with slots").isFalse();
        assertThat(next(map, 4, 0, founders, _ -> true, node -> node != 1)).isEmpty();
        assertThat(next(map, 4, 0, founders, _ -> true, _ -> true))
                .contains(new Step.Publish(new Placement(founders, null, founders)));

        assertThat(next(map, 4, 2, founders, _ -> true, _ -> true)).contains(new Step.HandOver(0));

        List<Integer> without1 = List.of(0, 3, 2);
        map = map.with(4, new Placement(List.of(0, 1), 2, without1));
        assertThat(next(map, 4, 0, founders, node -> node != 1, node -> node != 1))
                .contains(new Step.Publish(new Placement(founders, null, without1)));
    }

    @Test
    void takesBackTheMembersThatAForcedQuorumDroppedWhoeverIsJoining() {
        ClusterMap founding = SIX.withShards(5).with(4, Placement.founding(List.of(0, 1, 2)));
        assertThat(next(founding, 4, 0, List.of(0, 2), _ -> true, node -> node != 1)).contains(new Step.Add(1));
        ClusterMap copying = SIX.with(0, new Placement(List.of(0, 1, 2), 3, List.of(0, 1, 3)));
        assertThat(next(copying, 0, 0, List.of(0), node -> node != 3, _ -> false)).contains(new Step.Add(1));
    }

    @Test
    void aForcedSurvivorThatTheMapHasLetGoListsItselfFirst() {
        List<Integer> goal = List.of(5, 1, 3);
        ClusterMap map = SIX.with(0, new Placement(List.of(2, 1), 5, goal));
        assertThat(next(map, 0, 0, List.of(0), _ -> true, _ -> false))
                .contains(new Step.Publish(new Placement(List.of(2, 1, 0), 5, goal)));
    }

    @Test
    void copiesOneShardAtATimeToANode() {
        List<Integer> voters = List.of(0, 1, 2);
        ClusterMap map = SIX.with(0, new Placement(voters, null, List.of(0, 1, 3)));
        assertThat(next(map, 0, 0, voters, _ -> true, _ -> true))
                .contains(new Step.Publish(new Placement(voters, 3, List.of(0, 1, 3))));
        assertThat(
                next(map.with(1, new Placement(voters, 3, List.of(0, 1, 3))), 0, 0, voters, _ -> true, _ -> true))
                .isEmpty();
    }

    @Test
    void noCopyWaitsForAShardThatIsBeingFounded() {
        List<Integer> voters = List.of(0, 1, 2);
        List<Integer> goal = List.of(0, 1, 3);
        ClusterMap map = SIX.withShards(6).with(0, new Placement(voters, null, goal))
                .with(4, Placement.founding(goal)).with(5, Placement.founding(List.of(3, 4, 5)));
        assertThat(next(map, 0, 0, voters, _ -> true, _ -> true))
                .contains(new Step.Publish(new Placement(voters, 3, goal)));
    }

    @Test
    void noCopyWaitsForOneThatIsNoLongerWantedOrWhoseNodeIsDead() {
        List<Integer> voters = List.of(0, 1, 2);
        List<Integer> goal = List.of(0, 1, 3);
        var toNode4 = new Placement(voters, 4, List.of(0, 1, 4));
        var toNode5 = new Placement(voters, 5, List.of(0, 1, 5));
        var waiting = new Placement(voters, null, goal);
        assertThat(next(SIX.with(0, waiting).with(1, toNode4).with(2, toNode5), 0, 0, voters, _ -> true,
                _ -> true)).isEmpty();
        for (ClusterMap map : List.of(SIX.dead(5).with(1, toNode4).with(2, toNode5),
                SIX.with(1, new Placement(voters, 3, voters)))) {
            assertThat(next(map.with(0, waiting), 0, 0, voters, _ -> true, _ -> true))
                    .contains(new Step.Publish(new Placement(voters, 3, goal)));
        }
    }

    /** A node that had seen later moves would stop on such a map, and a newcomer would found the shard afresh. */
    @Test
    void aForcedShardWithNoSlotsNeverLooksUnfoundedWhileItIsRepaired() {
        List<Integer> goal = List.of(2, 3, 4);
        ClusterMap map = SIX.withShards(6).with(5, new Placement(List.of(0, 1, 2), null, goal));
        List<Integer> voters = new ArrayList<>(List.of(2));
        for (int steps = 0; !map.placements().get(5).isSettled(); steps++) {
            assertThat(steps).isLessThan(20);
            Step step = next(map, 5, 2, voters, goal::contains, goal::contains).orElseThrow();
            if (step instanceof Step.Add(int node)) voters.add(node);
            else
                map = map.with(5, ((Step.Publish) step).placement());
            assertThat(map.isFounded(5)).as("after %s", step).isTrue();
        }
    }

    @Test
    void handsBackOnlyToANodeThatHasCaughtUp() {
        List<Integer> voters = List.of(0, 1, 2);
        ClusterMap map = SIX.with(0, new Placement(voters, null, voters));
        assertThat(next(map, 0, 1, voters, _ -> true, node -> node != 0)).isEmpty();
        assertThat(next(map, 0, 1, voters, _ -> true, _ -> true)).contains(new Step.HandOver(0));
    }

    private static List<Integer> three(Random random) {
        var nodes = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
        Collections.shuffle(nodes, random);
        return new ArrayList<>(nodes.subList(0, 3));
    }

    @Test
    void removesAReplacedVoterBeforeItsHeirIsPublished() {
        ClusterMap map = SIX.with(0, new Placement(List.of(0, 1, 2), 3, List.of(0, 1, 3)));
        assertThat(next(map, 0, 0, List.of(0, 1, 2, 3), _ -> true, _ -> true)).contains(new Step.Remove(2));
    }

    @Test
    void aSecondCopyWaitsUntilTheFirstIsComparedUnlessAVoterIsLost() {
        List<Integer> voters = List.of(0, 1, 3);
        List<Integer> goal = List.of(0, 3, 4);
        ClusterMap map = SIX.with(0, new Placement(voters, null, goal));
        assertThat(Step.next(map, 0, 0, voters, _ -> true, _ -> true, node -> node == 3, _ -> false, _ -> false))
                .isEmpty();
        assertThat(Step.next(map, 0, 0, voters, node -> node != 1, node -> node != 1, node -> node == 3, _ -> false,
                _ -> false))
                .contains(new Step.Publish(new Placement(voters, 4, goal)));
    }

    @Test
    void keepsALiveVoterThatAloneCanConfirmTheLeadersAnswers() {
        List<Integer> voters = List.of(0, 1, 3, 4);
        ClusterMap map = SIX.with(0, new Placement(voters, null, List.of(0, 3, 4)));
        assertThat(Step.next(map, 0, 0, voters, _ -> true, _ -> true, node -> node >= 3, _ -> false, _ -> false))
                .isEmpty();
        assertThat(Step.next(map, 0, 0, voters, _ -> true, _ -> true, node -> node == 4, _ -> false, _ -> false))
                .contains(new Step.Remove(1));
    }

    /** Node 2 is lost, and node 5 of its zone does not answer either. */
    @Test
    void aLostVoterIsNotReplacedInAnotherVotersZone() {
        ClusterMap zoned = Clusters.founded(6, 3, 1, 3);
        List<Integer> goal = List.of(3, 4, 5);
        IntPredicate answering = node -> node % 3 != 2;
        List<Integer> voters = List.of(0, 1, 2);
        assertThat(next(zoned.with(0, new Placement(voters, null, goal)), 0, 0, voters, answering, answering))
                .isEmpty();
        assertThat(next(zoned.with(0, new Placement(voters, 4, goal)), 0, 0, List.of(0, 1, 2, 4), answering, answering))
                .contains(new Step.Remove(1));
    }

    private static Optional<Step> next(ClusterMap map, int shard, int self, List<Integer> voters,
            IntPredicate answering, IntPredicate fitToLead) {
        return Step.next(map, shard, self, voters, answering, fitToLead, _ -> false, _ -> false, _ -> false);
    }
}
