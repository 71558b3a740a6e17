package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;

/** A card payment's shares are pending until its processor confirms it. */
final class PendingMoneyTest extends CardScript {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pendingMoneyCannotBePaidOutUntilItIsConfirmed(int shard) {
        Recorded payment = cardOn(shard, 5000, 150);
        assertThat(figures(shop)).containsExactly(4850L, 4850L, 0L, 0L);
        assertThat(figures(FEES)).containsExactly(150L, 150L, 0L, 0L);
        assertThat(balance(PROCESSOR)).isEqualTo(-5000);
        assertThat(reason(submit(transfer(shop, BANK, 1)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);

        confirm(payment);
        assertThat(figures(shop)).containsExactly(4850L, 0L, 0L, 4850L);
        applied(transfer(shop, BANK, 4850));
        applied(transfer(FEES, BANK, 150));
    }

    @Test
    void aDeclinedCardGoesBackToTheProcessorAndMakesNoDebt() {
        Recorded payment = cardOn(1, 5000, 150);
        notify(payment, Fact.Type.PAYMENT_FAILED, "", 0);
        assertThat(figures(shop)).containsOnly(0L);
        assertThat(figures(FEES)).containsOnly(0L);
        assertThat(balance(PROCESSOR)).isZero();

        confirm(payment);
        assertThat(figures(shop)).containsExactly(4850L, 0L, 0L, 4850L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pendingMoneyRepaysNoDebtAndAllowOwedBorrowsBesideIt(int shard) {
        Recorded payment = cardOn(shard, 1000, 0);
        applied(new Operation.Transfer(shop, PROCESSOR, 300, USD, Metadata.NONE, IfShort.OWE));
        sweepAfter(1_000_000);
        assertThat(figures(shop)).containsExactly(1000L, 1000L, 300L, -300L);

        confirm(payment);
        sweepAfter(1_000_000);
        assertThat(figures(shop)).containsExactly(700L, 0L, 0L, 700L);
    }

    @Test
    void aCallersRefundOfPendingMoneyNeedsNoFundsAndConfirmsNothing() {
        Recorded payment = cardOn(1, 1000, 100);
        applied(new Operation.Transfer(shop, FEES, 300, USD, Metadata.NONE, IfShort.OWE));
        applied(refund(payment, "", 400, null, null));
        assertThat(figures(shop)).containsExactly(540L, 540L, 300L, -300L);
        assertThat(balance(PROCESSOR)).isEqualTo(-600);
    }

    @Test
    void aRefundAfterThePayoutIsRefusedUnlessItMayOwe() {
        Recorded payment = confirmedOn(1, 1000);
        assertThat(moved(payOut(5000))).isEqualTo(1000);
        assertThat(reason(submit(refund(payment, "re", 400, null, null)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        applied(refund(payment, "re", 400, IfShort.OWE, null));
        assertThat(figures(shop)).containsExactly(0L, 0L, 400L, -400L);
    }

    @Test
    void aReturnedTopUpIsOwedIfItHasBeenSpent() {
        Recorded topUp = applied(transfer(BANK, shop, 100));
        applied(transfer(shop, BANK, 70));
        applied(new Operation.Reversal(topUp.id(), Metadata.NONE, IfShort.OWE));
        assertThat(figures(shop)).containsExactly(0L, 0L, 70L, -70L);
    }

    @Test
    void aRefusalIsProvedWhileCardsComeAndFailBetweenItsTwoReads() {
        confirmedOn(1, 10);
        Recorded declined = cardOn(1, 1000, 0);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.hold(1, Query.PartOf.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit("payout", transfer(shop, BANK, 11));
        Runnable release = world.await(held);
        cardOn(1, 1000, 0);
        notify(declined, Fact.Type.PAYMENT_FAILED, "", 0);
        int frames = port.frames[1];
        release.run();
        assertThat(reason(world.await(payout))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(port.frames[1]).as("it gathered no more").isEqualTo(frames);
    }

    @Test
    void aConfirmationBetweenTheTwoReadsOfARefusalCountsAsACredit() {
        Recorded payment = cardOn(1, 1000, 0);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.holdReply(1, Command.Gather.class::isInstance);
        var payout = new Gateway(port, gateway.rules(), world::map).submit("payout", transfer(shop, BANK, 1000));
        Runnable release = world.await(held);
        confirm(payment);
        release.run();
        assertThat(world.await(payout)).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aSubAccountWithPendingMoneyDoesNotRetire() {
        Recorded payment = cardOn(1, 1000, 0);
        sweepAfter(2 * gateway.rules().idleMicros());
        assertThat(world.await(gateway.home(shop)).orElseThrow().activeLinks()).hasSize(1);
        confirm(payment);
        sweepAfter(2 * gateway.rules().idleMicros());
        assertThat(world.await(gateway.home(shop)).orElseThrow().activeLinks()).isEmpty();
        assertThat(figures(shop)).containsExactly(1000L, 0L, 0L, 1000L);
    }

    @Test
    void pendingMoneyStaysWithItsPaymentWhenTheHomeMoves() {
        Recorded payment = cardOn(0, 1000, 0);
        move(shop, 2);
        assertThat(figures(shop)).containsExactly(1000L, 1000L, 0L, 0L);
        confirm(payment);
        assertThat(moved(payOut(5000))).isEqualTo(1000);
    }

    @Test
    void noMoreIsConfirmedThanTheChargeCapturedWhateverElseIsSaid() {
        Recorded payment = cardOn(1, 1000, 0);
        confirm(payment);
        notify(payment,
                new Notice.Refund(Charge.own("ch", 600), new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 100), "", 0));
        assertThat(figures(shop)).containsExactly(500L, 0L, 0L, 500L);
        notify(payment, captured("ch", 800));
        assertThat(balance(shop)).isEqualTo(700);
        notify(payment, new Notice.Failed(Charge.own("ch", 0)));
        assertThat(balance(shop)).isZero();
    }

    @Test
    void aRefundThatGivesNoCapturedTotalConfirmsNothingAndCountsOnceOneComes() {
        Recorded payment = cardOn(1, 1000, 0);
        notify(payment, new Notice.Refund(Charge.own("ch", 0), new Fact(Fact.Type.REFUND_SUCCEEDED, "re", 50), "", 0));
        assertThat(figures(shop)).containsExactly(1000L, 1000L, 0L, 0L);
        notify(payment, captured("ch", 300));
        assertThat(figures(shop)).containsExactly(250L, 0L, 0L, 250L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSuccessThatIsDatedAfterItsChargesFailureIsListedUntilAnotherChargeCollects(boolean inOrder) {
        Recorded payment = cardOn(1, 1000, 0);
        notify(payment, new Notice.Captured(Charge.own("ch", 1000), 1L));
        List<Notice> later = List.of(new Notice.Failed(Charge.own("ch", 0), 2L),
                new Notice.Captured(Charge.own("ch", 1000), 3L));
        for (Notice notice : inOrder ? later : later.reversed()) {
            assertThat(openCases()).isEmpty();
            notify(payment, notice);
        }
        assertThat(openCases()).containsExactly(Case.Kind.CONTRADICTION);
        assertThat(balance(shop)).isZero();
        notify(payment, captured("ch-2", 1000));
        assertThat(figures(shop)).containsExactly(1000L, 0L, 0L, 1000L);
        assertThat(openCases()).isEmpty();
    }

    @Test
    void aChargeInAnotherCurrencyConfirmsNothing() {
        Recorded payment = cardOn(1, 1000, 0);
        notify(payment, new Notice.Captured(new Charge("", "ch", "EUR", 1000, 1000, 0, true)));
        assertThat(figures(shop)).containsExactly(1000L, 1000L, 0L, 0L);
    }

    @Test
    void aCardPaymentIsListedUnderItsCustomerWhoseBalanceStays() {
        String ann = customer(2, 0);
        Recorded payment = applied(
                new Operation.Sale(List.of(new Split(shop, 100, 3)), false, "acme", ann, USD, Metadata.NONE));
        assertThat(payment.shard()).isEqualTo(2);
        assertThat(figures(ann)).containsOnly(0L);
        assertThat(world.await(gateway.payments(ann, null, null, null, 10)).orElseThrow().page().data())
                .extracting(Tracked::recorded).containsExactly(payment);
    }

    @Test
    void aCardPaymentWithNoCustomerTakesOneFrameAndStillWritesItsReservation() {
        cardOn(1, 1, 0);
        HoldingPort port = new HoldingPort(world.newPort());
        Gateway counted = new Gateway(port, gateway.rules(), world::map);
        // By then the gateway has learned that the shop needs no invitation.
        for (int i = 0; i < 10; i++)
            world.await(counted.submit(newKeyOn(1), card(100, 0)));
        Arrays.fill(port.frames, 0);
        String key = newKeyOn(1);
        Recorded payment = value(world.await(counted.submit(key, card(100, 0))));
        assertThat(port.frames).containsExactly(0, 1, 0, 0);

        int slot = KeyHash.of(Hashes.sha256(), key).slot();
        world.await(gateway.moveSlots(slot, slot + 1, 3));
        world.adoptMove(slot, slot + 1, 3);
        assertThat(submit(key, card(100, 0))).isEqualTo(new Outcome.Applied<>(payment, true));
        assertThat(world.await(gateway.notifyByKey(key, Fact.SUCCEEDED))).isEqualTo(Delivery.APPLIED);
        assertThat(account(shop).available()).isEqualTo(100);
    }

    @Test
    void aParkedFactReachesACardPaymentThatRunsAfterItsSlotHasLeft() {
        String key = newKeyOn(1);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.hold(1, Command.Execute.class::isInstance);
        var payment = new Gateway(port, gateway.rules(), world::map).submit(key, card(100, 0));
        Runnable release = world.await(held);
        assertThat(world.await(gateway.notifyByKey(key, Fact.SUCCEEDED))).isEqualTo(Delivery.PARKED);
        int slot = KeyHash.of(Hashes.sha256(), key).slot();
        world.await(gateway.moveSlots(slot, slot + 1, 3));
        world.adoptMove(slot, slot + 1, 3);
        release.run();
        assertThat(value(world.await(payment)).shard()).isEqualTo(1);
        assertThat(figures(shop)).containsExactly(100L, 0L, 0L, 100L);
    }
}
