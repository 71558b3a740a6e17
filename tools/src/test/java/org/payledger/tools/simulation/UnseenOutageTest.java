package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;

/** What becomes of a hold after an outage that only a cut-off replica saw. */
final class UnseenOutageTest extends LedgerTimeScript {
    /** It outlasts the ten minutes for which nodes doubt a jump. */
    private static final int LONG_HOLD_SECONDS = 700;

    @Test
    void anOutageThatOnlyACutOffReplicaSawMakesAHoldWait() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    @Test
    void outagesThatOnlyACutOffReplicaSawAddUp() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        for (int round = 0; round < 3; round++)
            restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 3);
    }

    @Test
    void anUnseenOutageMakesAHoldWaitThoughLedgerTimeOnceRanSlow() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        shiftClocksAndWait(cluster, -3);
        shiftClocksAndWait(cluster, 3);
        long expiry = placeHold(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    @Test
    void anUnseenOutageMakesAHoldWaitWhileTheThirdReplicaStaysAway() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    @Test
    void anUnseenOutageMakesAHoldWaitIfTheThirdReplicaWasBehindBeforeIt() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        List.of(0, 1).forEach(id -> simulation.network().cut(id, 2));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    @Test
    void afterAnUnseenOutageNoDebitIsRefusedForAHoldThatMayHaveExpired() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        cluster.scheduler.runFor(Duration.ofNanos(expiry - cluster.scheduler.nowNanos()).plusMillis(500));
        var debit = new Operation.Transfer("ann", "shop", 10, "USD", Metadata.NONE);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("debit", debit)))
                .hasMessageContaining("the time is in doubt");
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertApplied(cluster, "debit", debit);
    }

    /** The clocks have gone back 2 s, so they reach the hold's expiry time that much later. */
    @Test
    void clocksThatGoBackAfterAnUnseenOutageDoNotHideIt() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        shiftClocks(cluster, Duration.ofSeconds(-2));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    /** The stop makes no leap until the clocks are put right. */
    @ParameterizedTest
    @CsvSource({"20, false", "20, true", "3600, false", "3600, true"})
    void clocksThatAreBehindHideNoOutage(int secondsBehind, boolean rightBeforeItsReturn) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster, LONG_HOLD_SECONDS);
        shiftClocksAndWait(cluster, -secondsBehind);
        restartTwoWhileTheThirdIsCutOff(cluster);
        if (rightBeforeItsReturn) shiftClocksAndWait(cluster, secondsBehind);
        simulation.network().heal();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        if (!rightBeforeItsReturn) shiftClocksAndWait(cluster, secondsBehind);
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatGoBackWhileAReplicaIsCutOffHideNoOutage(boolean beforeTheOutage) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster, LONG_HOLD_SECONDS);
        List.of(0, 1).forEach(id -> simulation.network().cut(id, 2));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        if (beforeTheOutage) shiftClocksAndWait(cluster, -3600);
        restartTwoWhileTheThirdIsCutOff(cluster);
        if (!beforeTheOutage) shiftClocksAndWait(cluster, -3600);
        simulation.network().heal();
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        shiftClocksAndWait(cluster, 3600);
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    /** The hold lives through the leap that the stop makes in the end, but not through the stop. */
    @Test
    void aHiddenOutageShortensNoHoldFromAfterIt() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        shiftClocksAndWait(cluster, -20);
        restartTwoWhileTheThirdIsCutOff(cluster);
        long expiry = placeHold(cluster, LONG_HOLD_SECONDS);
        // After a step of over 5 s, the two would wait for the third.
        for (int step = 0; step < 5; step++)
            shiftClocksAndWait(cluster, 4);
        cluster.scheduler.runFor(Duration.ofSeconds(610));
        simulation.network().heal();
        assertHoldEndsAt(cluster, expiry);
    }

    /** Its date does not show that the outage came before the last entry. The others return with clocks that have jumped. */
    @Test
    void aFreshnessMarkerWhoseClockIsAheadAddsNoOutageToALaterElection() {
        var cluster = new Cluster(simulation, Plan.calm(), diary);
        cluster.machine(2).shiftClock(Duration.ofHours(1));
        openAccounts(started(cluster));
        restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        long expiry = placeHold(cluster);
        List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        List.of(0, 1).forEach(id -> cluster.machine(id).shiftClock(Duration.ofSeconds(30)));
        List.of(0, 1).forEach(cluster::start);
        assertHoldEndsAt(cluster, expiry);
    }

    private static void shiftClocksAndWait(Cluster cluster, int seconds) {
        shiftClocks(cluster, Duration.ofSeconds(seconds));
        cluster.scheduler.runFor(Duration.ofSeconds(4));
    }
}
