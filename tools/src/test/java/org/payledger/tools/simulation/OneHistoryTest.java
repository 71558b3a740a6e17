package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Arbiter;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.server.shipping.Waiver;
import org.payledger.testkit.KnownIssue;

/** The archive decides which history of a shard may serve. Node 2 is the survivor, and no payment is sent unless a test says so. */
final class OneHistoryTest extends ArchivedShard {
    private static final String FENCED = "a forced quorum has fenced the shard for another copy";

    @Test
    void aForceRequestIsDeclinedWhileTheOldSideUploadsAndNeverStopsIt() throws IOException {
        cutTheSurvivorOff();

        CopyRequest.Answer answer = archive.ask(2, 0);
        assertThat(answer.stage()).isEqualTo(CopyRequest.Stage.FAILED);
        assertThat(answer.news().getLast()).contains("still gets uploads");
        requestForceBesideTheOthers(script.terms());
        assertLedThroughout(30);
        assertThat(script.problem(2, 0)).contains("still gets uploads");

        script.kill(0, 1);
        assertThat(archive.ask(2, 0).stage()).isEqualTo(CopyRequest.Stage.DONE);
        script.forceWithMap(2, 0);
    }

    @Test
    void anIdleOldLeaderStopsBeforeASurvivorThatDoesWithoutTheArchiveServes() {
        cutTheSurvivorOff();

        requestForceBesideTheOthers(ArchiveTerms.WITHOUT);

        assertThat(cluster.await(() -> cluster.leadersOf(0).size() > 1, Duration.ofSeconds(40))).isFalse();
        assertThat(cluster.leadersOf(0)).containsExactly(2);
        assertThat(problems()).contains(FENCED);
    }

    @Test
    void aFenceIsWithdrawnIfTheOldSideStirsAfterIt() throws IOException {
        cutTheSurvivorOff();
        archive.bucket.failing.putAll(Map.of(0, 1.0, 1, 1.0));
        archive.ask(2, 0);
        requestForceBesideTheOthers(script.terms());
        cluster.demand("the fence", () -> !archive.store.namesWith("/claims/").isEmpty());
        // The old leader's next upload is under way when the fence is made.
        var fence = new TreeMap<>(archive.store.objects);
        archive.store.namesWith("/claims/").forEach(archive.store.objects::remove);
        archive.bucket.failing.clear();
        script.runFor(2);
        archive.store.objects.putAll(fence);

        script.assertDeclined(2, 0, "still gets uploads");

        assertThat(ArchiveFences.in(stored).of(0)).isEmpty();
        assertLedThroughout(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningNodesElectNobodyWhileTheSurvivorIsOutOfReach(boolean archiveMoves) throws IOException {
        script.kill(2);
        script.add(0, 3, 2);
        script.awaitWell();
        script.kill(0, 1, 3);
        script.start(2);
        archive.ask(2, 0);
        script.forceWithMap(2, 0);
        if (archiveMoves) {
            var successor = new SimulatedStore(() -> 0);
            archive.bucket.apart.put(MOVED, _ -> successor);
            script.runFor(5);
            archive.setArchive(2, MOVED);
            archive.store.namesWith("/claims/").forEach(archive.store.objects::remove);
            script.runFor(10);
        }
        archive.deposit();

        cluster.isolate(2);
        script.start(0, 1, 3);

        assertThat(cluster.await(() -> cluster.leadersOf(0).size() > 1, Duration.ofSeconds(30))).isFalse();
        assertThat(problems()).contains(FENCED);
        cluster.simulation.network().heal();
        script.awaitWell();
        assertThat(script.balance("ann")).isEqualTo(2);
    }

    @Test
    void aSurvivorFencesOnceItReachesTheArchiveAndAgainIfTheFenceIsLost() throws IOException {
        forceWithoutTheArchive();

        archive.bucket.failing.clear();
        assertLedThroughout(10);
        List<Arbiter.History> fences = ArchiveFences.in(stored).of(0);
        archive.store.namesWith("/claims/").forEach(archive.store.objects::remove);
        assertLedThroughout(10);

        assertThat(ArchiveFences.in(stored).of(0)).hasSize(1).isEqualTo(fences);
    }

    @Test
    void aForceRequestThatDoesWithoutTheArchiveWritesNothingToABareMountPoint() {
        var bare = new SimulatedStore(() -> 0);
        script.kill(0, 1, 2);
        archive.bucket.apart.put(Bucket.SETTINGS.location(), _ -> bare);
        script.start(2);
        script.terms = ArchiveTerms.WITHOUT;

        script.forceWithMap(2, 0);
        script.runFor(10);

        assertThat(bare.objects).isEmpty();
    }

    @Test
    void aSurvivorIsNotStoppedByTheFenceOfItsOwnDeclinedForceRequest() throws IOException {
        script.kill(0, 1);
        archive.ask(2, 0);
        script.requestForceWithMap(2, 0);
        cluster.demand("the fence", () -> !archive.store.namesWith("/claims/").isEmpty());
        cluster.demand("a reading of it", () -> problems().contains(FENCED));
        archive.bucket.failing.put(2, 1.0);
        script.assertDeclined(2, 0, "cannot be used");

        forceWithoutTheArchive();
        assertLedThroughout(10);
        archive.bucket.failing.clear();

        assertLedThroughout(20);
        assertThat(ArchiveFences.in(stored).of(0)).hasSize(1);
    }

    @Test
    void noDateDecidesBetweenASurvivorWithNoFenceAndARivalWithOne() throws IOException {
        script.kill(1, 2);
        script.forceWithMap(0, 0);
        archive.depositAndShip();
        script.kill(0);
        cluster.invariants.forgetStates(0, 1);
        script.start(2);
        forceWithoutTheArchive();
        archive.deposit();
        archive.deposit();

        archive.bucket.failing.clear();
        script.runFor(10);
        assertThat(cluster.leadersOf(0)).isEmpty();
        assertThat(problems()).contains(FENCED);

        script.prefer(ArchiveTerms.Preference.REPLICA);
        script.forceWithMap(2, 0);
        assertThat(archive.balanceAfterADeposit()).isEqualTo(4);
    }

    @Test
    void forceRequestsThatOnlyWaitedLeaveNoFenceAgainstReturningNodes() throws IOException {
        try (var three = new ArchiveScript(Plan.calm(3, 3, 3))) {
            three.depositAndShip();
            three.script.runFor(2);
            three.script.kill(0, 1);
            three.ask(2, 0);
            three.ask(2, 1);
            three.script.requestForceWithMap(2, 0, 1);
            three.script.runFor(20);
            assertThat(three.store.namesWith("/claims/")).hasSize(2);

            three.script.start(0, 1);

            three.script.awaitWell();
        }
    }

    @Test
    void aFenceWhoseForceRequestWasVoidedIsMadeGoodByAnother() throws IOException {
        script.kill(0, 1);
        archive.ask(2, 0);
        script.requestForceWithMap(2, 0);
        cluster.demand("the fence", () -> !archive.store.namesWith("/claims/").isEmpty());
        losePower();
        assertThat(problems()).contains(FENCED);

        cluster.ids().forEach(id -> cluster.requestForce(id, 0, List.of(), script.recorded));

        script.awaitWell();
        assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
    }

    @Test
    void aShardRecoversFromALossOfPowerBesideAnEarlierSurvivorThatWasForcedMoreOften() {
        script.kill(1, 2);
        script.forceWithMap(0, 0);
        cluster.machine(0).losePower();
        script.start(0);
        script.forceWithMap(0, 0);
        script.runFor(10);
        script.kill(0);
        cluster.invariants.forgetStates(0, 1);
        cluster.machine(2).shiftClock(Duration.ofMinutes(-5));
        script.start(2);
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(2, 0);
        script.start(1);
        archive.deposit();
        script.runFor(30);
        cluster.invariants.forgetStates(0, 1);

        losePower();

        assertThat(cluster.leadersOf(0)).hasSize(1).doesNotContain(0);
        assertThat(script.balance("ann")).isEqualTo(2);
    }

    /** Its disk may be from before others joined it, and they may have served while the archive was down. */
    @Test
    @KnownIssue(symptom = "the leaders.*not to be empty")
    void aLoneSurvivorServesAgainAfterAReboot() throws IOException {
        script.kill(0, 1);
        archive.ask(2, 0);
        script.forceWithMap(2, 0);
        archive.depositAndShip();

        cluster.machine(2).losePower();
        script.start(2);
        script.runFor(30);

        assertThat(cluster.leadersOf(0)).as("the leaders").isNotEmpty();
    }

    /** To the survivor, this looks just like the reboot above. */
    @Test
    void aSurvivorsDiskFromBeforeOthersJoinedDoesNotServeOnItsFence() throws IOException {
        script.kill(0, 1);
        archive.ask(2, 0);
        script.forceWithMap(2, 0);
        archive.depositAndShip();
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        var alone = cluster.machine(2).disk().snapshot();
        script.start(0, 1);
        script.awaitWell();
        archive.deposit();

        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.machine(2).disk().restore(alone);
        cluster.invariants.excuseLoss(2);
        archive.bucket.failing.clear();
        script.start(2);

        assertNeverLed();
    }

    @Test
    void anOutageOfTheArchiveStopsNoShardWhoseNodesRestartInTurn() {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        for (int turn = 0; turn < 3; turn++) {
            int leader = cluster.leadersOf(0).getFirst();
            cluster.machine(leader).losePower();
            archive.deposit();
            script.start(leader);
            script.awaitWell();
        }

        assertThat(script.balance("ann")).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAFullStopAShardWaitsForTheArchiveUntilTheOperatorSkipsIt(boolean isBare) throws IOException {
        if (isBare) cluster.ids().forEach(archive.bucket.elsewhere::add);
        else
            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        for (int stop = 0; stop < 2; stop++) {
            losePower();
            assertThat(cluster.leadersOf(0)).isEmpty();
            NodeProcess waiting = cluster.running().stream()
                    .filter(node -> script.problem(node.id, 0).contains("skip-archive")).findFirst().orElseThrow();
            new Waiver(NodeProcess.directoryOn(waiting.machine.disk()))
                    .give(waiting.process.loops().first().wallMicros());
            assertThat(script.balance("ann")).isOne();
        }
    }

    @Test
    void skippingTheArchiveCountsOnANodeThatStartsWithinItsMinute() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        losePower();
        NodeProcess giver = cluster.running().stream()
                .filter(node -> script.problem(node.id, 0).contains("skip-archive")).findFirst().orElseThrow();
        List<Integer> others = cluster.ids().stream().filter(id -> id != giver.id).toList();
        var waiver = new Waiver(NodeProcess.directoryOn(giver.machine.disk()));
        waiver.give(giver.machine.wallMicros());
        cluster.demand("the waiver to be taken", () -> !waiver.isWaiting());
        others.forEach(id -> cluster.machine(id).losePower());
        script.runFor(5);
        others.forEach(cluster::start);
        script.runFor(5);

        // After this, only the nodes that started late can know of the waiver, and nobody is sure of its vote.
        giver.machine.losePower();
        others.forEach(id -> script.node(id).process.pause());
        script.runFor(15);
        others.forEach(id -> script.node(id).process.resume());
        cluster.start(giver.id);

        assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).as("a leader")
                .isTrue();
    }

    private void cutTheSurvivorOff() {
        cluster.isolate(2);
        script.runFor(8);
    }

    private void requestForceBesideTheOthers(ArchiveTerms terms) {
        cluster.requestForce(2, 0, List.of(0, 1), script.recorded, terms);
    }

    private void forceWithoutTheArchive() {
        script.kill(0, 1);
        archive.bucket.failing.put(2, 1.0);
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(2, 0);
    }

    private void assertLedThroughout(int seconds) {
        List<Integer> leaders = cluster.leadersOf(0);
        assertThat(leaders).hasSize(1);
        assertThat(cluster.await(() -> !cluster.leadersOf(0).equals(leaders), Duration.ofSeconds(seconds)))
                .as("a change of leaders: %s", cluster).isFalse();
    }
}
