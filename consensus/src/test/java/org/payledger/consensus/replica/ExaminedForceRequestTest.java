package org.payledger.consensus.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.Examination;
import org.payledger.consensus.Examination.Ruling;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;

/** The peers of node 0 have agreed to its force request, or are gone, and its state machine has the last word. */
final class ExaminedForceRequestTest {
    private static final Ruling OBEY = new Examination.Obey(0, List.of("forced".getBytes(StandardCharsets.UTF_8)));

    private final Group group = Group.started(3);
    private final List<List<Long>> forceRequestsSeen = new ArrayList<>();

    @Test
    void aReplicaThatCannotApplyItsLogDeclinesAndSaysWhatToDo() {
        Group three = Group.started(3);
        three.write(1);
        three.awaitAgreement();
        three.await(three.replica(0).checkpoint());
        three.kill(2);
        three.hurt.add(0);
        three.node(0).diary().rottenLine = 6;
        three.write(5);
        three.runFor(20_000);
        three.kill(1);
        three.runFor(10_000);
        three.requestForce(0);
        three.awaitProblem(0, ForceRequest.DECLINED + "it cannot apply its own log");
    }

    @Test
    void aDeclineIsShownAndLeftForTheForceRequestsGiver() throws IOException {
        losePeers();
        requestForce(() -> new Examination.Decline("it lacks a move", true));
        group.assertNoLeader();
        assertThat(group.status(0).problem()).contains(ForceRequest.DECLINED + "it lacks a move");
        assertThat(answer()).contains(ForceRequest.DECLINED + "it lacks a move");
        assertThat(group.status(0).forcedQuorums()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 12, 14, 60})
    void aCopyThatWasFoundWantingHoldsNoPeerBackThoughBothAreAskedToForceAgainAndAgain(int secondsApart) {
        Group five = Group.started(5);
        five.awaitAgreement();
        five.kill(2, 3, 4);
        five.runFor(2_000);
        five.node(0).diary().examiner = _ -> () -> completedFuture(new Examination.Decline("it lacks a move", true));
        five.node(1).diary().examiner = _ -> () -> completedFuture(OBEY);
        for (int round = 0; round < 4; round++) {
            five.requestForce(0);
            five.requestForce(1);
            five.runFor(secondsApart * 1_000L);
        }
        assertThat(five.leaders()).containsExactly(1);
    }

    @Test
    void theGiverOfANeedlessForceRequestHearsOfTheLeader() throws IOException {
        group.requestForce(0);
        group.runFor(2_000);
        assertThat(answer()).contains(ForceRequest.DECLINED + "node " + group.leader() + " leads it");
    }

    @Test
    void aForceRequestThatWaitsIsDeclinedAfterTwoMinutesAndFinalizesNothing() throws IOException {
        group.unfinalized = true;
        losePeers();
        requestForce(() -> new Examination.Wait("another group has no leader"));
        group.runFor(110_000);
        assertThat(answer()).contains(ForceRequest.WAITS + "another group has no leader");
        group.awaitProblem(0, ForceRequest.DECLINED + "another group has no leader");
        assertThat(group.unfinalized).isTrue();
    }

    @Test
    void theIdOfAForceRequestThatAPowerLossVoidedIsPartOfTheNextForcedQuorumOnly() {
        losePeers();
        requestForce(() -> new Examination.Wait("another group has no leader"));
        group.awaitProblem(0, ForceRequest.WAITS);
        for (int forced = 1; forced <= 2; forced++) {
            group.losePower(0);
            group.start(0);
            group.runFor(2_000);
            requestForce(() -> OBEY);
            group.leader();
        }
        assertThat(forceRequestsSeen).map(List::size).containsExactly(1, 2, 1);
        assertThat(forceRequestsSeen.get(1)).startsWith(forceRequestsSeen.getFirst().getFirst())
                .doesNotHaveDuplicates();
    }

    @Test
    void noPowerLossPartsTheNewLineageFromItsFirstEntry() throws IOException {
        losePeers();
        requestForce(() -> OBEY);
        group.await("the new lineage", () -> Files.exists(group.data(0).resolve("group-7/lineage")));
        group.losePower(0);
        group.startAll();
        assertThat(group.leader()).isZero();
        assertThat(group.node(0).diary().lines()).hasSize(4).endsWith("forced");
    }

    @Test
    void aReplicaThatHasCopiedOnlyWhatCameBeforeAForcedQuorumDeclines() {
        for (int entry = 0; entry < 8; entry++)
            group.await(group.propose(group.leader(), 100_000));
        losePeers();
        long kept = group.status(0).appliedIndex();
        requestForce(() -> OBEY);
        group.leader();
        group.lost = letter -> letter.message() instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.index() > kept);
        group.machine(1).disk().erase();
        group.start(1);
        group.replica(0).addMember(1);
        group.await("its first entries", () -> lastIndexOf(1) > 1);
        group.losePower(0);
        group.runFor(2_000);
        assertThat(lastIndexOf(1)).isLessThanOrEqualTo(kept);

        group.requestForce(1);
        group.assertNoLeader();
        assertThat(group.status(1).problem())
                .contains(ForceRequest.DECLINED + "this copy lacks an earlier forced quorum");
    }

    @Test
    void aForceRequestIsDeclinedWhileANodeRunsAnOlderRelease() {
        group.bystanders.add(5);
        group.outdated.add(5);
        group.startWithoutReplica(5);
        losePeers();
        group.requestForce(0, List.of(1, 2));
        group.assertNoLeader();
        assertThat(group.status(0).problem()).contains(ForceRequest.DECLINED + "node 5 runs an older release");
    }

    @Test
    void anUnusedGroupBeginsAgainOnAnEmptyDisk() throws IOException {
        group.kill(0, 1, 2);
        requestForceOnAnEmptyDisk(List.of(1, 2));
        group.write(2);
        group.start(1);
        group.await(group.replica(0).addMember(1));
        group.awaitAgreement();
        assertThat(group.node(1).diary().lines()).hasSize(2);
    }

    @Test
    void anEmptyDiskYieldsToAPeerThatHoldsTheGroup() throws IOException {
        group.losePower(0, 1, 2);
        group.start(1);
        requestForceOnAnEmptyDisk(List.of(2));
        group.awaitProblem(0, ForceRequest.DECLINED + "node 1 has more of its log");
    }

    private void requestForceOnAnEmptyDisk(List<Integer> gone) throws IOException {
        group.machine(0).disk().erase();
        group.start(0);
        group.runFor(2_000);
        Consensus.forceQuorum(group.data(0), Group.NUMBER, new ForceRequest(gone, true, null, Group.MAP));
    }

    private long lastIndexOf(int node) {
        Raft raft = group.raft(node);
        return raft == null ? 0 : raft.log().last().index();
    }

    private void losePeers() {
        group.kill(1, 2);
        group.runFor(2_000);
    }

    private void requestForce(Supplier<Ruling> ruling) {
        group.node(0).diary().examiner = forceRequests -> {
            forceRequestsSeen.add(forceRequests);
            return () -> completedFuture(ruling.get());
        };
        group.requestForce(0);
    }

    private Optional<String> answer() throws IOException {
        return Consensus.answerToForceRequest(group.data(0), Group.NUMBER);
    }
}
