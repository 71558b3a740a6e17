package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.simulation.World;
import org.payledger.ledger.store.Table;

/** Stops of a hold's shard that ledger time does not show for what they are, since the clocks are wrong or have been. */
final class HiddenStopsTest extends LedgerScript {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;

    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);

    @BeforeEach
    void startEveryShard() {
        setDates(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -DAY})
    void aHoldIsNotCapturedAfterItsShardsDowntime(long offset) {
        setDates(offset);
        Holds holds = new Holds();
        passWithoutShard0();
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatAreBehindHideNoFullStop(boolean placedMeanwhile) {
        if (placedMeanwhile) setDates(-DAY);
        Holds holds = new Holds();
        setDates(-DAY);
        stop(40 * SECOND, -DAY);
        holds.assertOnlyTheLongOneIsCaptured();
    }

    /** The clocks are right, and ledger time is still ahead of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJumpThatHasBeenUndoneHidesNoLaterStop(boolean placedBefore) {
        Holds holds = placedBefore ? new Holds() : null;
        stop(0, 2 * HOUR);
        stop(0, 0);
        if (holds == null) holds = new Holds();
        stop(40 * SECOND, 0);
        if (placedBefore) holds.assertBothWait();
        else
            holds.assertOnlyTheLongOneIsCaptured();
    }

    @Test
    void aStopThatIsLongerThanTheClocksAreBehindCountsInFull() {
        setDates(-15 * SECOND);
        Holds holds = new Holds();
        Operation lastBeforeTheStop = captureOf(39);
        stop(40 * SECOND, -15 * SECOND);
        assertThatThrownBy(() -> submit(lastBeforeTheStop)).isInstanceOf(Unavailable.class);
        applied(new Operation.Release(((Operation.Capture) lastBeforeTheStop).hold()));
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @Test
    void aStopStillCountsOnceSlowTimeHasCaughtUp() {
        setDates(-50 * SECOND);
        Operation late = captureOf(1030);
        Operation timely = captureOf(1050);
        stop(40 * SECOND, -50 * SECOND);
        for (int step = 0; step < 100; step++) {
            world.pass(10 * SECOND);
            world.await(gateway.tick(0));
        }
        assertThatThrownBy(() -> submit(late)).isInstanceOf(Unavailable.class);
        applied(timely);
    }

    @Test
    void aStopThatIsAsLongAsTheClocksAreBehindCountsInFull() {
        setDates(-40 * SECOND);
        Holds holds = new Holds();
        stop(40 * SECOND, -40 * SECOND);
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @Test
    void clocksThatGoBackByItsLengthHideNoStopThatAnotherShardSaw() {
        Holds holds = new Holds();
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, -40 * SECOND));
        passWithoutShard0();
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @Test
    void clocksThatGoBackAfterAStopDoNotHideIt() {
        Holds holds = new Holds();
        stop(40 * SECOND, 0);
        setDates(-DAY);
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @Test
    void holdsWaitIfTheClocksAreEarlierAfterTheirShardsStopThanBefore() {
        Holds holds = new Holds();
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, -DAY));
        passWithoutShard0();
        holds.assertBothWait();
    }

    @Test
    void holdsWaitIfTheClocksAreEarlierAfterAFullStopThanBefore() {
        Holds holds = new Holds();
        stop(40 * SECOND, -DAY);
        holds.assertBothWait();
    }

    /** The shard logs just what it would if it had restarted at once, with right clocks. */
    @Test
    void clocksThatGoBackByTheLengthOfAFullStopDoNotHideIt() {
        Operation late = captureOf(39);
        Operation timely = captureOf(43);
        reboot(40 * SECOND, -40 * SECOND);
        world.await(gateway.submit("late", late).exceptionally(_ -> null));
        assertThat(balance(shop)).as("late captures").isZero();
        assertThatThrownBy(() -> submit(payment(ann, shop, 900, 0))).hasMessageContaining("the time is in doubt");

        stop(0, 0);
        assertThatThrownBy(() -> submit("timely", timely)).hasMessageContaining("cluster advance-time");
        assertThat(world.await(gateway.confirmClocks())).isTrue();
        assertWaitsUntilVoided(world, gateway, late);
        value(submit("timely", timely));
    }

    @Test
    void onlyTheCapturesOfEarlierHoldsWaitForACheckOfTheClocks() {
        Operation earlier = captureOf(100);
        reboot(SECOND, 0);
        applied(captureOf(100));
        applied(payment(ann, shop, 1, 0));
        assertWaitsUntilVoided(world, gateway, earlier);
    }

    @Test
    void theFundsOfAHoldFromAfterARebootAreNotInDoubt() {
        captureOf(100);
        reboot(SECOND, 0);
        long free = world.await(gateway.account(ann)).orElseThrow().available().longValueExact();
        captureOf(100);
        assertThatThrownBy(() -> submit(payment(ann, shop, free, 0))).hasMessageContaining("the time is in doubt");
        assertThat(submit(payment(ann, shop, free + 1, 0))).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void withNoOpenHoldOnlyALongLeapAsksForACheck() {
        reboot(60 * SECOND, 0);
        assertThat(world.await(gateway.status(0)).uncheckedLeapMicros()).isNull();
        reboot(0, 6 * DAY);
        assertThat(world.await(gateway.status(0)).uncheckedLeapMicros()).isBetween(6 * DAY, 6 * DAY + SECOND);
    }

    @Test
    void nothingIsRecordedUnderAnUnconfirmedDate() {
        Recorded paid = applied(payment(ann, shop, 10, 0));
        long records = world.await(gateway.status(0)).lastPosition();
        reboot(HOUR, 0);
        var refund = Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 1));
        List<Supplier<CompletableFuture<?>>> writes = List.of(() -> gateway.submit("later", payment(ann, shop, 1, 0)),
                () -> gateway.submit("transfer", transfer(ann, shop, 1)),
                () -> gateway.createAccount(new AccountDefinition("new", AccountKind.CUSTOMER, USD, 1, 0)),
                () -> gateway.notify(paid.id(), Notice.of(Fact.SUCCEEDED), () -> true),
                () -> gateway.notify(paid.id(), refund, () -> true),
                () -> gateway.charges().save(paid.id(), "ch", 0, new byte[]{1}, List.of(refund)),
                () -> gateway.notifyByKey("unknown", refund, () -> true));
        for (Supplier<CompletableFuture<?>> write : writes) {
            assertThatThrownBy(() -> world.await(write.get())).isInstanceOf(Unavailable.class)
                    .hasMessageContaining("the date is unconfirmed");
        }
        assertThat(balance(shop)).isEqualTo(10);
        assertThat(world.await(gateway.status(0)).lastPosition()).isEqualTo(records);

        world.await(gateway.advanceTime(world.date(0)));
        writes.forEach(write -> world.await(write.get()));
        assertThat(balance(shop)).isEqualTo(11);
    }

    /** Ledger time had not followed the wrong date, so the stop is no catching up with it. */
    @Test
    void ignoredClocksThatArePutRightDuringAStopDoNotHideIt() {
        stop(0, 365 * DAY);
        Holds holds = new Holds();
        stop(40 * SECOND, 0);
        holds.assertOnlyTheLongOneIsCaptured();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2 * HOUR})
    void aHoldWaitsIfTheClocksGoBackAndReturnDuringStops(long earlierJump) {
        stop(0, earlierJump);
        stop(0, 0);
        Operation capture = captureOf(20);
        for (int round = 0; round < 3; round++) {
            stop(0, -DAY);
            stop(0, 0);
        }
        world.pass(18 * SECOND);
        assertWaitsUntilVoided(world, gateway, capture);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2 * HOUR})
    void clocksThatGoBackAndReturnWhileTheNodesRunCostAHoldNothing(long earlierJump) {
        stop(0, earlierJump);
        stop(0, 0);
        Operation capture = captureOf(20);
        for (int round = 0; round < 3; round++) {
            setDates(-DAY);
            setDates(0);
        }
        world.pass(18 * SECOND);
        applied(capture);
    }

    @Test
    void aHoldWaitsIfClocksThatWereBehindArePutRightDuringAStop() {
        setDates(-DAY);
        Operation capture = captureOf(20);
        stop(0, 0);
        assertWaitsUntilVoided(world, gateway, capture);
    }

    /** Ledger time stays ahead of the right clocks throughout. */
    @ParameterizedTest
    @ValueSource(longs = {-HOUR, HOUR})
    void holdsWaitAfterStopsThatSetTheClocksBothWays(long offset) {
        stop(0, 2 * HOUR);
        stop(0, 0);
        stop(0, offset);
        Holds holds = new Holds();
        stop(0, 0);
        stop(0, offset);
        stop(40 * SECOND, 0);
        holds.assertBothWait();
    }

    @Test
    void leapsFromBeforeAnUpgradeAreNotTakenForALaterStop() {
        var old = new SmallLedger(RuleVersion.V0_5);
        old.stop(DAY, 0);
        Operation capture = old.captureOf("hold", 20);
        old.finalizeUpgrade();
        old.world.setDate(0, -HOUR);
        old.assertApplied(capture);
    }

    @ParameterizedTest
    @CsvSource({"0, -86400", "0, 0", "40, -86400", "40, 0"})
    void clocksThatWereBehindBeforeAnUpgradeHideNoLaterStop(long stopSeconds, long offsetSeconds) {
        var old = new SmallLedger(RuleVersion.V0_5);
        old.stop(0, -DAY);
        Operation brief = old.captureOf("brief", 39);
        Operation lasting = old.captureOf("lasting", 43);
        old.finalizeUpgrade();
        old.stop(stopSeconds * SECOND, offsetSeconds * SECOND);
        // Clocks that are put right during a stop make it look a day long.
        if (stopSeconds == 0 && offsetSeconds != 0) old.assertApplied(brief);
        else
            assertWaitsUntilVoided(old.world, old.caller, brief);
        if (offsetSeconds != 0) old.assertApplied(lasting);
        else
            assertWaitsUntilVoided(old.world, old.caller, lasting);
    }

    @Test
    void clocksThatGoBackBeforeAnUpgradeHideNoEarlierStop() {
        var old = new SmallLedger(RuleVersion.V0_5);
        Operation late = old.captureOf("brief", 50);
        old.stop(20 * SECOND, 0);
        old.world.setDate(0, -20 * SECOND);
        old.world.await(old.caller.tick(0));
        old.finalizeUpgrade();
        old.world.pass(31 * SECOND);
        assertWaitsUntilVoided(old.world, old.caller, late);
        old.assertApplied(old.captureOf("again", 50));
    }

    @Test
    void holdsWaitIfClocksThatWereAheadAtAnUpgradeComeBackFromBehind() {
        var old = new SmallLedger(RuleVersion.V0_5);
        old.stop(0, 365 * DAY);
        old.finalizeUpgrade();
        Operation brief = old.captureOf("brief", 39);
        Operation lasting = old.captureOf("lasting", 43);
        old.stop(0, -DAY);
        old.stop(40 * SECOND, 0);
        assertThatThrownBy(() -> old.assertApplied(brief)).isInstanceOf(Unavailable.class);
        assertWaitsUntilVoided(old.world, old.caller, lasting);
    }

    @Test
    void aHoldOnANewShardWaitsIfItsClocksArePutForwardDuringAStop() {
        var grown = new SmallLedger(RuleVersion.LATEST);
        grown.stop(0, -DAY);
        grown.moveToTheSecondShard();
        Operation capture = grown.captureOf("hold", 20);
        grown.stop(0, 0);
        assertWaitsUntilVoided(grown.world, grown.caller, capture);
    }

    @Test
    void aHoldOnANewShardWaitsIfAJumpHasCarriedItPastItsTime() {
        var grown = new SmallLedger(RuleVersion.LATEST);
        grown.stop(0, 4 * DAY);
        grown.moveToTheSecondShard();
        grown.world.await(grown.caller.confirmClocks());
        Operation capture = grown.captureOf("hold", 3600);
        grown.stop(0, 6 * DAY);
        grown.stop(0, 0);
        assertWaitsUntilVoided(grown.world, grown.caller, capture);
    }

    @Test
    void aHoldWaitsIfTheClocksArePastItsTimeAtAnUpgrade() {
        var old = new SmallLedger(RuleVersion.V0_5);
        Operation capture = old.captureOf("hold", 3600);
        old.stop(0, 2 * DAY);
        old.finalizeUpgrade();
        old.stop(0, 0);
        assertWaitsUntilVoided(old.world, old.caller, capture);
    }

    /** Each month has two full stops and a wrong date, and the longest hold lives through all of those of its year. */
    @Test
    void whatIsKeptOfStopsAndJumpsEndsWithTheLongestHold() {
        live(13);
        int rows = registers();
        Operation capture = captureOf(Operation.Hold.MAX_SECONDS);
        live(12);
        sweepAfter(5 * DAY);
        assertThat(account(ann).held().signum()).isOne();
        assertThatThrownBy(() -> submit(capture)).isInstanceOf(Unavailable.class);
        sweepAfter(DAY);
        assertThat(reason(submit(capture))).isEqualTo(Refusal.Reason.HOLD_ENDED);
        live(13);
        assertThat(registers()).isLessThanOrEqualTo(rows + 8);

        captureOf(20);
        stop(40 * SECOND, 0);
        world.pass(19 * SECOND);
        world.await(gateway.tick(0));
        assertThat(account(ann).held().signum()).isOne();
        world.pass(2 * SECOND);
        applied(payment(ann, shop, 1000, 0));
    }

    /** The hold is neither captured nor ended, until its caller voids it. */
    static void assertWaitsUntilVoided(World in, Gateway caller, Operation capture) {
        TransactionId hold = ((Operation.Capture) capture).hold();
        assertThatThrownBy(() -> in.await(caller.submit("wait " + hold, capture))).isInstanceOf(Unavailable.class)
                .hasMessageContaining("the hold's");
        value(in.await(caller.submit("void " + hold, new Operation.Release(hold))));
        assertThat(reason(in.await(caller.submit("wait " + hold, capture)))).isEqualTo(Refusal.Reason.HOLD_ENDED);
    }

    private void live(int months) {
        for (int month = 0; month < months; month++) {
            stop(DAY, 365 * DAY);
            stop(DAY, 0);
            sweepAfter(30 * DAY);
        }
    }

    private int registers() {
        int[] rows = {0};
        world.store(0).scan(Table.REGISTERS, new byte[0], (_, _) -> ++rows[0] > 0);
        return rows[0];
    }

    /** One shard with both accounts, and a second that has yet to run. */
    private final class SmallLedger {
        final World world = new World(1, LedgerRules.defaults(1), 1, 1);
        Gateway caller = world.newGateway();

        SmallLedger(RuleVersion version) {
            world.follow(version);
            world.await(caller.createAccount(new AccountDefinition(ann, AccountKind.CUSTOMER, USD, 200, 0)));
            world.await(caller.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 0, 0)));
        }

        void stop(long micros, long offset) {
            world.pass(micros);
            IntStream.range(0, 2).forEach(shard -> world.setDate(shard, offset));
            IntStream.range(0, 2).forEach(world::restart);
            world.await(caller.tick(0));
        }

        void finalizeUpgrade() {
            world.follow(RuleVersion.LATEST);
            world.await(caller.tick(0));
        }

        void moveToTheSecondShard() {
            world.await(caller.moveSlots(0, SlotMap.SLOTS, 1));
            world.adoptMove(0, SlotMap.SLOTS, 1);
            caller = world.newGateway();
        }

        Operation captureOf(String key, long seconds) {
            Operation hold = new Operation.Hold(ann, shop, 100, USD, seconds, Metadata.NONE);
            return new Operation.Capture(value(world.await(caller.submit(key, hold))).id(), 100, 0, Metadata.NONE);
        }

        void assertApplied(Operation capture) {
            value(world.await(caller.submit("capture " + ((Operation.Capture) capture).hold().position(), capture)));
        }
    }

    /** A stop of 40 s outlasts one of these. */
    private final class Holds {
        private final Operation brief = captureOf(39);
        private final Operation lasting = captureOf(43);

        void assertOnlyTheLongOneIsCaptured() {
            assertThatThrownBy(() -> submit(keyOn(1), brief)).isInstanceOf(Unavailable.class);
            applied(lasting);
            assertThat(account(ann).held().longValueExact()).isEqualTo(100);
        }

        void assertBothWait() {
            assertThatThrownBy(() -> submit(payment(ann, shop, 1000, 0))).hasMessageContaining("the time is in doubt");
            assertWaitsUntilVoided(world, gateway, brief);
            assertWaitsUntilVoided(world, gateway, lasting);
            applied(payment(ann, shop, 1000, 0));
        }
    }

    private Operation captureOf(long seconds) {
        Operation hold = new Operation.Hold(ann, shop, 100, USD, seconds, Metadata.NONE);
        return new Operation.Capture(applied(hold).id(), 100, 0, Metadata.NONE);
    }

    private void passWithoutShard0() {
        for (int second = 0; second < 40; second++) {
            world.pass(SECOND);
            world.await(gateway.calls.write(1, new Command.Tick()));
        }
        world.restart(0);
    }

    /** All shards stop, and start again with their clocks off by so much. An operator confirms a long leap. */
    private void stop(long micros, long offset) {
        restart(micros, offset);
        if (world.lagMicros(0) == 0) return;
        world.await(gateway.confirmClocks());
        setDates(offset);
    }

    private void restart(long micros, long offset) {
        world.pass(micros);
        IntStream.range(0, 4).forEach(world::restart);
        setDates(offset);
    }

    private void reboot(long micros, long offset) {
        IntStream.range(0, 4).forEach(world::reboot);
        restart(micros, offset);
    }

    private void setDates(long offset) {
        IntStream.range(0, 4).forEach(shard -> world.setDate(shard, offset));
        IntStream.range(0, 4).forEach(shard -> world.await(gateway.tick(shard)));
    }
}
