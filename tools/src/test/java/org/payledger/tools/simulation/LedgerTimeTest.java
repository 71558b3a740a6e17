package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.server.host.ShardHost;
import org.payledger.server.process.ClockCheck;
import org.payledger.server.process.TimeDaemon;
import org.payledger.simulator.Machine;
import org.payledger.testkit.KnownIssue;

/** What outages and wrong clocks do to the time of whole nodes' shards, and so to their holds. */
final class LedgerTimeTest extends LedgerTimeScript {
    private static final String UNCONFIRMED = "the date is unconfirmed";
    private static final Operation TOP_UP = new Operation.Transfer("funding:USD", "ann", 1, "USD", Metadata.NONE);

    @Test
    void aShortPartitionDoesNotLengthenAHold() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        for (int round = 0; round < 3; round++) {
            // The followers get an entry, and hear only after the partition that it was committed.
            int leader = cluster.leadersOf(0).getFirst();
            followersOf(cluster).forEach(id -> simulation.network().cutOneWay(id, leader));
            Objects.requireNonNull(cluster.up(leader)).enter(cluster.scheduler.random(), gateway -> gateway.tick(0));
            cluster.scheduler.runFor(Duration.ofMillis(50));
            List.of(0, 1, 2).forEach(id -> simulation.network().cut(id, (id + 1) % 3));
            cluster.scheduler.runFor(Duration.ofSeconds(20));
            simulation.network().heal();
            cluster.demand("a cluster that is well", cluster::isWell);
        }
        assertHoldEndsAt(cluster, expiry);
    }

    /** Either all replicas run on apart, or one does while the others' processes are down. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongOutageThatTwoMonotonicClocksSawDoesNotLengthenAHold(boolean twoStop) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster, 200);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        List.of(0, 1, 2).forEach(id -> simulation.network().cut(id, (id + 1) % 3));
        if (twoStop) List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(150));
        simulation.network().heal();
        assertHoldEndsAt(started(cluster), expiry);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneOfOverTenMinutes(boolean twoStop) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster, 750);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        List.of(0, 1, 2).forEach(id -> simulation.network().cut(id, (id + 1) % 3));
        if (twoStop) List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(700));
        simulation.network().heal();
        assertHoldEndsAt(started(cluster), expiry);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 150, 700})
    void partitionsAgeNoKey(int seconds) {
        Cluster cluster = started(Plan.calm().withShortKeys());
        openAccounts(cluster);
        var payment = new Operation.Transfer("ann", "shop", 1, "USD", Metadata.NONE);
        var first = assertApplied(cluster, "key", payment);
        long life = KeyExpiry.RETENTION.plus(KeyExpiry.WINDOW.multipliedBy(2)).toSeconds();
        for (long passed = 0; passed <= life; passed += seconds) {
            List.of(0, 1, 2).forEach(id -> simulation.network().cut(id, (id + 1) % 3));
            cluster.scheduler.runFor(Duration.ofSeconds(seconds));
            simulation.network().heal();
            call(cluster, Janitor::forgetKeys);
            cluster.scheduler.runFor(Duration.ofSeconds(1));
        }
        call(cluster, Janitor::forgetKeys);
        assertThat(assertApplied(cluster, "key", payment).id()).isEqualTo(first.id());
    }

    @Test
    void theFirstReadOfAnIdleShardAfterMidnightIsOfTheNewDay() {
        var cluster = new Cluster(simulation, Plan.calm(), diary);
        long now = cluster.machine(0).wallMicros();
        long midnight = PayoutTerms.startOfDay(now) + Duration.ofDays(1).toNanos() / 1000;
        shiftClocks(cluster, Duration.ofNanos(1000 * (midnight - now)).minusSeconds(30));
        openAccounts(started(cluster));
        assertApplied(cluster, "terms", new Operation.SetTerms("shop", new PayoutTerms(1, 0, 0), Metadata.NONE));
        assertApplied(cluster, "sale", new Operation.Payment("ann", "shop", 10, 0, "USD", Metadata.NONE));
        cluster.scheduler.runFor(Duration.ofNanos(1000 * (midnight - cluster.machine(0).wallMicros())).minusMillis(50));
        assertThat(call(cluster, gateway -> gateway.payable("shop")).orElseThrow().payable()).isZero();
        cluster.scheduler.runFor(Duration.ofMillis(70));
        assertThat(call(cluster, gateway -> gateway.payable("shop")).orElseThrow().payable()).isEqualTo(10);
    }

    /** One follower restarts while there is no leader, and the other is slow to stand. */
    @Test
    void aLeaderThatHasJustStartedCountsTheTimeThatAnotherReplicaSaw() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        for (int round = 0; round < 6; round++) {
            List<Integer> stopped = List.of(cluster.leadersOf(0).getFirst(), followersOf(cluster).get(round % 2));
            stopped.forEach(id -> cluster.machine(id).kill());
            cluster.scheduler.runFor(Duration.ofSeconds(4));
            stopped.forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            cluster.scheduler.runFor(Duration.ofSeconds(2));
        }
        assertHoldEndsAt(cluster, expiry);
    }

    @Test
    void anOutageWithAStepOfTheClocksEndsNoHoldEarly() {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        List.of(0, 1).forEach(id -> simulation.network().cut(id, 2));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        List.of(0, 1).forEach(id -> cluster.machine(id).shiftClock(Duration.ofSeconds(2)));
        List.of(0, 1).forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(cluster.leadersOf(0)).containsAnyOf(0, 1);
        simulation.network().heal();
        assertHoldWaitsFrom(cluster, expiry, 1);
    }

    /** Ledger time goes by the earlier of two clocks, so it shows nothing of the stop. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneClockThatIsBehindHidesNoFullStopFromACapture(int behind) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        Operation capture = captureOf(cluster, "hold", HOLD_SECONDS);
        cluster.machine(2).kill();
        cluster.machine(behind).shiftClock(Duration.ofHours(-1));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        restartTwoWhileTheThirdIsCutOff(cluster);
        cluster.scheduler.runFor(Duration.ofNanos(expiry - cluster.scheduler.nowNanos()).plusMillis(100));
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("capture", capture)))
                .hasMessage(IN_DOUBT);
    }

    @Test
    void oneClockThatIsAheadNeitherStopsACaptureNorExcusesALateOne() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(1));
        Operation timely = captureOf(cluster, "timely", 15);
        assertApplied(cluster, "capture", timely);
        assertApplied(cluster, "back", new Operation.Transfer("shop", "ann", 10, "USD", Metadata.NONE));
        Operation late = captureOf(cluster, "late", 15);

        List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        cluster.machine(1).shiftClock(Duration.ofHours(-1));
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("late capture", late)))
                .hasMessage(IN_DOUBT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStopIsNotTakenForProofOfAClockThatIsAheadByAsMuch(boolean forgets) {
        Cluster cluster = withTwoClocksApartBy(Duration.ofSeconds(5));
        if (forgets) forgetClockError(cluster, 1);
        Operation late = captureOf(cluster, "late", 20);
        long expiry = cluster.scheduler.nowNanos() + Duration.ofSeconds(20).toNanos();
        List.of(0, 1).forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(4));
        List.of(0, 1).forEach(cluster::start);
        cluster.demand("a leader", () -> !cluster.leadersOf(0).isEmpty());
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.running()).allMatch(node -> node.node().cluster().gossip().isTied() == forgets);
        cluster.start(2);
        cluster.scheduler.runFor(Duration.ofNanos(expiry - cluster.scheduler.nowNanos()).plusMillis(100));
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("late capture", late)))
                .hasMessage(IN_DOUBT);
    }

    @Test
    void withOneNodeDownAClockThatIsBehindDoesNotSlowLedgerTime() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(-1));
        cluster.scheduler.runFor(Duration.ofMinutes(3));
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.machine(0).wallMicros() - time).isBetween(-100_000L, 100_000L);
    }

    @Test
    void aHoldKeepsItsLifeWhenTheThirdClockProvesTheLaterOneRight() {
        Cluster cluster = withTwoClocksApartBy(Duration.ofHours(-1));
        restartTwoWhileTheThirdIsCutOff(cluster);
        restartTwoWhileTheThirdIsCutOff(cluster);
        simulation.network().heal();
        assertHoldKeepsItsLifeAsTheThirdReturns(cluster, 0);
    }

    /** Each node remembers its own time, so ledger time goes by the earlier, and the hold's expiry time is 8 s too early. */
    @Test
    void aHoldKeepsItsLifeThoughLedgerTimeLaggedWithAClockThatDrifted() {
        Cluster cluster = withTwoClocksApartBy(Duration.ZERO);
        for (int step = 0; step < 800; step++) {
            cluster.scheduler.runFor(Duration.ofMillis(500));
            cluster.machine(1).driftClocks(Duration.ofMillis(-10));
        }
        assertHoldKeepsItsLifeAsTheThirdReturns(cluster, 8);
    }

    private static void assertHoldKeepsItsLifeAsTheThirdReturns(Cluster cluster, int lagSeconds) {
        assertApplied(cluster, "more", new Operation.Transfer("funding:USD", "ann", 10, "USD", Metadata.NONE));
        cluster.scheduler.runFor(Duration.ofMinutes(7));
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(Math.round((cluster.machine(0).wallMicros() - time) / 1e6)).as("the lag").isEqualTo(lagSeconds);
        Operation timely = captureOf(cluster, "timely", 30);
        Operation late = captureOf(cluster, "late", 30);
        long expiry = cluster.scheduler.nowNanos() + Duration.ofSeconds(30).toNanos();
        cluster.start(2);
        cluster.scheduler.runFor(Duration.ofSeconds(27));
        assertApplied(cluster, "capture", timely);
        cluster.scheduler.runFor(Duration.ofNanos(expiry - cluster.scheduler.nowNanos()).plusMillis(100));
        Outcome<Recorded> outcome = call(cluster, gateway -> gateway.submit("late capture", late));
        assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    }

    /** The read waits through the outage, and so is there before the janitor's first entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstReadAfterAnOutageShowsAHoldAsExpired(boolean leaderDies) {
        Cluster cluster = started(Plan.calm());
        long expiry = placeHold(cluster);
        cluster.scheduler.runFor(Duration.ofNanos(expiry - cluster.scheduler.nowNanos()).minusMillis(500));
        int leader = cluster.leadersOf(0).getFirst();
        List.of(0, 1, 2).forEach(id -> simulation.network().cut(id, (id + 1) % 3));
        cluster.scheduler.runFor(Duration.ofSeconds(4));
        if (leaderDies) cluster.machine(leader).kill();
        cluster.scheduler.after(Duration.ofMillis(100), simulation.network()::heal);
        assertThat(held(cluster)).isZero();
    }

    /** The lease of the API keys rests on these two reads. A balance must wait, since it depends on the time. */
    @Test
    void anOpenHoldMakesNoReadOfARegisterWaitForSlowDisks() {
        Cluster cluster = started(Plan.calm());
        placeHold(cluster);
        cluster.ids().forEach(id -> cluster.machine(id).setDiskHangs(true));
        cluster.scheduler.runFor(Duration.ofMillis(1100));
        int forced = call(cluster, gateway -> gateway.register(0, "any").thenCompose(_ -> gateway.forcedQuorums(0)));
        assertThat(forced).isZero();
        assertThatThrownBy(() -> held(cluster)).hasMessageContaining("no leader that answers");
    }

    @Test
    void aNewLedgerThatRestartsAYearAheadKeepsItsTime() {
        Plan calm = Plan.calm();
        var cluster = new Cluster(simulation, new Plan(6, 3, 2, 0, 1, false, 1 << 20, 1 << 20, calm.rebuildAfter(),
                calm.idleAfter(), false, calm.people(), Set.of(), 0, 0, 32, false), diary);
        cluster.map().holdersOf(0).forEach(cluster::start);
        cluster.demand("a leader", () -> !cluster.leadersOf(0).isEmpty());
        call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.leadersOf(1)).isEmpty();
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        shiftClocks(cluster, Duration.ofDays(365));
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);

        assertThat(Instant.EPOCH.plus(call(cluster, gateway -> gateway.tick(1)), ChronoUnit.MICROS))
                .isBetween(Machine.START, Machine.START.plus(Duration.ofHours(1)));
    }

    /** Machines that are suspended see their clocks jump. */
    @Test
    void aHoldIsNotCapturedWhileTheClocksHaveJumpedPastItsExpiry() {
        Cluster cluster = started(Plan.calm());
        placeHold(cluster);
        Operation capture = captureOf(cluster, "hold", HOLD_SECONDS);
        shiftClocks(cluster, Duration.ofHours(1));
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("capture", capture)))
                .hasMessage(IN_DOUBT);

        shiftClocks(cluster, Duration.ofHours(-1));
        assertApplied(cluster, "capture", capture);
    }

    @Test
    void aHoldThatIsPlacedDuringAJumpCanBeCapturedOnceLedgerTimeHasFollowed() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        shiftClocks(cluster, Duration.ofHours(1));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        Operation capture = captureOf(cluster, "hold", 1800);
        cluster.scheduler.runFor(Duration.ofSeconds(610));
        assertThat(assertApplied(cluster, "capture", capture).time())
                .isGreaterThan(cluster.machine(0).wallMicros() - 1_000_000);
    }

    /** Either the hold is placed while a jump is in doubt, or the clocks are still behind at its capture. */
    @ParameterizedTest
    @CsvSource({"1, -1", "-1, 0"})
    void wrongClocksHideNoFullStopFromACapture(int hoursBeforeTheHold, int hoursDuringTheStop) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        shiftClocks(cluster, Duration.ofHours(hoursBeforeTheHold));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        Operation capture = captureOf(cluster, "hold", 15);
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        shiftClocks(cluster, Duration.ofHours(hoursDuringTheStop));
        cluster.scheduler.runFor(Duration.ofSeconds(16));
        cluster.ids().forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("capture", capture)))
                .hasMessage(IN_DOUBT);
    }

    /** Whichever node leads afterwards, it learns of the stop from the one machine that has not rebooted. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneMonotonicClockMeasuresAStopDuringWhichTheClocksGoBack(int running) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        assertApplied(cluster, "more", new Operation.Transfer("funding:USD", "ann", 10, "USD", Metadata.NONE));
        Operation late = captureOf(cluster, "late", 30);
        Operation timely = captureOf(cluster, "timely", 60);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.machine(running).kill();
        cluster.ids().stream().filter(id -> id != running).forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(Duration.ofSeconds(40));
        shiftClocks(cluster, Duration.ofSeconds(-40));
        started(cluster);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("late capture", late))).hasMessage(IN_DOUBT);
        assertApplied(cluster, "capture", timely);
    }

    @Test
    void afterEveryMachineHasRebootedACaptureWaitsForTheOperator() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        Operation capture = captureOf(cluster, "hold", HOLD_SECONDS);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        started(cluster);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("capture", capture)))
                .hasMessageContaining("cluster advance-time");
        call(cluster, Gateway::confirmClocks);
        assertApplied(cluster, "capture", capture);
    }

    @Test
    @KnownIssue(symptom = "cluster advance-time")
    void aCaptureNeedsNoOperatorAfterARebootWithNoTimeDaemon() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        Operation capture = captureOf(cluster, "hold", HOLD_SECONDS);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        assertApplied(started(cluster), "capture", capture);
    }

    /** The clocks come back right, or so far behind that the late hold looks young. The daemon knows the true time. */
    @ParameterizedTest
    @CsvSource({"0, 10, true", "-40, 10, false", "0, 2000, false", "500, 10, false", "700, 10, false"})
    void aTimeDaemonEndsThatWaitOnlyIfItBearsOutLedgerTime(int stepSeconds, long errorMillis, boolean ends) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        assertApplied(cluster, "more", new Operation.Transfer("funding:USD", "ann", 10, "USD", Metadata.NONE));
        Operation late = captureOf(cluster, "late", 30);
        Operation timely = captureOf(cluster, "timely", 3600);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(Duration.ofSeconds(40));
        shiftClocks(cluster, Duration.ofSeconds(stepSeconds));
        call(started(cluster), gateway -> gateway.tick(0));
        checkClocks(cluster, Duration.ofSeconds(-stepSeconds), errorMillis);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("late capture", late)))
                .hasMessageContaining(stepSeconds < 0 || stepSeconds > 600 ? "cluster advance-time" : "hold");
        if (ends) {
            assertApplied(cluster, "capture", timely);
        } else {
            assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("capture", timely)))
                    .hasMessageContaining("cluster advance-time");
        }
    }

    /** The twin of {@link #clocksThatAreDaysAheadAtAStartDoNotMoveLedgerTime}. */
    @Test
    void theFirstPaymentAfterAStopOfDaysHasTheRightDate() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(Duration.ofDays(6));
        assertThatThrownBy(() -> call(started(cluster), gateway -> gateway.submit("pay", TOP_UP)))
                .hasMessageContaining(UNCONFIRMED).hasMessageContaining("cluster advance-time");
        call(cluster, gateway -> gateway.advanceTime(cluster.machine(0).wallMicros()));
        assertPaysWithTheRightDate(cluster);
    }

    @Test
    void twoQuickRestartsOfAllNodesNeedNoOperator() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        Operation capture = captureOf(cluster, "hold", HOLD_SECONDS);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (int stop = 0; stop < 2; stop++) {
            cluster.ids().forEach(id -> cluster.machine(id).kill());
            cluster.ids().forEach(cluster::start);
            cluster.demand("a leader", () -> !cluster.leadersOf(0).isEmpty());
            assertApplied(cluster, "top-up " + stop,
                    new Operation.Transfer("funding:USD", "ann", 1, "USD", Metadata.NONE));
        }
        assertApplied(cluster, "capture", capture);
    }

    /** The runs between the stops are too short to be saved, and the clocks hide the last stop. */
    @Test
    void aStopAfterQuickRestartsIsMeasuredThoughTheClocksGoBack() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        assertApplied(cluster, "more", new Operation.Transfer("funding:USD", "ann", 10, "USD", Metadata.NONE));
        Operation late = captureOf(cluster, "late", 30);
        Operation timely = captureOf(cluster, "timely", 60);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (int stop = 0; stop < 2; stop++) {
            cluster.ids().forEach(id -> cluster.machine(id).kill());
            cluster.ids().forEach(cluster::start);
            cluster.demand("a leader", () -> !cluster.leadersOf(0).isEmpty());
            assertApplied(cluster, "top-up " + stop,
                    new Operation.Transfer("funding:USD", "ann", 1, "USD", Metadata.NONE));
        }
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofSeconds(40));
        shiftClocks(cluster, Duration.ofSeconds(-40));
        started(cluster);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("late capture", late))).hasMessage(IN_DOUBT);
        assertApplied(cluster, "capture", timely);
    }

    private static List<Integer> followersOf(Cluster cluster) {
        return cluster.ids().stream().filter(id -> !cluster.leadersOf(0).contains(id)).toList();
    }

    /** The nodes read just what they would after a stop of six days. */
    @Test
    void clocksThatAreDaysAheadAtAStartDoNotMoveLedgerTime() {
        Cluster cluster = started(Plan.calm());
        long before = call(cluster, gateway -> gateway.tick(0));
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        shiftClocks(cluster, Duration.ofDays(6));
        started(cluster);
        long leapt = call(cluster, gateway -> gateway.tick(0)) - before;
        assertThat(Duration.ofMillis(leapt / 1000).toDays()).as("days that ledger time has leapt").isZero();
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("pay", TOP_UP)))
                .hasMessageContaining(UNCONFIRMED);
    }

    /** Neither a second stop nor a monotonic clock that has measured the first lets the leap through. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesGoOnWithTheRightDateOnceSuchClocksAreCorrected(boolean reboots) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (int stop = 0; stop < 2; stop++) {
            cluster.ids().stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::kill);
            if (stop == 0) shiftClocks(cluster, Duration.ofMinutes(11));
            started(cluster).scheduler.runFor(Duration.ofMinutes(11));
            assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("pay", TOP_UP)))
                    .hasMessageContaining(UNCONFIRMED);
        }
        shiftClocks(cluster, Duration.ofMinutes(-11));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertPaysWithTheRightDate(cluster);
    }

    @ParameterizedTest
    @CsvSource({"true, 9", "false, 600"})
    void aStopThatIsShortOrMeasuredNeedsNoConfirmation(boolean reboots, int minutes) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.ids().stream().map(cluster::machine).forEach(reboots ? Machine::losePower : Machine::kill);
        cluster.scheduler.runFor(Duration.ofMinutes(minutes));
        assertPaysWithTheRightDate(started(cluster));
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 60})
    void aTimeDaemonConfirmsALeapOnlyIfItAgreesWithTheClocks(int days) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(Duration.ofDays(days));
        started(cluster);
        for (int errorHours : List.of(-1, 1)) {
            checkClocks(cluster, Duration.ofHours(errorHours), 10);
            assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("pay", TOP_UP)))
                    .hasMessageContaining(UNCONFIRMED);
        }
        checkClocks(cluster, Duration.ZERO, 10);
        assertPaysWithTheRightDate(cluster);
    }

    private static void assertPaysWithTheRightDate(Cluster cluster) {
        long time = assertApplied(cluster, "pay", TOP_UP).time();
        assertThat(cluster.machine(0).wallMicros() - time).isBetween(-1_000_000L, 1_000_000L);
    }

    private static void checkClocks(Cluster cluster, Duration daemonsLead, long errorMillis) {
        call(cluster, gateway -> new ClockCheck(gateway,
                () -> Optional.of(new TimeDaemon.Reading(cluster.machine(0).wallMicros() + daemonsLead.toNanos() / 1000,
                        errorMillis * 1000)),
                shard -> Objects.requireNonNull(cluster.up(cluster.leadersOf(shard).getFirst())).node().hosts().all()
                        .stream().filter(host -> host.number() == shard).mapToLong(ShardHost::lagMicros).sum())
                .round(List.of(0)));
    }
}
