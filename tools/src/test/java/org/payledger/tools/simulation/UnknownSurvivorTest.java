package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.Member;
import org.payledger.server.host.ShardHost;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/** Node 2 is asked to force shard 0, which has moved to running nodes that were added while it was down. */
final class UnknownSurvivorTest {
    private static final Transfer PAYMENT = new Transfer("order", "customer", "funding:USD", 600, "USD");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theForceRequestIsDeclinedAndTheSurvivorThatHoldsMoreCanBeForced(boolean replaced) {
        try (var script = new Script(1)) {
            moveToNodeThree(script, replaced);
            Reply paid = pay(script);

            script.kill(0, 1);
            assertNodeTwoDeclines(script);
            script.force(3, 0);
            assertKept(script, paid);
        }
    }

    /** No running node misses a leader or a neighbour here. */
    @Test
    void theForceRequestIsDeclinedWhileOnlyNewNodesServe() {
        try (var script = new Script(1)) {
            script.kill(2);
            script.addACell();
            script.cluster.demand("the new nodes", () -> script.cluster.map().present().stream()
                    .allMatch(node -> node.state() == Member.State.ACTIVE));
            for (int old : List.of(2, 1, 0)) {
                script.change(3, map -> map.draining(old));
                script.cluster.demand("the drain",
                        () -> script.cluster.map().member(old).state() == Member.State.REMOVED);
            }
            script.kill(0, 1);
            Reply paid = pay(script);

            assertNodeTwoDeclines(script);
            assertKept(script, paid);
        }
    }

    /** But for the force request's map, nothing that node 2 has or hears differs from a cluster that never had a node 3. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theForceRequestIsDeclinedWhileTheNewNodeIsCutOff(boolean withMap) {
        try (var script = new Script(1)) {
            moveToNodeThree(script, true);
            Reply paid = pay(script);
            script.kill(0, 1);
            script.cluster.simulation.network().cut(2, 3);
            script.start(2);
            script.cluster.demand("node 2", () -> script.cluster.up(2) != null);
            script.cluster.requestForce(2, 0, List.of(0, 1), withMap ? script.recorded : null);
            script.runFor(15);
            assertThat(script.cluster.leadersOf(0)).isEmpty();
            assertThat(script.node(2).report().replicas().getFirst().problem())
                    .contains(withMap ? "the nodes [3] do not answer" : "give the force request with --map");

            script.cluster.simulation.network().heal();
            script.forceWithMap(3, 0);
            assertKept(script, paid);
        }
    }

    @Test
    void theLastCopyServesOnceForcedThoughItsNodeKnowsThatItWasReplaced() {
        try (var script = new Script(1)) {
            Reply paid = pay(script);
            moveToNodeThree(script, true);
            script.add(0, 4, null);
            script.runFor(5);
            script.kill(0, 1, 3);
            script.start(2);
            script.runFor(10);
            script.force(2, 0);
            assertKept(script, paid);
            assertThat(script.node(2).isHealthy()).isTrue();
            assertThat(script.node(4).map().holdersOf(0)).contains(2);

            script.add(2, 5, 0);
            script.add(2, 6, 1);
            script.change(2, map -> map.draining(3));
            script.awaitWell();
            assertThat(script.cluster.map().present()).map(Member::id).containsExactly(4, 5, 6);
            assertKept(script, paid);
        }
    }

    @Test
    void theLastCopiesOfTwoShardsServeOnANodeThatTheForceRequestTellsOfItsReplacement() {
        try (var script = new Script(1)) {
            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            Reply paid = pay(script);
            script.kill(2);
            script.add(0, 3, 2);
            script.awaitWell();
            script.kill(0, 1, 3);
            script.start(2);
            script.forceWithMap(2, 0, 1);
            assertKept(script, paid);

            script.start(0, 1, 3);
            script.awaitWell();
            assertThat(script.cluster.map().member(2).state()).isEqualTo(Member.State.REMOVED);
            assertKept(script, paid);
        }
    }

    /** Node 5 is not among those that node 2 pings, and its own map has node 2 as removed. */
    @Test
    void theOnlyOtherNodeHearsThatAReplacedOneWasForced() {
        try (var script = new Script(1)) {
            script.growToTwoCells();
            script.kill(2);
            script.add(0, 6, 2);
            script.awaitWell();
            script.kill(0, 1, 3, 4, 6);
            script.start(2);
            script.requestForceWithMap(5, 1);
            script.forceWithMap(2, 0);
            script.runFor(20);
            assertThat(script.node(5).map().holdersOf(0)).contains(2);
            assertThat(script.node(5).hosts()).noneMatch(ShardHost::isUnsound);
        }
    }

    private static void moveToNodeThree(Script script, boolean replaced) {
        script.kill(2);
        script.add(0, 3, replaced ? 2 : null);
        if (!replaced) script.cluster.scheduler.runFor(Plan.calm().rebuildAfter());
        script.cluster.demand("the new replica", () -> script.cluster.map().placements().getFirst().isSettled()
                && !script.cluster.map().holdersOf(0).contains(2));
        assertThat(script.cluster.map().member(2).state())
                .isEqualTo(replaced ? Member.State.REMOVED : Member.State.DEAD);
    }

    private static Reply pay(Script script) {
        script.callers.await(new OpenAccount(PAYMENT.from(), "customer", "USD", 1000, 0));
        Reply paid = script.callers.await(PAYMENT);
        assertThat(paid.status()).isEqualTo(201);
        script.runFor(2);
        return paid;
    }

    /** The force request comes as soon as the node is up. */
    private static void assertNodeTwoDeclines(Script script) {
        script.start(2);
        script.cluster.demand("node 2", () -> script.cluster.up(2) != null);
        script.cluster.requestForce(2, 0, List.of(0, 1));
        script.runFor(15);
        assertThat(script.cluster.leadersOf(0)).doesNotContain(2);
    }

    private static void assertKept(Script script, Reply paid) {
        Reply again = script.callers.await(PAYMENT);
        assertThat(again.replayed()).as("%s", again).isTrue();
        assertThat(again.body()).isEqualTo(paid.body());
    }
}
