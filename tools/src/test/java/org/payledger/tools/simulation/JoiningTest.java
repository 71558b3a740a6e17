package org.payledger.tools.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.JoinTokens;
import org.payledger.server.cluster.JoinTokens.Admitted;
import org.payledger.server.cluster.JoinTokens.Applicant;
import org.payledger.server.cluster.Member.State;
import org.payledger.server.cluster.api.ClusterStatus;
import org.payledger.server.cluster.api.StopCheck;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.tools.chaos.history.Operation.OpenAccount;

/** Machines come with tokens and go without a word, and the cluster mends itself. */
final class JoiningTest {
    private static final int SILENCE_SECONDS = (int) Plan.calm().rebuildAfter().toSeconds() + 30;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void ofMachinesThatRaceWithOneTokenOnlyOneIsAdmitted(long seed) {
        try (var script = new Script(seed)) {
            issue(script, "token");
            List<CompletableFuture<Admitted>> tries = IntStream.range(0, 6)
                    .mapToObj(
                            i -> script.node(i % 3).tokens().admit("token", script.cluster.applicant(3 + i / 2, true)))
                    .toList();
            script.cluster.demand("the answers", () -> tries.stream().allMatch(Future::isDone));

            assertThat(tries).filteredOn(tried -> !tried.isCompletedExceptionally()).hasSize(2)
                    .allMatch(tried -> tried.join().node() == 3);
            assertThat(script.cluster.map().members()).hasSize(4);
        }
    }

    @Test
    void aTokenIsRefusedToAnotherMachineAtTheSameAddressAndOnceItsNodeHasStarted() {
        try (var script = new Script(1)) {
            issue(script, "token");
            Applicant first = script.cluster.applicant(3, true);
            Admitted admitted = done(script, script.node(0).tokens().admit("token", first)).join();
            assertRefused(script, "token",
                    new Applicant("another", first.url(), first.peer(), "", true, first.supports()),
                    "has been used, by node 3");
            script.cluster.setUp(admitted.map().member(3), admitted.map());
            script.awaitWell();
            assertRefused(script, "token", first, "has been used, by node 3");
        }
    }

    /** A token's register, as release 0.6.0 wrote it. */
    record OldTerms(String hash, long expiresMicros, long era, String seal, boolean revoked) {}

    @Test
    void aTokenWithAStoredSealIsRefusedBeforeItAddsANode() {
        try (var script = new Script(1)) {
            ClusterMap map = script.cluster.map();
            String register = "join-token/" + map.cluster() + "/" + JoinTokens.idOf("old");
            byte[] terms = Codec.of(OldTerms.class)
                    .encode(new OldTerms(Secrets.hash("old"), Long.MAX_VALUE, 0, "seal", false));
            script.node(0).enter(new SplittableRandom(1), gateway -> gateway.compareAndSet(register, 0, terms));
            script.runFor(2);
            assertRefused(script, "old", script.cluster.applicant(3, true), "make a new one");
            assertThat(script.cluster.map().members()).hasSameSizeAs(map.members());
        }
    }

    @Test
    void aJumpOfTheClocksEndsEarlierTokensAndANewOneWorksAtOnce() {
        try (var script = new Script(1)) {
            Applicant machine = script.cluster.applicant(3, true);
            issue(script, "before");
            LedgerTimeScript.shiftClocks(script.cluster, Duration.ofDays(2));
            script.runFor(3);
            assertRefused(script, "before", machine, "make a new one");

            issue(script, "between");
            LedgerTimeScript.shiftClocks(script.cluster, Duration.ofDays(2));
            script.runFor(3);
            assertRefused(script, "between", machine, "make a new one");

            issue(script, "after");
            assertThat(done(script, script.node(1).tokens().admit("after", machine))).isCompleted();
        }
    }

    @Test
    void aTokenIsRefusedIfItIsUnknownRevokedOrExpiredOrTheReleaseIsOld() {
        try (var script = new Script(1)) {
            Applicant machine = script.cluster.applicant(3, true);
            assertRefused(script, "unknown", machine, "no such token");

            issue(script, "revoked");
            assertRefused(script, "revoked",
                    new Applicant("old", machine.url(), machine.peer(), "", true, new ClusterVersions(4, 5)),
                    "supports versions 4 to 5");
            done(script, script.node(1).tokens().revoke(JoinTokens.idOf("revoked"), null)).join();
            assertRefused(script, "revoked", machine, "has been revoked");

            done(script, script.node(1).tokens().issue("brief", 5_000_000, null)).join();
            script.runFor(6);
            assertRefused(script, "brief", machine, "has expired");
            assertThat(script.cluster.map().members()).hasSize(3);
        }
    }

    @Test
    void aTokenThatIsRevokedWhileItsJoinWaitsAdmitsNoNode() {
        try (var script = new Script(1)) {
            issue(script, "token");
            // The join waits to see whether the node at its address is silent.
            script.cluster.isolate(2);
            script.runFor(5);
            var joining = script.node(0).tokens().admit("token", script.cluster.applicant(2, true));
            done(script, script.node(1).tokens().revoke(JoinTokens.idOf("token"), null)).join();
            assertThat(joining).isNotDone();
            assertThat(done(script, joining).exceptionNow()).hasMessageContaining("has been revoked");
            assertThat(script.cluster.map().members()).hasSize(3);
        }
    }

    @Test
    void aTokenWhoseUseAForcedQuorumMayHaveLostIsRefused() {
        try (var script = new Script(1)) {
            issue(script, "token");
            script.runFor(2);
            script.kill(1, 2);
            script.force(0, 0);
            script.runFor(5);
            assertRefused(script, "token", script.cluster.applicant(3, true), "shard 0 has been forced");
        }
    }

    /** It looks like a node whose addition the forced quorum has lost. */
    @Test
    void aNodeThatWasAddedToACopyIsNotTakenInByAnOriginalThatHasSinceBeenForced() {
        try (var script = new Script(1)) {
            ClusterMap copy = script.cluster.adding(script.cluster.map(), 3, null);
            script.kill(1, 2);
            script.force(0, 0);
            script.cluster.setUp(copy.member(3), copy);
            script.runFor(20);
            assertThat(script.node(0).map().members()).as("the original's nodes").hasSize(3);
        }
    }

    @Test
    void everyMachineIsReplacedInTurnAndTheOldOnesAreRemoved() {
        try (var script = new Script(1)) {
            script.callers.await(new OpenAccount("ann", "customer", "USD", 70, 0));
            for (int old = 0; old < 3; old++) {
                script.kill(old);
                join(script, old + 3, true);
                awaitVacated(script, old);
                script.runFor(5);
                assertThat(status(script).problems()).isEmpty();
            }
            script.runFor(SILENCE_SECONDS);
            script.awaitWell();
            assertThat(script.cluster.map().present()).hasSize(3);
            assertThat(script.balance("ann")).isEqualTo(70);
        }
    }

    @Test
    void aReplacedNodeThatWasOnlyCutOffComesBackAsOneMore() {
        try (var script = new Script(1)) {
            script.cluster.isolate(2);
            script.cluster.simulation.network().cut(2, 3);
            script.runFor(3);
            join(script, 3, true);
            awaitVacated(script, 2);
            script.callers.await(new OpenAccount("ann", "customer", "USD", 70, 0));

            script.cluster.simulation.network().heal();
            script.awaitWell();
            script.runFor(SILENCE_SECONDS);
            assertThat(script.cluster.map().present()).hasSize(4).allMatch(node -> node.state() == State.ACTIVE);
            assertThat(script.balance("ann")).isEqualTo(70);
        }
    }

    @Test
    void growthRemovesADeadNodeWhichThenReturnsAndDeletesItsOldReplica() {
        try (var script = new Script(1)) {
            script.callers.await(new OpenAccount("ann", "customer", "USD", 70, 0));
            script.add(0, 3, null);
            script.awaitWell();
            script.kill(2);
            script.runFor(SILENCE_SECONDS);
            awaitVacated(script, 2);
            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            assertThat(script.recorded.slots().shards()).isEqualTo(2);

            script.start(2);
            script.runFor(30);
            assertThat(script.node(2).hosts()).isEmpty();
            assertThat(script.node(2).isHealthy()).isFalse();
            assertThat(script.balance("ann")).isEqualTo(70);
        }
    }

    /** The map that the operator recorded has node 2 as active, so if that were forced it would take the shard for unborn. */
    @Test
    void aNewShardPassesANodeThatDiedAfterTheCommandOnlyOnceTheCommandIsRepeated() {
        try (var script = new Script(1)) {
            script.kill(2);
            script.change(0, map -> map.withShards(2));
            join(script, 3, true);
            script.runFor(2 * SILENCE_SECONDS);
            assertThat(script.cluster.map().holdersOf(0)).containsExactlyInAnyOrder(0, 1, 3);
            assertThat(script.cluster.leadersOf(1)).isEmpty();
            assertThat(status(script).problems()).anyMatch(problem -> problem.contains("payledger cluster wait"));

            script.change(0, map -> map.withShards(2));
            script.awaitWell();
            assertThat(script.recorded.slots().shards()).isEqualTo(2);
        }
    }

    @Test
    void aSilentNodeThatHeldNothingStopsBlockingFinalizing() {
        try (var script = new Script(1, Plan.beforeFinalizing())) {
            int newest = ClusterVersions.THIS_RELEASE.newest();
            script.add(0, 3, null);
            script.awaitWell();
            script.kill(3);
            assertThat(done(script, script.node(0).finalizeUpgrade(newest))).isCompletedExceptionally();
            script.runFor(SILENCE_SECONDS);
            assertThat(done(script, script.node(0).finalizeUpgrade(newest)).join().clusterVersion()).isEqualTo(newest);

            script.start(3);
            script.awaitWell();
        }
    }

    @Test
    void aMachineThatIsLostBeforeItStartsDoesNotKeepItsAddressFromTheNext() {
        try (var script = new Script(1)) {
            script.kill(2);
            Applicant machine = script.cluster.applicant(2, true);
            for (String token : List.of("lost", "next")) {
                issue(script, token);
                assertThat(done(script, script.node(0).tokens().admit(token, machine))).isCompleted();
            }
            assertThat(script.cluster.map().members()).extracting(member -> member.state()).endsWith(State.REMOVED,
                    State.JOINING);
        }
    }

    @Test
    void aMachineThatUsedATokenAndNeverStartedIsRemoved() {
        try (var script = new Script(1)) {
            issue(script, "token");
            done(script, script.node(0).tokens().admit("token", script.cluster.applicant(3, true))).join();
            script.runFor(SILENCE_SECONDS / 2);
            assertThat(status(script).problems()).containsExactly("Node 3 has not started yet.");
            script.runFor(SILENCE_SECONDS / 2 + 1);
            assertThat(status(script).problems()).isEmpty();
        }
    }

    @Test
    void aNodeWithoutReplicasServesCallersAndHoldsUpNoGrowthWhileItIsDown() {
        try (var script = new Script(1)) {
            join(script, 3, false);
            script.awaitWell();
            var opened = script.callers.once(3, new OpenAccount("ann", "customer", "USD", 70, 0));
            assertThat(done(script, opened).join().status()).isEqualTo(201);

            script.kill(3);
            script.change(0, map -> map.withShards(4));
            script.cluster.demand("the growth", () -> script.cluster.map().isSettled());
            script.start(3);
            script.awaitWell();
            assertThat(script.node(3).hosts()).isEmpty();
        }
    }

    /** Each stop is long enough for a voter to be distrusted, and comes at the first moment at which it is called safe. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theShardServesThroughEveryStopThatIsCalledSafe(long seed) {
        try (var script = new Script(seed)) {
            for (int turn = 0; turn < 6; turn++) {
                int node = turn % 3;
                for (int asked = 0; !canStop(script, node); asked++) {
                    assertThat(asked).isLessThan(2_000);
                    script.cluster.scheduler.runFor(Duration.ofMillis(10));
                }
                script.kill(node);
                assertThat(script.callers.await(new OpenAccount("c" + turn, "customer", "USD", 1, 0)).status())
                        .isEqualTo(201);
                script.runFor(20);
                assertThat(canStop(script, (node + 1) % 3)).isFalse();
                script.start(node);
            }
        }
    }

    @Test
    void theLeaderCannotStopWhileItsFollowersDoNotHearEachOther() {
        try (var script = new Script(1)) {
            assertThat(script.cluster.leadersOf(0)).containsExactly(0);
            script.cluster.simulation.network().cut(1, 2);
            script.runFor(5);
            assertThat(canStop(script, 0)).isFalse();
            assertThat(canStop(script, 2)).isTrue();
            script.cluster.simulation.network().heal();
            script.runFor(5);
            assertThat(canStop(script, 0)).isTrue();
        }
    }

    @Test
    void aLinkThatWasCutOnlyJustNowIsSeenAfterAFewSeconds() {
        try (var script = new Script(1)) {
            assertThat(script.cluster.leadersOf(0)).containsExactly(0);
            script.cluster.simulation.network().cut(1, 2);
            assertThat(canStop(script, 0)).as("the leader may stop at once").isTrue();
            script.runFor(4);
            assertThat(canStop(script, 0)).as("the leader may stop later").isFalse();
        }
    }

    private static boolean canStop(Script script, int node) {
        ClusterStatus status = status(script);
        return StopCheck.of(status.nodes(), status.shards(), List.of(node), "").safe();
    }

    private static ClusterStatus status(Script script) {
        return done(script, script.cluster.running().getFirst().survey()).join();
    }

    private static void issue(Script script, String token) {
        done(script, script.cluster.running().getFirst().tokens().issue(token, HOURS.toMicros(1), null)).join();
    }

    private static void join(Script script, int name, boolean takesReplicas) {
        issue(script, "token-" + name);
        ClusterMap map = done(script, script.cluster.running().getFirst().tokens().admit("token-" + name,
                script.cluster.applicant(name, takesReplicas))).join().map();
        script.cluster.setUp(map.member(name), map);
    }

    private static void awaitVacated(Script script, int node) {
        script.cluster.demand("the rebuild", () -> script.cluster.map().isVacated(script.cluster.map().member(node)));
    }

    private static void assertRefused(Script script, String token, Applicant applicant, String why) {
        assertThat(done(script, script.node(0).tokens().admit(token, applicant)).exceptionNow())
                .isInstanceOf(JoinTokens.Refused.class).hasMessageContaining(why);
    }

    private static <T> CompletableFuture<T> done(Script script, CompletableFuture<T> answer) {
        script.cluster.demand("the answer", answer::isDone);
        return answer;
    }
}
