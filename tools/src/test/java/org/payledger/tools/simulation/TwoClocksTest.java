package org.payledger.tools.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Operation;

/** Node 2 is dead, and node 1's clock is wrong. */
final class TwoClocksTest extends LedgerTimeScript {
    @ParameterizedTest
    @CsvSource({"-1,0", "-1,1", "1,0", "1,1"})
    void ledgerTimeIsRightAfterOutagesThatOneNodeRanThrough(int hours, int first) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(hours));
        restart(cluster, 70, List.of(first));
        assertLedgerTimeIsRight(cluster);
        restart(cluster, 70, List.of(1 - first));
        assertLedgerTimeIsRight(cluster);
    }

    @Test
    void afterAFullStopAClockThatIsBehindLedgerTimeIsTheWrongOne() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(-1));
        restartBothAroundAnOutage(cluster);
        assertLedgerTimeIsRight(cluster);
    }

    @ParameterizedTest
    @CsvSource({"-40,true", "-40,false", "3600,true", "3600,false"})
    void ifNothingShowsWhichClockIsRightRequestsWaitForItsCorrectionOrAThirdNode(int seconds, boolean corrects) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofSeconds(seconds));
        forgetClockError(cluster, 1);
        restartBothAroundAnOutage(cluster);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.tick(0))).isInstanceOf(Unavailable.class);
        assertThat(cluster.running()).allMatch(node -> node.node().cluster().gossip().isTied());

        if (corrects) cluster.machine(1).shiftClock(Duration.ofSeconds(-seconds));
        if (!corrects) cluster.start(2);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertLedgerTimeIsRight(cluster);
    }

    @Test
    void twoNodesThatHaveBothRestartedServeThoughTheirClocksDiffer() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofSeconds(-8));
        restartBothAroundAnOutage(cluster);
        assertThatCode(() -> call(cluster, gateway -> gateway.tick(0))).as("a request").doesNotThrowAnyException();
        assertLedgerTimeIsRight(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 8, 3600})
    void soTheyDoIfTheWrongClocksMachineHasLostPower(int seconds) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofSeconds(seconds));
        cluster.machine(1).losePower();
        cluster.scheduler.runFor(Duration.ofSeconds(55));
        restart(cluster, 1, List.of(0));
        restart(cluster, 0, List.of(1));
        assertLedgerTimeIsRight(cluster);
    }

    @Test
    void aKnownErrorDecidesNothingOnceAClockHasBeenSet() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofSeconds(-8));
        cluster.machine(0).kill();
        cluster.machine(0).shiftClock(Duration.ofSeconds(2));
        restartBothAroundAnOutage(cluster);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.tick(0))).isInstanceOf(Unavailable.class);
        assertThat(cluster.running()).allMatch(node -> node.node().cluster().gossip().isTied());
    }

    @Test
    void aClockThatIsOnlySecondsBehindIsNotGuessedToBeRight() {
        ifNothingShowsWhichClockIsRightRequestsWaitForItsCorrectionOrAThirdNode(-8, true);
    }

    @Test
    void aClockThatTheMemoriesOutvoteBarsNoCapture() {
        var cluster = new Cluster(simulation, Plan.calm(), diary);
        cluster.machine(1).shiftClock(Duration.ofHours(1));
        openAccounts(started(cluster));
        Operation capture = captureOf(cluster, "hold", 60);
        cluster.machine(2).kill();
        cluster.scheduler.runFor(Duration.ofSeconds(35));
        assertApplied(cluster, "capture", capture);
        // Signatures are judged by these.
        assertThat(cluster.running()).allMatch(node -> node.node().cluster().gossip().credibleClocks().length == 1);
    }

    @ParameterizedTest
    @CsvSource({"300, 259200", "3600, 5400"})
    void aFastClockDoesNotWinBecauseLedgerTimeIsAheadOfTheRightOne(int backSeconds, int aheadSeconds) {
        var cluster = new Cluster(simulation, Plan.calm(), diary);
        cluster.machine(1).shiftClock(Duration.ofSeconds(aheadSeconds));
        openAccounts(started(cluster));
        shiftClocks(cluster, Duration.ofSeconds(-backSeconds));
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.machine(2).kill();
        cluster.scheduler.runFor(Duration.ofSeconds(35));
        forgetClockError(cluster, 1);
        restartBothAroundAnOutage(cluster);
        assertThat(cluster.leadersOf(0)).isNotEmpty();
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.tick(0))).isInstanceOf(Unavailable.class);
        assertThat(cluster.running()).allMatch(node -> node.node().cluster().gossip().isTied());
    }

    @Test
    void aSlowClockAddsNothingToAHoldsAgeInAFullStop() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofDays(-8));
        Operation capture = captureOf(cluster, "hold", 3600);
        restart(cluster, 4, List.of(0, 1));
        cluster.start(2);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertApplied(cluster, "capture", capture);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 365})
    void aWrongClockDecidesNothingAboutAToken(int days) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofDays(days));
        done(cluster, node(cluster, 0).tokens().issue("token", days < 0 ? 1 : HOURS.toMicros(1), null)).join();
        var admitted = done(cluster, node(cluster, 1).tokens().admit("token", cluster.applicant(3, true)));
        assertThatThrownBy(admitted::join).isInstanceOf(Unavailable.class).hasMessageContaining("clock");

        long expires = done(cluster, node(cluster, 1).tokens().issue("new", HOURS.toMicros(1), null)).join();
        assertThat(expires - HOURS.toMicros(1) - cluster.machine(0).wallMicros()).isBetween(-1_000_000L, 1_000_000L);

        cluster.machine(1).shiftClock(Duration.ofDays(-days));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(done(cluster, node(cluster, 1).tokens().admit("new", cluster.applicant(3, true)))).isCompleted();
    }

    /** Healing and {@code status} go by it. */
    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void theClustersTimeIsTheRightClocksOnBothNodes(int hours) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(hours));
        for (NodeProcess node : cluster.running()) {
            assertThat(node.node().cluster().gossip().clockMicros() - cluster.machine(0).wallMicros())
                    .isBetween(-100_000L, 100_000L);
        }
    }

    private static NodeProcess node(Cluster cluster, int id) {
        return cluster.running().get(id);
    }

    private static <T> CompletableFuture<T> done(Cluster cluster, CompletableFuture<T> answer) {
        cluster.demand("the answer", answer::isDone);
        return answer;
    }

    /** One stop is brief, since two nodes that were both down for long would wait for the third anyway. */
    private static void restartBothAroundAnOutage(Cluster cluster) {
        cluster.machine(0).kill();
        cluster.scheduler.runFor(Duration.ofSeconds(55));
        restart(cluster, 1, List.of(1));
        cluster.start(0);
        cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    private static void restart(Cluster cluster, int afterSeconds, List<Integer> nodes) {
        nodes.forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(afterSeconds));
        nodes.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    private void assertLedgerTimeIsRight(Cluster cluster) {
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.machine(0).wallMicros() - time).isBetween(-100_000L, 100_000L);
    }
}
