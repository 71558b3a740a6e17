package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ForceRequest;
import org.payledger.storage.files.Disk;

/** An operator's request to go on with one replica. */
class ForcedQuorumTest {
    @Test
    void theLastReplicaGoesOnAndWhatItOverrulesIsSetAsideAndReported() throws IOException {
        Group group = Group.started(3);
        group.losePower(0);
        group.write(30);
        group.runFor(1_000);
        group.losePower(1, 2);
        group.start(0);
        group.awaitProblem(0, "waits to hear from nodes [1, 2]");
        group.requestForce(0);
        group.write(2);
        assertThat(group.status(0).forcedQuorums()).isOne();
        group.machine(1).disk().erase();
        for (int node : List.of(1, 2)) {
            group.start(node);
            group.await(group.replica(0).addMember(node));
        }
        group.awaitAgreement();
        group.awaitProblem(2, "are kept in /data/set-aside/group-7-lost-1");
        assertThat(group.status(1).problem()).isNull();

        // The operator can open what was set aside, and finds every entry.
        group.kill(0, 1, 2);
        Disk.deleteTree(group.data(2).resolve("group-7"));
        Files.move(group.data(2).resolve("set-aside/group-7-lost-1"), group.data(2).resolve("group-7"));
        group.start(2);
        group.await("the old entries", () -> group.node(2).diary().lines().size() == 33);
    }

    @Test
    void anOverruledReplicaOfAGroupThatHasMovedAwayIsSetAsideToo() throws IOException {
        Group group = Group.started(3);
        group.kill(1, 2);
        group.runFor(2_000);
        group.requestForce(0);
        group.await("the force request", () -> group.status(0).forcedQuorums() == 1);
        group.lost = letter -> letter.from() == 1;
        group.start(1);
        group.await(group.node(1).consensus().delete(Group.NUMBER, group.hint));
        assertThat(Disk.list(group.data(1).resolve("set-aside"))).hasSize(1);

        // A node that already knows of the move deletes the replica without ever opening it.
        group.start(2, consensus -> consensus.delete(Group.NUMBER, group.hint));
        assertThat(Disk.list(group.data(2).resolve("set-aside"))).hasSize(1);
    }

    @Test
    void aForceRequestThatWasLeftOnAStoppedNodeIsVoid() {
        Group group = Group.started(3);
        group.kill(0, 1, 2);
        group.requestForce(0);
        group.start(1);
        group.start(2);
        group.write(30);
        group.kill(1, 2);
        group.start(0);
        group.assertNoLeader();
        group.startAll();
        group.awaitAgreement();
        assertThat(group.node(0).diary().lines()).hasSize(33);
    }

    @Test
    void aForceRequestThatWasLeftOnAPausedNodeIsVoid() {
        Group group = Group.started(3);
        group.await(group.replica(group.leader()).transferLeadership(1));
        group.awaitAgreement();
        group.node(0).process().pause();
        group.requestForce(0);
        group.runFor(6_000);
        group.write(30);
        group.kill(1, 2);
        group.node(0).process().resume();
        group.runFor(2_000);
        group.assertNoLeader();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSurvivorThatLivesForTwoSecondsObeysIfTheGiverHasWatchedTheOthers(boolean watched) throws IOException {
        Group group = Group.started(5);
        group.losePower(0, 2, 3, 4);
        for (int life = 0; life < 3 && Consensus.forcedQuorums(group.data(0), Group.NUMBER) == 0; life++) {
            group.runFor(2_000);
            group.start(0);
            group.runFor(100);
            Consensus.forceQuorum(group.data(0), Group.NUMBER,
                    new ForceRequest(List.of(2, 3, 4), false, watched ? 6_000L : 5_000L, Group.MAP));
            group.runFor(1_900);
            group.kill(0);
        }
        assertThat(Consensus.forcedQuorums(group.data(0), Group.NUMBER)).isEqualTo(watched ? 1 : 0);
    }

    @Test
    void aWatchedForceRequestStillNeedsEveryPeerThatIsNotGone() throws IOException {
        Group group = Group.started(5);
        group.losePower(2, 3, 4);
        group.simulation.network().cut(0, 1);
        group.runFor(6_000);
        Consensus.forceQuorum(group.data(0), Group.NUMBER,
                new ForceRequest(List.of(2, 3, 4), false, 6_000L, Group.MAP));
        group.awaitProblem(0, "the nodes [1] do not answer");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForceRequestWithNoMapIsObeyedOnlyIfThePeersCanBeConfirmed(boolean certain) throws IOException {
        Group group = Group.started(3);
        group.hintIsCertain = certain;
        group.kill(1, 2);
        group.runFor(2_000);
        Consensus.forceQuorum(group.data(0), Group.NUMBER, new ForceRequest(List.of(1, 2), false, null, null));
        if (certain) group.await("the force request", () -> group.status(0).forcedQuorums() == 1);
        else
            group.awaitProblem(0, "give the force request with --map");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForceRequestIsDeclinedUnlessItsMapHasBeenSaved(boolean fits) {
        Group group = Group.started(3);
        group.learning = fits ? new CompletableFuture<>() : CompletableFuture.failedFuture(new IllegalStateException());
        group.kill(1, 2);
        group.runFor(2_000);
        group.requestForce(0);
        group.awaitProblem(0, "the cluster map that came with the force request");
        group.assertNoLeader();
    }

    @Test
    void aForceRequestIsDeclinedForGoodWhileThereIsALeader() {
        Group group = Group.started(3);
        int stopped = group.followers().getFirst();
        group.kill(stopped);
        group.hint.forEach(group::requestForce);
        group.start(stopped);
        group.runFor(1_000);
        group.kill(group.leader(), group.followers().getLast());
        group.assertNoLeader();
    }

    @Test
    void aForceRequestIsDeclinedIfAPeerHasMoreOfTheLog() {
        Group group = Group.started(5);
        group.kill(0);
        group.write(3);
        group.awaitAgreement();
        group.kill(2, 3, 4);
        group.lost = _ -> true;
        group.start(0);
        group.runFor(2_000);
        group.requestForce(0);
        group.assertNoLeader();
        group.requestForce(1);
        assertThat(group.leader()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 400, 1_000, 2_900, 3_200, 3_500, 6_000})
    void ofTwoSurvivorsThatBothHaveTheForceRequestOneTakesTheGroup(int apartMillis) {
        for (int first : List.of(0, 1)) {
            Group group = Group.started(5);
            group.kill(2, 3, 4);
            group.runFor(2_000);
            Set<Integer> led = new TreeSet<>();
            group.scheduler.checkAfterEachEvent(() -> led.addAll(group.leaders()));
            group.requestForce(first);
            group.runFor(apartMillis);
            group.requestForce(1 - first);
            group.runFor(20_000);
            assertThat(led).hasSize(1);
        }
    }

    /** The proposal itself needs the second agreement, which comes after three seconds. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_000})
    void aSurvivorThatHasAgreedToAProposalMakesNoneOfItsOwnThoughItIsThenCutOff(int afterMillis) {
        Group group = Group.started(5);
        group.kill(2, 3, 4);
        group.runFor(2_000);
        group.requestForce(1);
        group.runFor(afterMillis);
        group.simulation.network().cut(0, 1);
        group.requestForce(0, List.of(1, 2, 3, 4));
        group.runFor(20_000);
        assertThat(group.leaders()).isEqualTo(afterMillis < 3_000 ? List.of() : List.of(1));

        // A force request that the cut has voided leaves nothing behind that would stop the next.
        group.kill(0);
        group.requestForce(1);
        group.write(2);
        assertThat(group.leaders()).containsExactly(1);
        assertThat(group.status(1).forcedQuorums()).isOne();
    }

    /** The rival's force request comes while its first agreement binds it. */
    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 10_000})
    void aProposerThatIsCutOffAfterTheFirstAgreementLeadsOnceTheNetworkHeals(int cutMillis) {
        Group group = Group.started(5);
        group.kill(2, 3, 4);
        group.runFor(2_000);
        Set<Integer> led = new TreeSet<>();
        group.scheduler.checkAfterEachEvent(() -> led.addAll(group.leaders()));
        group.requestForce(1);
        group.runFor(1_000);
        group.simulation.network().cut(0, 1);
        group.requestForce(0, List.of(1, 2, 3, 4));
        group.runFor(cutMillis);
        group.simulation.network().heal();
        // Only a cut that outlasts the force request needs a new one.
        if (cutMillis > 5_000) group.requestForce(1);
        group.runFor(20_000);
        assertThat(group.leaders()).containsExactly(1);
        assertThat(led).containsExactly(1);
        group.write(2);
    }

    @Test
    void survivorsThatCannotReachEachOtherDoNotObeyUntilOneIsStopped() {
        Group group = Group.started(5);
        group.kill(2, 3, 4);
        group.simulation.network().cut(0, 1);
        group.runFor(2_000);
        group.requestForce(0);
        group.requestForce(1);
        group.assertNoLeader();
        group.awaitProblem(0, "the nodes [1] do not answer");

        group.kill(0);
        group.requestForce(1);
        assertThat(group.leader()).isOne();
    }

    @Test
    void aReplicaThatIsCutOffDoesNotOverruleAMajorityThatServes() {
        Group group = Group.started(3);
        group.simulation.network().cut(0, 1);
        group.simulation.network().cut(0, 2);
        group.runFor(2_000);
        group.requestForce(0);
        group.runFor(20_000);
        assertThat(group.status(0).forcedQuorums()).isZero();
    }

    @Test
    void nodesThatReturnOnceTheForceRequestIsObeyedFormNoMajorityOfTheirOwn() {
        Group group = Group.started(3);
        group.await(group.replica(group.leader()).transferLeadership(1));
        group.awaitAgreement();
        group.kill(1, 2);
        group.requestForce(0);
        group.await("the force request", () -> group.status(0).forcedQuorums() == 1);
        group.simulation.network().cut(0, 1);
        group.simulation.network().cut(0, 2);
        group.startAll();
        group.runFor(10_000);
        assertThat(group.leaders()).containsExactly(0);
    }

    @Test
    void aReplicaThatWasEmptiedDoesNotObey() {
        Group group = Group.started(3);
        int emptied = group.followers().getFirst();
        group.kill(emptied);
        group.machine(emptied).disk().erase();
        group.lost = letter -> letter.from() == emptied;
        group.start(emptied);
        group.await("an empty log", () -> group.raft(emptied) != null);
        group.hint.stream().filter(node -> node != emptied).forEach(group::losePower);
        group.runFor(2_000);
        group.requestForce(emptied);
        group.assertNoLeader();
        group.awaitProblem(emptied, "holds nothing");
    }

    /** A directory that was copied afresh from the first set-up looks like one that has never started. */
    @Test
    void aReplicaAsItWasFoundedObeysOnlyIfAMajorityOfTheFoundersIsLikeIt() {
        Group group = new Group(1, 3);
        group.start(0);
        group.runFor(1_000);
        group.requestForce(0);
        group.assertNoLeader();

        group.start(1);
        group.requestForce(0);
        assertThat(group.leader()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void ofTwoQuorumsThatWereForcedOnAFalseWordTheEarlierGivesWayWhenTheyMeet(int earlier) throws IOException {
        Group group = Group.started(5);
        group.kill(2, 3, 4);
        group.simulation.network().cut(0, 1);
        group.runFor(2_000);
        group.requestForce(earlier, List.of(1 - earlier, 2, 3, 4));
        group.runFor(2_000);
        group.requestForce(1 - earlier, List.of(earlier, 2, 3, 4));
        group.await("both", () -> group.leaders().size() == 2);
        group.simulation.network().heal();
        group.replica(0).addMember(1);
        group.runFor(10_000);
        assertThat(group.leaders()).containsExactly(1 - earlier);
        assertThat(group.directory(earlier).setAsideWithLoss()).isPresent();
        group.awaitProblem(earlier, "overruled entries that had been committed");
    }

    @Test
    void aDamagedReplicaThatIsOverruledIsSetAsideToo() throws IOException {
        Group group = Group.started(3);
        group.runFor(1_000);
        group.losePower(1, 2);
        group.hurt.add(1);
        Group.flipBit(Disk.list(group.directory(1).log()).getFirst(), 40);
        group.runFor(2_000);
        group.requestForce(0);
        group.write(1);
        group.start(1);
        group.await(group.replica(0).addMember(1));
        assertThat(Disk.list(group.data(1).resolve("set-aside"))).hasSize(1);
    }
}
