package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.ledger.gateway.HiddenStopsTest.assertWaitsUntilVoided;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.simulation.World;

/** Every clock of the cluster goes wrong at once. */
final class ClockJumpsTest extends LedgerScript {
    private static final long YEAR = 365 * DAY;

    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);
    private final String key = keyOn(1);
    private final Operation operation = payment(ann, shop, 100, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyLastsItsRetentionInRealTime(boolean restart) {
        Recorded first = value(submit(key, operation));
        sweepAfter(10 * DAY);
        setDates(YEAR);
        if (restart) IntStream.range(0, 4).forEach(world::restart);
        sweepAfter(0);
        assertThat(submit(key, operation)).isEqualTo(new Outcome.Applied<>(first, true));
        setDates(0);
        sweepAfter(21 * DAY);
        assertThat(submit(key, operation)).isEqualTo(new Outcome.Applied<>(first, true));
        sweepAfter(2 * DAY);
        assertThat(submit(key, operation).replayed()).isFalse();
    }

    @Test
    void manyJumpsOfTheClocksExpireNoKey() {
        Recorded first = value(submit(key, operation));
        for (int jump = 1; jump < 50; jump++) {
            setDates(jump * 3L * DAY);
            world.age(0);
            assertThat(value(submit(key, operation))).isEqualTo(first);
        }
    }

    @Test
    void keysStillExpireAmongManyGaps() {
        value(submit(key, operation));
        for (int step = 1; step < 140; step++) {
            setDates(step * DAY);
            world.age(DAY / 4);
        }
        assertThat(submit(key, operation).replayed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestThatIsUnderWayIsFinishedWithItsEarlyFacts(boolean restart) {
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40)));
        reserveOnly();
        setDates(YEAR);
        if (restart) IntStream.range(0, 4).forEach(world::restart);
        sweepAfter(0);
        assertThat(value(submit(key, operation))).isEqualTo(value(submit(key, operation)));
        assertThat(balance(ann)).isEqualTo(940);
        assertThat(openCases()).isEmpty();
    }

    @Test
    void aFactThatMissesItsKeysRenewalIsAppliedBeforeItIsAcknowledged() {
        reserveOnly();
        setDates(2 * DAY);
        sweepAfter(0);
        var port = new HoldingPort(world.newPort());
        var held = port.hold(0, Command.DeliverByKey.class::isInstance);
        var slow = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
        var delivery = slow.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40));
        Runnable release = world.await(held);
        value(submit(key, operation));
        release.run();
        assertThat(world.await(delivery)).isEqualTo(Delivery.APPLIED);
        assertThat(balance(ann)).isEqualTo(940);
        sweepAfter(2 * DAY);
        assertThat(balance(ann)).isEqualTo(940);
        assertThat(openCases()).isEmpty();
    }

    /** Otherwise the reservation, which has aged meanwhile, could be forgotten just after the payment. */
    @Test
    void downtimeStillEndsTheWindow() {
        reserveOnly();
        world.pass(31 * DAY);
        world.restart(0);
        assertThat(reason(submit(key, operation))).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        world.await(gateway.moveSlots(0, SlotMap.SLOTS, 0));
        assertThat(reason(submit(key, operation))).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
    }

    @Test
    void holdsStillExpireOnceTheClocksAreBack() {
        setDates(YEAR);
        sweepAfter(0);
        setDates(0);
        hold(600);
        sweepAfter(590_000_000);
        assertThat(account(ann).held().signum()).isOne();
        sweepAfter(20_000_000);
        assertThat(account(ann).held().signum()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldThatAJumpHasCarriedPastItsTimeMustBePlacedAgain(boolean restart) {
        Operation capture = new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE);
        setDates(YEAR);
        if (restart) IntStream.range(0, 4).forEach(world::restart);
        sweepAfter(0);
        assertThat(held()).isEqualTo(100);
        assertThatThrownBy(() -> submit(key, capture)).isInstanceOf(Unavailable.class);
        setDates(0);
        sweepAfter(500_000_000);
        assertThat(held()).isEqualTo(100);
        assertWaitsUntilVoided(world, gateway, capture);
        applied(new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE));
        sweepAfter(200_000_000);
        assertThat(held()).isZero();
        assertThat(balance(shop)).isEqualTo(100);
    }

    @Test
    void anotherShardsJumpEndsNoHold() {
        Recorded hold = hold(600);
        world.setDate(3, 6 * DAY);
        sweepAfter(0);
        assertWaitsUntilVoided(world, gateway, new Operation.Capture(hold.id(), 100, 0, Metadata.NONE));
    }

    /** This is also what a suspended machine sees, whose date is right. */
    @Test
    void whileTheDateStaysAheadEachHoldHasItsOwnTimeAndCanBeVoided() {
        Recorded first = hold(600);
        Recorded voided = hold(600);
        setDates(DAY);
        sweepAfter(300_000_000);
        hold(600);
        setDates(YEAR);
        sweepAfter(280_000_000);
        applied(new Operation.Release(voided.id()));
        assertThat(held()).isEqualTo(200);
        world.pass(10_000_000);
        assertThat(reason(submit(new Operation.Capture(first.id(), 100, 0, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.HOLD_ENDED);
        sweepAfter(290_000_000);
        assertThat(held()).isEqualTo(100);
        sweepAfter(10_000_000);
        assertThat(held()).isZero();
    }

    @Test
    void aRestartWithClocksTwoHoursAheadEndsNoHold() {
        Operation capture = new Operation.Capture(hold(3600).id(), 100, 0, Metadata.NONE);
        restartWithDates(DAY / 12);
        assertThat(applied(operation).time()).isGreaterThan(world.date(0) - 1_000_000);
        assertThat(held()).isEqualTo(100);
        restartWithDates(0);
        assertWaitsUntilVoided(world, gateway, capture);
    }

    @Test
    void afterDowntimeAHoldHasTheRestOfItsTimeButCannotBeCapturedLate() {
        Operation capture = new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE);
        world.pass(DAY);
        restartWithDates(0);
        assertThatThrownBy(() -> submit(key, capture)).isInstanceOf(Unavailable.class);
        sweepAfter(600_000_000);
        assertThat(held()).isZero();
        assertThat(reason(submit(key, capture))).isEqualTo(Refusal.Reason.HOLD_ENDED);
    }

    /** The hold is on the home or on another part, and so is the debit. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1", "1, 3"})
    void afterDowntimeNoDebitIsRefusedThatTheExpiredHoldWouldPay(int holdShard, int debitShard) {
        value(submit(on(holdShard, "hold"),
                new Operation.Hold(ann, merchant(holdShard), 100, USD, 600, Metadata.NONE)));
        hold(30 * 86_400);
        stopFor(DAY);
        String payee = create(on(debitShard, "payee"), AccountKind.CUSTOMER, USD, 0, 0);
        Operation debit = transfer(ann, payee, 900);
        assertThatThrownBy(() -> submit(keyOn(debitShard), debit)).hasMessageContaining("the time is in doubt");
        assertThat(reason(submit(transfer(ann, payee, 901)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        sweepAfter(600_000_000);
        applied(debit);
    }

    @Test
    void aStopPutsOffOnlyTheHoldsFromBeforeItWhateverAnOlderNodeSaysItSaw() {
        long since = hold(600).time();
        stopFor(50_000_000);
        hold(700);
        world.send(0, new Command.ReportElapsedTime(since, 0, world.date(0) - since - 20_000_000));
        world.restart(0);
        world.await(gateway.tick(0));
        assertHeldAfter(since, new long[][]{{648, 200}, {652, 100}, {755, 100}, {758, 0}});
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY})
    void aHoldFromBetweenTwoStopsIsPutOffByTheSecond(long offset) {
        restartWithDates(offset);
        long since = world.date(0) - offset;
        hold(600);
        world.pass(20_000_000);
        restartWithDates(offset);
        long placed = world.date(0) - offset;
        Operation capture = new Operation.Capture(hold(700).id(), 100, 0, Metadata.NONE);
        world.pass(20_000_000);
        restartWithDates(offset);
        restartWithDates(0);
        assertHeldAfter(since, new long[][]{{638, 200}, {642, 100}});
        assertHeldAfter(placed, new long[][]{{701, 100}});
        assertThatThrownBy(() -> submit(capture)).isInstanceOf(Unavailable.class);
        assertHeldAfter(placed, new long[][]{{718, 100}, {722, 0}});
    }

    /** The stop shows only when the clocks are put right, and the later hold has not lived through it. */
    @ParameterizedTest
    @ValueSource(longs = {-30_000_000, -10_000_000})
    void aStopThatTheClocksLeftOutShortensNoLaterHold(long offset) {
        long since = hold(600).time();
        world.pass(20_000_000);
        restartWithDates(offset);
        long placed = world.date(0) - offset;
        hold(700);
        restartWithDates(0);
        world.send(0, new Command.ReportElapsedTime(since, 0, world.date(0) - since));
        assertHeldAfter(since, new long[][]{{618, 200}, {622, 100}});
        assertHeldAfter(placed, new long[][]{{698, 100}, {702, 0}});
    }

    /** Ledger time has left out 9 s of the hold's life, and none of the jump has really passed. */
    @Test
    void whatRanSlowIsNotTakenForPartOfALeap() {
        setDates(-30_000_000);
        sweepAfter(640_000_000);
        hold(1000);
        long placed = world.date(0) + 30_000_000;
        sweepAfter(600_000_000);
        restartWithDates(20_000_000);
        assertHeldAfter(placed + 20_000_000, new long[][]{{998, 100}, {1002, 0}});
    }

    @Test
    void onceIgnoredClocksAreBackAHoldRefusesDebitsAgain() {
        sweepAfter(0);
        hold(600);
        restartWithDates(YEAR);
        Operation all = payment(ann, shop, 1000, 0);
        assertThatThrownBy(() -> submit(key, all)).hasMessageContaining("the time is in doubt");
        restartWithDates(0);
        assertThat(reason(submit(key, all))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aClockThatIsSlightlyBehindDatesNoCaptureAfterItsHoldsExpiry() {
        Operation capture = new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE);
        stopFor(60_000_000);
        sweepAfter(528_200_000);
        world.setDate(0, -800_000);
        assertThatThrownBy(() -> submit(key, capture)).isInstanceOf(Unavailable.class);
    }

    @Test
    void aDateOverAWeekAheadIsIgnoredUntilAnOperatorMovesTheTime() {
        sweepAfter(0);
        long stopped = applied(operation).time();
        restartWithDates(8 * DAY);
        assertThat(world.lagMicros(0)).isGreaterThan(7 * DAY);
        assertThat(applied(new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE)).time())
                .isBetween(stopped, stopped + 60_000_000);
        hold(600);
        world.await(gateway.advanceTime(world.date(0)));
        sweepAfter(0);
        assertThat(world.lagMicros(0)).isZero();
        assertThat(applied(operation).time()).isGreaterThan(stopped + 8 * DAY);
        assertThat(held()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whileTheTimeLagsNoHoldIsCapturedLate(boolean placedMeanwhile) {
        sweepAfter(0);
        if (placedMeanwhile) stopFor(8 * DAY);
        Operation late = new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE);
        Operation timely = new Operation.Capture(hold(30 * 86_400).id(), 100, 0, Metadata.NONE);
        stopFor(placedMeanwhile ? DAY : 8 * DAY);

        assertThatThrownBy(() -> submit(key, late)).isInstanceOf(Unavailable.class);
        applied(timely);
        sweepAfter(600_000_000);
        assertThat(reason(submit(key, late))).isEqualTo(Refusal.Reason.HOLD_ENDED);
    }

    @Test
    void aHoldThatIsPlacedWhileTheTimeLagsCanBeCapturedOnceItHasCaughtUp() {
        sweepAfter(0);
        stopFor(8 * DAY);
        Operation timely = new Operation.Capture(hold(3600).id(), 100, 0, Metadata.NONE);
        Operation late = new Operation.Capture(hold(3600).id(), 100, 0, Metadata.NONE);
        setDates(0);
        applied(timely);
        stopFor(DAY / 12);
        assertThatThrownBy(() -> submit(key, late)).isInstanceOf(Unavailable.class);
    }

    @Test
    void makingUpUnderASecondOfLagDatesNoCaptureAfterItsHoldsExpiry() {
        sweepAfter(0);
        restartWithDates(YEAR);
        Operation capture = new Operation.Capture(hold(600).id(), 100, 0, Metadata.NONE);
        long lag = world.date(0) - YEAR - world.shard(0).clock();
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, 800_000 - lag));
        world.pass(599_500_000);
        assertWaitsUntilVoided(world, gateway, capture);
    }

    @Test
    void aLagThatWasAWrongDateExcusesNoLaterStop() {
        sweepAfter(0);
        restartWithDates(YEAR);
        Operation late = new Operation.Capture(hold(3600).id(), 100, 0, Metadata.NONE);
        restartWithDates(0);
        stopFor(DAY / 12);
        assertThatThrownBy(() -> submit(key, late)).isInstanceOf(Unavailable.class);
    }

    /** Ledger time then runs slow, and reaches a hold's expiry 100 s late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterTheClocksGoBackAHoldCanBeCapturedForItsLifeAndNoLonger(boolean placedAfterwards) {
        if (placedAfterwards) {
            setDates(-DAY);
            sweepAfter(DAY / 24);
        }
        Operation timely = new Operation.Capture(hold(6400).id(), 100, 0, Metadata.NONE);
        Operation late = new Operation.Capture(hold(6400).id(), 100, 0, Metadata.NONE);
        setDates(-DAY);
        sweepAfter(3_200_000_000L);
        sweepAfter(3_180_000_000L);
        applied(timely);
        sweepAfter(10_000_000);
        assertThatThrownBy(() -> submit(key, late)).isInstanceOf(Unavailable.class);
        sweepAfter(100_000_000);
        assertThat(reason(submit(key, late))).isEqualTo(Refusal.Reason.HOLD_ENDED);
    }

    /** A hold that is placed while ledger time runs slow has had its time only after its expiry time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchingUpAfterRunningSlowLengthensNoHold(boolean placedMeanwhile) {
        if (placedMeanwhile) {
            setDates(-DAY);
            sweepAfter(DAY / 24);
        }
        long end = world.date(0) + (placedMeanwhile ? DAY : 0) + 6_400_000_000L;
        hold(6400);
        setDates(-DAY);
        sweepAfter(3_200_000_000L);
        setDates(0);
        sweepAfter(end - world.date(0) - 10_000_000);
        Operation all = payment(ann, shop, 1000, 0);
        if (placedMeanwhile) assertThatThrownBy(() -> submit(key, all)).hasMessageContaining("the time is in doubt");
        else
            assertThat(reason(submit(key, all))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(held()).isEqualTo(100);
        world.pass(end - world.date(0) + 500_000);
        applied(all);
    }

    @Test
    void aShardThatIsAddedLaterDoesNotDragTheTimeAhead() {
        World grown = new World(1, LedgerRules.defaults(1), 1, 1);
        Gateway caller = grown.newGateway();
        long stopped = grown.await(caller.advanceTime(0));
        grown.setDate(0, YEAR);
        grown.setDate(1, YEAR);
        grown.await(grown.newGateway().calls.write(1, new Command.Tick()));
        grown.await(caller.moveSlots(0, SlotMap.SLOTS, 1));
        assertThat(grown.await(caller.snapshot()).asOf()).isBetween(stopped, stopped + 60_000_000);
    }

    @Test
    void aShardThatIsAddedLaterKeepsAReservationForTheRestOfItsLife() {
        World grown = new World(1, LedgerRules.defaults(1), 1, 1);
        Gateway caller = grown.newGateway();
        Operation topUp = transfer("funding:USD", "fees:USD", 5);
        grown.await(caller.submit(key, topUp));
        grown.pass(20 * DAY);
        grown.setDate(0, 6 * DAY);
        grown.await(caller.moveSlots(0, SlotMap.SLOTS, 1));
        grown.adoptMove(0, SlotMap.SLOTS, 1);
        grown.age(11 * DAY);
        assertThat(grown.await(caller.submit(key, topUp)).replayed()).isTrue();
        grown.age(2 * DAY);
        assertThat(grown.await(caller.submit(key, topUp)).replayed()).isFalse();
    }

    private Recorded hold(long seconds) {
        return applied(new Operation.Hold(ann, shop, 100, USD, seconds, Metadata.NONE));
    }

    private long held() {
        return account(ann).held().longValueExact();
    }

    /** @param steps each has the seconds since a date, and what is held then */
    private void assertHeldAfter(long date, long[][] steps) {
        for (long[] step : steps) {
            world.pass(date + step[0] * 1_000_000 - world.date(0));
            world.await(gateway.tick(0));
            assertThat(held()).as("after %d s", step[0]).isEqualTo(step[1]);
        }
    }

    private void reserveOnly() {
        world.setReachable(0, false);
        assertThatThrownBy(() -> submit(key, operation)).isInstanceOf(Unavailable.class);
        world.setReachable(0, true);
    }

    private void stopFor(long micros) {
        world.pass(micros);
        restartWithDates(0);
    }

    private void restartWithDates(long offset) {
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, offset));
        IntStream.range(0, 4).forEach(world::restart);
        IntStream.range(0, 4).forEach(shard -> world.await(gateway.tick(shard)));
        // This ends the wait for a check of the clocks. Ledger time still follows no date that is over a week ahead.
        if (world.lagMicros(0) > 0) world.await(gateway.confirmClocks());
        sweepAfter(0);
    }

    /** An operator believes the clocks, so that ledger time follows them however far they jump. */
    private void setDates(long offset) {
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, offset));
        world.await(gateway.advanceTime(world.date(0)));
    }
}
