package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.protocol.Command;

/** Notices name a key that may have made an earlier payment, whose reservation has expired. */
final class ReusedKeysTest extends LedgerScript {
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40);

    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);
    private final String key = keyOn(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFactFromLongBeforeThePaymentIsAnException(boolean early) {
        sweepAfter(33 * DAY);
        Notice stale = new Notice.Plain(REFUND, daysAgo(2));
        if (early) assertThat(send(stale)).isEqualTo(Delivery.PARKED);
        pay();
        if (!early) assertThat(send(stale)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        sweepAfter(0);

        assertThat(balance(shop)).isEqualTo(100);
        assertThat(openCases()).containsOnlyOnce(Case.Kind.UNMATCHED);
    }

    @ParameterizedTest
    @CsvSource({"REFUND_SUCCEEDED, 40, 33", "DISPUTE_OPENED, 40, 400", "PAYMENT_FAILED, 0, 65"})
    void aNewFactOfTheOldPaymentDoesNotGoToTheNewOne(Fact.Type type, long amount, int days) {
        Notice notice = Notice.of(new Fact(type, type.isPayment() ? "" : "x", amount));
        pay();
        sweepAfter(days * DAY);
        Recorded second = pay();
        assertIsOnlyListed(notice);
        assertThat(world.await(gateway.notify(second.id(), notice, PrerequisiteFetcher.ALWAYS)))
                .isEqualTo(Delivery.APPLIED);
        assertThat(balance(shop)).isLessThan(200);
    }

    static List<Notice> noticesThatFitTheNewPayment() {
        var charge = new Charge("", "ch", USD, 100, 100, Long.MAX_VALUE / 2, true);
        return List.of(Notice.of(Fact.SUCCEEDED), new Notice.Processing(charge), new Notice.Captured(charge),
                new Notice.Failed(charge), new Notice.Refund(charge, REFUND, "", 0),
                new Notice.Dispute(charge, new Fact(Fact.Type.DISPUTE_OPENED, "d", 40), 0, 0));
    }

    @ParameterizedTest
    @MethodSource("noticesThatFitTheNewPayment")
    void aKeyWithAnEndedUseNamesNoPaymentForAnyKindOfNotice(Notice notice) {
        pay();
        assertThat(send(Notice.of(Fact.SUCCEEDED))).isEqualTo(Delivery.APPLIED);
        sweepAfter(33 * DAY);
        assertThat(send(notice)).as("before the key is used again").isEqualTo(Delivery.UNKNOWN_PAYMENT);
        Recorded second = pay();
        assertIsOnlyListed(notice);
        assertThat(world.await(gateway.find(second.id())).orElseThrow().view()).isEqualTo(PaymentView.NONE);
        assertThat(world.await(gateway.hasEndedUse(key))).isTrue();
        assertThat(world.await(gateway.notify(second.id(), notice, PrerequisiteFetcher.ALWAYS)))
                .isEqualTo(Delivery.APPLIED);
    }

    /** The key's shard has forgotten it, as it would before version 6, though the payment's has not run for so long. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void noChargeGoesToAReusedKeyThoughThePaymentsShardHasBeenDown(int stops) {
        String cy = customer(3, 1000);
        long created = daysAgo(0);
        pay();
        sweepAfter(0);
        for (int stop = 0; stop < stops; stop++) {
            world.pass(3 * DAY);
            world.restart(3);
            sweepAfter(0);
        }
        sweepAfter((33 - 3 * stops) * DAY);
        for (int shard = 0; shard < 3; shard++)
            world.send(shard, new Command.ForgetKeys(daysAgo(32)));
        assertThat(submit(key, payment(cy, shop, 100, 0)).replayed()).isFalse();
        var charge = new Charge("", "ch", USD, 100, 100, created, true);
        assertIsOnlyListed(new Notice.Refund(charge, REFUND, "", daysAgo(0)));
        assertThat(send(new Notice.Captured(charge))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(send(new Notice.Captured(new Charge("", "new", USD, 100, 100, daysAgo(7), true))))
                .isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void downtimeAloneCastsNoDoubtOnALargeAmount() {
        sweepAfter(0);
        for (int stop = 0; stop < 11; stop++) {
            world.pass(3 * DAY);
            IntStream.range(0, 4).forEach(world::restart);
            world.await(gateway.advanceTime(world.date(0)));
            sweepAfter(0);
        }
        pay();
        assertThat(send(Notice.of(new Fact(Fact.Type.DISPUTE_OPENED, "d", 101)))).isEqualTo(Delivery.APPLIED);
        assertThat(openCases()).doesNotContain(Case.Kind.UNMATCHED);
    }

    @Test
    void aRefundThatComesJustBeforeItsKeyIsUsedAgainDoesNotWait() {
        pay();
        sweepAfter(33 * DAY);
        assertThat(send(Notice.of(REFUND))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        pay();
        assertThat(balance(shop)).isEqualTo(200);
    }

    @Test
    void aRefundWhoseChargeHasNoKnownAgeDoesNotGoToAReusedKey() {
        pay();
        sweepAfter(33 * DAY);
        pay();
        assertIsOnlyListed(new Notice.Refund(new Charge("", "ch", USD, 0, 0, 0, true), REFUND, "", daysAgo(0)));
    }

    @Test
    void theFirstUseGoesWithItsSlotAfterItHasExpired() {
        for (int round = 0; round < 2; round++) {
            world.await(CompletableFuture.allOf(IntStream.range(0, 1200)
                    .mapToObj(i -> gateway.submit("{" + on(1, "tag") + "}" + i, transfer(shop, ann, 1)))
                    .toArray(CompletableFuture<?>[]::new)));
            if (round == 1) pay();
            sweepAfter(33 * DAY);
        }
        moveTheKeysSlot();
        pay();
        assertIsOnlyListed(Notice.of(REFUND));
    }

    @Test
    void aUseThatBeginsWhileItsSlotIsBeingCopiedGoesWithIt() {
        HoldingPort port = new HoldingPort(world.newPort());
        CompletableFuture<Runnable> copied = port.hold(1, Command.Pack.class::isInstance);
        var move = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4)).moveSlots(SlotMap.SLOTS / 4,
                SlotMap.SLOTS / 2, 3);
        Runnable goOn = world.await(copied);
        pay();
        goOn.run();
        world.await(move);
        sweepAfter(33 * DAY);
        pay();
        assertIsOnlyListed(Notice.of(REFUND));
    }

    @Test
    void aKeyThatWasUsedOnceTakesItsRefundAtAnyAgeAndPlace() {
        applied(payment(ann, shop, 100, 0));
        sweepAfter(100 * DAY);
        pay();
        moveTheKeysSlot();
        sweepAfter(31 * DAY);
        assertThat(send(Notice.of(REFUND))).isEqualTo(Delivery.APPLIED);
        assertThat(balance(shop)).isEqualTo(160);
    }

    @Test
    void aRefundOfMoreThanThePaymentIsAnException() {
        sweepAfter(33 * DAY);
        pay();
        assertThat(send(Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 101)))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(balance(shop)).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"0, 70, APPLIED", "2, 70, UNKNOWN_PAYMENT", "7, 100, APPLIED", "17, 100, UNKNOWN_PAYMENT"})
    void aChargeIsJudgedByItsAgeAndAmount(int days, long amount, Delivery expected) {
        sweepAfter(33 * DAY);
        pay();
        assertThat(send(captured(amount, daysAgo(days)))).isEqualTo(expected);
    }

    @Test
    void aCaptureIsAsOldAsItsHold() {
        sweepAfter(33 * DAY);
        Recorded hold = applied(new Operation.Hold(ann, shop, 100, USD, 30 * 86_400, Metadata.NONE));
        sweepAfter(25 * DAY);
        value(submit(key, new Operation.Capture(hold.id(), 100, 0, Metadata.NONE)));
        assertThat(send(captured(100, hold.time()))).isEqualTo(Delivery.APPLIED);
    }

    @Test
    void aLedgerThatHasForgottenNoKeyDoubtsNothing() {
        sweepAfter(20 * DAY);
        pay();
        assertThat(send(new Notice.Plain(REFUND, daysAgo(100)))).isEqualTo(Delivery.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongDateMakesNoFactLookOld(boolean corrected) {
        sweepAfter(33 * DAY);
        long truth = world.date(0);
        world.await(gateway.advanceTime(truth + 365 * DAY));
        for (int shard = 0; shard < 4; shard++) {
            world.setDate(shard, corrected ? 0 : 365 * DAY);
        }
        long wait = corrected ? 5 * DAY : DAY / 2;
        sweepAfter(wait);
        pay();
        assertThat(send(new Notice.Plain(REFUND, truth + wait))).isEqualTo(Delivery.APPLIED);
    }

    private Recorded pay() {
        Outcome<Recorded> outcome = submit(key, payment(ann, shop, 100, 0));
        assertThat(outcome.replayed()).isFalse();
        return value(outcome);
    }

    private void assertIsOnlyListed(Notice notice) {
        assertThat(send(notice)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(balance(shop)).isEqualTo(200);
        assertThat(openCases()).containsOnlyOnce(Case.Kind.UNMATCHED);
    }

    private void moveTheKeysSlot() {
        world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3));
    }

    private long daysAgo(int days) {
        return world.date(0) - days * DAY;
    }

    private Delivery send(Notice notice) {
        return world.await(gateway.notifyByKey(key, notice, PrerequisiteFetcher.ALWAYS));
    }

    private static Notice captured(long amount, long created) {
        return new Notice.Captured(new Charge("", "ch", USD, amount, amount, created, true));
    }
}
