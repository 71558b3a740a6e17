package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.legacy.Backfiller;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.UntracedKeys;
import org.payledger.ledger.shard.state.RuleVersion;

/** Once it is finalized, a ledger treats what it did before version 5 as that version would have. */
final class BackfillTest extends LedgerScript {
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40);

    private final String key = keyOn(1);
    private String ann = "";
    private String shop = "";

    @ParameterizedTest
    @CsvSource({"V0_4, 0, 33", "V0_4, 33, 0", "V0_4, 400, 400", "V0_3, 0, 33", "V0_3, 20, 13"})
    void aKeysFirstUseBeforeVersion5IsKnownAfterTheUpgrade(RuleVersion first, int daysBefore, int daysAfter) {
        open(first);
        pay(key);
        sweepAfter(daysBefore * DAY);
        finalizeUpgrade();
        sweepAfter(daysAfter * DAY);
        pay(key);
        assertIsOnlyListed();
    }

    @Test
    void aKeyThatPaidAndExpiredBeforeVersion4IsKnownToHaveBeenUsed() {
        aKeysFirstUseBeforeVersion5IsKnownAfterTheUpgrade(RuleVersion.V0_3, 100, 0);
        Recorded payment = value(submit(key, payment(ann, shop, 100, 0)));
        assertThat(world.await(gateway.notify(payment.id(), REFUND))).isEqualTo(Delivery.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"V0_4, 100", "V0_3, 20"})
    void aLedgerThatHasATraceOfEveryKeyStillRefundsByKey(RuleVersion first, int daysBefore) {
        open(first);
        pay("old");
        sweepAfter(daysBefore * DAY);
        finalizeUpgrade();
        sweepAfter(40 * DAY);
        pay(key);
        assertThat(refund(key)).isEqualTo(Delivery.APPLIED);
    }

    @Test
    void aLedgerWithUntracedKeysStillTakesAChargesSuccessByKey() {
        open(RuleVersion.LATEST);
        for (int shard = 0; shard < 4; shard++)
            world.send(shard, UntracedKeys.set(Register.UNSET, true));
        submit(key, payment(ann, shop, 100, 0));
        var charge = new Charge("", "ch", USD, 100, 100, 0, true);
        assertThat(world.await(gateway.notifyByKey(key, new Notice.Captured(charge), () -> true)))
                .isEqualTo(Delivery.APPLIED);
        assertThat(refund(key)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void butNotOneForAnotherAmount() {
        assertThat(captureUnderAnUntracedKey(30)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void aSuccessWithNoTimeAndTheSameAmountConfirmsTheNextPaymentOfAnUntracedKey() {
        assertThat(captureUnderAnUntracedKey(100)).isEqualTo(Delivery.APPLIED);
        assertThat(balance(ann)).isEqualTo(9_900);
        assertThat(balance(shop)).isEqualTo(100);
    }

    private Delivery captureUnderAnUntracedKey(long total) {
        open(RuleVersion.LATEST);
        sweepAfter(40 * DAY);
        for (int shard = 0; shard < 4; shard++)
            world.send(shard, UntracedKeys.set(Register.UNSET, true));
        submit(key, payment(ann, shop, 100, 0));
        return world.await(gateway.notifyByKey(key, new Notice.Captured(Charge.own("old", total)), () -> true));
    }

    @Test
    void aShardHearsOfUntracedKeysWithItsSlots() {
        open(RuleVersion.LATEST);
        world.send(1, UntracedKeys.set(Register.UNSET, true));
        world.await(gateway.moveSlots(0, SlotMap.SLOTS / 2, 3));
        pay(key);
        assertThat(refund(key)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    /** The key is shard 1's, and only shard 0 has a trace of its first use. */
    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aNoticeByKeyWaitsForEveryShardsBackfill(RuleVersion last) {
        open(RuleVersion.V0_4);
        pay(key);
        sweepAfter(33 * DAY);
        enter(last);
        enter(RuleVersion.LATEST);
        pay(key);
        IntStream.range(1, 4).forEach(this::backfill);
        world.restart(1);
        assertWaitsForTheBackfill(() -> refund(key));
        assertWaitsForTheBackfill(() -> world.await(gateway.hasEndedUse(key)));
        assertThat(balance(shop)).isEqualTo(200);

        finalizeUpgrade();
        assertIsOnlyListed();
    }

    @Test
    void aRefundThatVersion4ParkedUnderAnExpiredKeyGoesToNoLaterPayment() {
        open(RuleVersion.V0_4);
        pay(key);
        sweepAfter(33 * DAY);
        assertThat(refund(key)).isEqualTo(Delivery.PARKED);
        finalizeUpgrade();
        pay(key);
        sweepAfter(0);
        assertThat(balance(shop)).isEqualTo(200);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
    }

    @Test
    void aPaymentWhoseNoticeVersion4ParkedWaitsForTheBackfillAndThenTakesIt() {
        open(RuleVersion.V0_4);
        sweepAfter(33 * DAY);
        assertThat(refund(key)).isEqualTo(Delivery.PARKED);
        enter(RuleVersion.LATEST);
        assertWaitsForTheBackfill(() -> pay(key));
        finalizeUpgrade();
        pay(key);
        assertThat(balance(shop)).isEqualTo(60);
        assertThat(openCases()).isEmpty();
    }

    @Test
    void aShardThatHasYetToEnterVersion5HasNotEndedItsBackfill() {
        open(RuleVersion.V0_4);
        world.follow(RuleVersion.LATEST);
        IntStream.range(1, 4).forEach(shard -> world.send(shard, new Command.Tick()));
        IntStream.of(3, 2, 1).forEach(this::backfill);
        assertWaitsForTheBackfill(() -> refund(key));
    }

    @Test
    void noSlotMovesBeforeEveryShardsBackfillHasEnded() {
        open(RuleVersion.V0_3);
        pay(key);
        enter(RuleVersion.LATEST);
        IntStream.range(1, 4).forEach(this::backfill);
        assertWaitsForTheBackfill(() -> world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3)));

        finalizeUpgrade();
        world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3));
        sweepAfter(33 * DAY);
        pay(key);
        assertIsOnlyListed();
    }

    @Test
    void onceTheBackfillHasEndedANoticeByKeyNeedsNoOtherShard() {
        open(RuleVersion.V0_4);
        finalizeUpgrade();
        world.restart(1);
        world.setReachable(0, false);
        assertThat(world.await(world.newGateway().notifyByKey(key, REFUND))).isEqualTo(Delivery.PARKED);
    }

    @Test
    void aLedgerThatBeganAtVersion5WaitsForNoBackfill() {
        open(RuleVersion.V0_5);
        enter(RuleVersion.LATEST);
        assertThat(refund(key)).isEqualTo(Delivery.PARKED);
    }

    @Test
    void aUseIsKnownThoughVersion5MovedItsReservationBeforeTheWalkHadReadIt() {
        open(RuleVersion.V0_3);
        pay(key);
        enter(RuleVersion.V0_5);
        backfill(3);
        world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3));
        finalizeUpgrade();
        sweepAfter(33 * DAY);
        pay(key);
        assertIsOnlyListed();
    }

    @Test
    void twoUsesBeforeVersion5AreBothKnown() {
        open(RuleVersion.V0_4);
        pay(key);
        sweepAfter(33 * DAY);
        pay(key);
        finalizeUpgrade();
        assertIsOnlyListed();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 14, 21, 31})
    void aKeyThatWasUsedOnceStillTakesItsRefund(int days) {
        open(RuleVersion.V0_4);
        sweepAfter((40 + days) * DAY);
        pay(key);
        sweepAfter(days * DAY);
        finalizeUpgrade();
        assertThat(refund(key)).isEqualTo(Delivery.APPLIED);
        assertThat(openCases()).isEmpty();
    }

    @Test
    void everyPageReachesItsKeysOwnersThoughSlotsMoveAndShardsRestart() {
        open(RuleVersion.V0_4);
        List<String> keys = IntStream.range(0, 5000).mapToObj(i -> "order-" + i).toList();
        world.await(Futures.all(keys, each -> gateway.submit(each, payment(ann, shop, 1, 0))));
        world.pass(33 * DAY);
        IntStream.range(0, 4).forEach(shard -> world.send(shard, new Command.Tick()));
        enter(RuleVersion.V0_5);
        assertThat(world.await(gateway.status(0)).recordsToBackfill()).isGreaterThan(5000);

        HoldingPort port = new HoldingPort(world.newPort());
        CompletableFuture<Runnable> copied = port.hold(1, Command.Pack.class::isInstance);
        var move = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4)).moveSlots(SlotMap.SLOTS / 4,
                SlotMap.SLOTS / 2, 3);
        Runnable goOn = world.await(copied);
        while (Objects.requireNonNull(world.await(gateway.status(0)).recordsToBackfill()) > 5000)
            world.await(new Backfiller(gateway, 0, ChargeAdapter.UNKNOWN).step());
        goOn.run();
        world.await(move);
        IntStream.range(0, 4).forEach(world::restart);
        finalizeUpgrade();
        assertThat(world.await(Futures.all(keys, each -> gateway.notifyByKey(each, REFUND))))
                .containsOnly(Delivery.UNKNOWN_PAYMENT);
    }

    /**
     * The first story is under version 4, and the second after the upgrade. Release 0.4.0 also reported as failed a refund
     * that a failed charge had paid out, and said nothing of most releases, so only that charge's next event can decide.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ask amount=300; unrefund charge=c amount=300; fail charge=c; succeed charge=d | | 700 | 1
            ask amount=300; unrefund charge=c amount=300; fail charge=c; succeed charge=d | fail charge=c | 1000 | 0
            ask id=a amount=300; unrefund charge=c amount=300 for=a; fail charge=c | | 0 | 0
            ask id=a amount=300; unrefund charge=c amount=300 for=a; fail charge=c | succeed charge=d | 700 | 1
            ask id=x amount=300; refund charge=c amount=300; fail charge=c; succeed charge=d | | 700 | 1
            ask id=x amount=300; unrefund charge=c amount=300 | fail charge=c; succeed charge=d | 1000 | 0
            ask id=a amount=300; unrefund charge=c amount=300 for=a; fail charge=c; succeed charge=d; \
            refund charge=d id=y amount=300 for=a \
            | | 400 | 1
            ask id=a amount=300; unrefund charge=c amount=300 for=a; fail charge=c; succeed charge=d; \
            refund charge=d id=y amount=300 for=a \
            | fail charge=c | 700 | 0
            ask id=a amount=1000; refund charge=c amount=1000 for=a; fail charge=c | succeed charge=d | 0 | 1
            ask amount=1000; fail charge=c | succeed charge=d | 0 | 1
            ask id=x amount=1000; fail charge=c; succeed charge=d | | 0 | 1
            ask id=x amount=1000; fail charge=c; succeed charge=d | unrefund charge=c amount=1000 | 1000 | 0
            ask amount=1000; fail charge=c; succeed charge=d | process charge=c | 0 | 0
            ask amount=300; fail charge=c; succeed charge=d | | 700 | 0
            succeed charge=c captured=1000; unrefund charge=c amount=300; fail charge=c | | 0 | 1
            process charge=c; refund charge=c amount=300 for=a; fail charge=c; succeed charge=d | | 1000 | 1
            process charge=c; refund charge=c amount=300 for=a; fail charge=c; succeed charge=d | fail charge=c | 1000 | 0
            ask amount=300; succeed charge=c captured=1000; unrefund charge=c amount=300; fail charge=c | | 0 | 1
            ask amount=300; process charge=c; unrefund charge=c amount=300; fail charge=c | succeed charge=d | 700 | 1
            fail charge=c; succeed charge=d; ask id=a amount=1000 | refund charge=d amount=1000 for=a | 0 | 0
            fail charge=c; succeed charge=d; ask amount=1000 | refund charge=d amount=1000 | 0 | 0
            """)
    void aRequestThatMayHaveEndedWithItsChargeIsListedUntilAnEventDecides(String before, @Nullable String after,
            long merchant, int exceptions) {
        OneShard ledger = across(before, after);
        assertThat(ledger.balance("shop")).isEqualTo(merchant);
        assertThat(ledger.open()).hasSize(exceptions);
    }

    @Test
    void eachDoubtfulRefundIsNamedOnce() {
        OneShard ledger = across("ask id=y amount=300; process charge=c; unrefund charge=c id=x amount=300;"
                + " unrefund charge=c id=y amount=300; fail charge=c; succeed charge=d", null);
        assertThat(ledger.open()).extracting(listed -> listed.raised().detail().split(" counts| of", 2)[0])
                .containsExactlyInAnyOrder("the recorded refund y", "the refund x");
    }

    private static OneShard across(String before, @Nullable String after) {
        OneShard ledger = new OneShard();
        ledger.version = RuleVersion.V0_4;
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, before);
        long held = ledger.balance("shop");
        ledger.version = RuleVersion.LATEST;
        ledger.sweepAfter(0);
        assertThat(ledger.balance("shop")).as("the backfill moves no money").isEqualTo(held);
        if (after != null) Story.playAll(ledger, payment, after);
        return ledger;
    }

    private void open(RuleVersion version) {
        world.follow(version);
        ann = customer(0, 10_000);
        shop = merchant(2);
        IntStream.range(0, 4).forEach(shard -> world.send(shard, new Command.Tick()));
    }

    private void enter(RuleVersion version) {
        world.follow(version);
        IntStream.range(0, 4).forEach(shard -> world.send(shard, new Command.Tick()));
    }

    private void backfill(int shard) {
        for (boolean more = true; more;)
            more = world.await(new Backfiller(gateway, shard, ChargeAdapter.UNKNOWN).step());
    }

    private static void assertWaitsForTheBackfill(ThrowingCallable request) {
        assertThatThrownBy(request).isInstanceOf(Unavailable.class).hasMessageContaining("from before the upgrade");
    }

    private void finalizeUpgrade() {
        world.follow(RuleVersion.LATEST);
        sweepAfter(0);
        assertThat(world.await(gateway.statuses())).extracting(ShardStatus::recordsToBackfill).containsOnlyNulls();
    }

    private void pay(String under) {
        var outcome = submit(under, payment(ann, shop, 100, 0));
        assertThat(outcome.replayed()).isFalse();
        world.await(gateway.notify(value(outcome).id(), Fact.SUCCEEDED));
    }

    private Delivery refund(String under) {
        return world.await(gateway.notifyByKey(under, REFUND));
    }

    private void assertIsOnlyListed() {
        assertThat(refund(key)).as("a refund under a reused key").isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(balance(shop)).isEqualTo(200);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
    }
}
