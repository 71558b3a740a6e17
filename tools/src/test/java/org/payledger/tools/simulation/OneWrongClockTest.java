package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Operation;
import org.payledger.testkit.KnownIssue;

/** Clocks are put right one at a time, while the nodes run. */
final class OneWrongClockTest extends LedgerTimeScript {
    /** Whether a machine can tell that it is being slewed. Most of these tests must pass even if it cannot. */
    private boolean showsSlews;

    @ParameterizedTest
    @CsvSource({"0, -8", "0, 8", "1, -8", "1, 8"})
    void besideADeadNodeAClockThatSeesItsSlewGivesWay(int right, int seconds) {
        showsSlews = true;
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        slew(cluster, 1 - right, seconds);
        assertTimeIsThatOf(cluster, right);
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, 4})
    void andFreesAHoldOnTime(int seconds) {
        showsSlews = true;
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        assertHoldEndsAt(cluster, placeHoldAndSlewInAnOutage(cluster, seconds));
    }

    @ParameterizedTest
    @CsvSource({"8, false", "-8, false", "8, true", "-8, true"})
    void aSlewThatIsSeenIsNotTakenOutTwice(int behindSeconds, boolean besideADeadNode) {
        showsSlews = true;
        aLeadersClockThatIsSlewedChangesNeitherAHoldsLifeNorLedgerTime(behindSeconds, besideADeadNode);
    }

    @ParameterizedTest
    @CsvSource({"8, false", "-8, false", "8, true"})
    void aLeadersClockThatIsSlewedChangesNeitherAHoldsLifeNorLedgerTime(int behindSeconds, boolean besideADeadNode) {
        Cluster cluster = started(Plan.calm());
        int leader = cluster.leadersOf(0).getFirst();
        // A step ahead would look like a pause, and cost it the lead.
        slew(cluster, leader, -behindSeconds);
        long expiry = placeHold(cluster);
        if (besideADeadNode) cluster.machine((leader + 2) % 3).kill();
        slew(cluster, leader, behindSeconds);
        assertThat(cluster.leadersOf(0)).containsExactly(leader);
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.machine((leader + 1) % 3).wallMicros() - time).isBetween(-200_000L, 200_000L);
        assertHoldEndsAt(cluster, expiry);
    }

    @Test
    void besideADeadNodeAFollowerThatIsSlewedBackLengthensNoHold() {
        Cluster cluster = started(Plan.calm());
        int follower = (cluster.leadersOf(0).getFirst() + 1) % 3;
        slew(cluster, follower, 7);
        long expiry = placeHold(cluster);
        cluster.machine((follower + 1) % 3).kill();
        slew(cluster, follower, -7);
        assertHoldEndsAt(cluster, expiry);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aClockThatIsSlewedDuringAnOutageShortensNoHold(int id) {
        Cluster cluster = started(Plan.calm());
        cluster.machine(id).shiftClock(Duration.ofSeconds(-4));
        long expiry = placeHold(cluster);
        List.of(0, 1, 2).forEach(each -> simulation.network().cut(each, (each + 1) % 3));
        slew(cluster, id, 4);
        simulation.network().heal();
        assertHoldEndsAt(cluster, expiry);
    }

    @Test
    void aClockThatHasBeenCorrectedMakesNoMajorityWithTheNextWrongOne() {
        Cluster cluster = started(Plan.calm());
        for (int id : List.of(0, 1)) {
            cluster.machine(id).kill();
            cluster.machine(id).shiftClock(Duration.ofHours(-1));
            started(cluster);
            assertAllKnowTheTime(cluster);
            cluster.machine(id).shiftClock(Duration.ofHours(1));
            assertAllKnowTheTime(cluster);
        }
    }

    @Test
    void besideADeadNodeAClockThatIsSlewedBackDuringAnOutageFreesAHoldLateByNoMoreThanThat() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        long expiry = placeHoldAndSlewInAnOutage(cluster, -4);
        runUntil(cluster, expiry - Duration.ofMillis(500).toNanos());
        assertThat(held(cluster)).as("held before its expiry").isPositive();
        runUntil(cluster, expiry + Duration.ofMillis(5200).toNanos());
        assertThat(held(cluster)).as("held 4 s later").isZero();
    }

    @Test
    @KnownIssue(symptom = "held at its expiry")
    void besideADeadNodeAndWithNoTimeDaemonItFreesTheHoldOnTime() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        runUntil(cluster, placeHoldAndSlewInAnOutage(cluster, -4) + Duration.ofMillis(1200).toNanos());
        assertThat(held(cluster)).as("held at its expiry").isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-4, 4})
    void besideADeadNodeTheClockThatATimeDaemonVouchesForTimesAHold(int seconds) {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        runTimeDaemon(cluster, 0);
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertHoldEndsAt(cluster, placeHoldAndSlewInAnOutage(cluster, seconds));
    }

    @ParameterizedTest
    @CsvSource({"0, -8", "0, 8", "1, -8", "1, 8"})
    void besideADeadNodeTheClockThatATimeDaemonVouchesForGivesTheTime(int right, int seconds) {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        runTimeDaemon(cluster, right);
        slew(cluster, 1 - right, seconds);
        assertTimeIsThatOf(cluster, right);
    }

    @Test
    @KnownIssue(symptom = "behind the right clock")
    void besideADeadNodeAndWithNoTimeDaemonTheRightClockGivesTheTime() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        slew(cluster, 1, -8);
        assertTimeIsThatOf(cluster, 0);
    }

    /** No node can tell this from the history above, in which the other clock is the right one. */
    @Test
    void besideADeadNodeAClockThatDriftsAheadTakesNoTimeAlong() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        slew(cluster, 0, 8);
        assertTimeIsThatOf(cluster, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void besideTwoDeadNodesOfFiveOneFastClockBarsNoCapture(int fast) {
        var cluster = new Cluster(simulation, Plan.calm(5, 5, 1), diary);
        cluster.machine(fast).shiftClock(Duration.ofHours(1));
        openAccounts(started(cluster));
        Operation capture = captureOf(cluster, "hold", 600);
        List.of(3, 4).forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(40));
        assertApplied(cluster, "capture", capture);
    }

    private static void runTimeDaemon(Cluster cluster, int id) {
        requireNonNull(cluster.up(id)).node().clock().hearDaemon(0L);
        cluster.scheduler.after(Duration.ofSeconds(1), () -> runTimeDaemon(cluster, id));
    }

    private static void assertTimeIsThatOf(Cluster cluster, int id) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.machine(id).wallMicros() - time).as("behind the right clock").isBetween(-200_000L, 200_000L);
    }

    @Test
    void besideADeadNodeAClockThatIsSlewedAheadDuringAnOutageFreesNoHoldEarly() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        assertHoldEndsAt(cluster, placeHoldAndSlewInAnOutage(cluster, 4));
    }

    private long placeHoldAndSlewInAnOutage(Cluster cluster, int seconds) {
        long expiry = placeHold(cluster);
        simulation.network().cut(0, 1);
        slew(cluster, 1, seconds);
        simulation.network().heal();
        return expiry;
    }

    /** By a twelfth, as chrony does. */
    private void slew(Cluster cluster, int id, int seconds) {
        for (int step = 0; step < 1000 * Math.abs(seconds); step++) {
            cluster.scheduler.runFor(Duration.ofMillis(12));
            Duration gain = Duration.ofMillis(Integer.signum(seconds));
            if (showsSlews) cluster.machine(id).slewClocks(gain);
            else
                cluster.machine(id).driftClocks(gain);
        }
    }

    private static void assertAllKnowTheTime(Cluster cluster) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (NodeProcess node : cluster.running()) {
            assertThat(node.node().cluster().gossip().clockMicros() - cluster.machine(2).wallMicros())
                    .isBetween(-100_000L, 100_000L);
        }
    }
}
