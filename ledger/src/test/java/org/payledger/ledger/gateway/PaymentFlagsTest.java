package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PaymentFlags;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;

/** Payments that keep their fee, and wallet payments that are confirmed at once. */
final class PaymentFlagsTest extends TermsScript {
    private static final PaymentFlags KEEP_FEE = new PaymentFlags(true, false);
    private static final PaymentFlags CONFIRMED = new PaymentFlags(false, true);

    /** For 1000, with a fee of 100. A wallet's runs on its customer's shard. */
    private Operation sale(@Nullable String customer, PaymentFlags flags) {
        return new Operation.Sale(List.of(new Split(shop, 1000, 100)), false, customer == null ? "acme" : null,
                customer,
                USD, Metadata.NONE, flags);
    }

    private Facts.Status status(Recorded payment) {
        return world.await(gateway.find(payment.id())).orElseThrow().view().totals().status();
    }

    @Test
    void aRefundReturnsNoKeptFeeAndTheLastOfItNeedsFundsOrADebt() {
        Recorded payment = applied(sale(payer(1), KEEP_FEE));
        applied(refund(payment, "half", 500, null, null));
        assertThat(List.of(balance(shop), balance(FEES))).containsExactly(400L, 100L);
        assertRefused(refund(payment, "rest", 500, null, null));
        applied(refund(payment, "rest", 500, IfShort.OWE, null));
        assertThat(figures(shop)).containsExactly(0L, 0L, 100L, -100L);
        assertThat(balance(FEES)).isEqualTo(100);
    }

    @Test
    void aShareBelowZeroCountsAsNoSales() {
        setTerms(1, 0, 0);
        soldOn(1, 300);
        Recorded payment = applied(sale(payer(1), KEEP_FEE));
        notify(payment, Fact.Type.DISPUTE_OPENED, "dp", 1000);
        assertThat(payable()).containsExactly(200L, 300L, 0L, 0L);
        notify(payment, Fact.Type.DISPUTE_WON, "dp", 1000);
        assertThat(payable()).containsExactly(1200L, 1200L, 0L, 0L);
    }

    @Test
    void failedAndUncapturedMoneyReturnsItsFee() {
        notify(applied(sale(payer(1), KEEP_FEE)), Fact.Type.PAYMENT_FAILED, "", 0);
        assertThat(List.of(balance(shop), balance(FEES))).containsExactly(0L, 0L);
        String other = merchant(1);
        Recorded cart = applied(
                new Operation.Sale(List.of(new Split(shop, 6000, 600), new Split(other, 4000, 200)), true,
                        "acme", null, USD, Metadata.NONE, KEEP_FEE));
        notify(cart, captured("ch", 5000));
        applied(refund(cart, "re", 1000, null, shop));
        assertThat(List.of(balance(shop), balance(other), balance(FEES))).containsExactly(1700L, 1900L, 400L);
    }

    @Test
    void aCardKeepsItsFeeOnlyOnceItIsConfirmed() {
        Recorded payment = value(submit(newKeyOn(2), sale(null, KEEP_FEE)));
        applied(refund(payment, "all", 1000, null, null));
        assertThat(figures(shop)).containsExactly(0L, 0L, 0L, 0L);
        confirm(payment);
        assertThat(figures(shop)).containsExactly(0L, 0L, 100L, -100L);
        assertThat(figures(FEES)).containsExactly(100L, 0L, 0L, 100L);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, REFUND_SUCCEEDED", "0, 30, DISPUTE_LOST", "2, 0, DISPUTE_OPENED", "2, 30, REFUND_SUCCEEDED",
            "2, 500, REFUND_SUCCEEDED"})
    void aPaymentFetchesOrBorrowsItsFeeForWhatHasWaited(int shard, long funds, Fact.Type type) {
        if (funds > 0) confirmedOn(1, funds);
        String key = newKeyOn(shard);
        assertThat(world.await(gateway.notifyByKey(key, new Fact(type, "all", 1000)))).isEqualTo(Delivery.PARKED);
        value(submit(key, sale(null, KEEP_FEE)));
        assertThat(figures(shop)).containsExactly(Math.max(0, funds - 100), 0L, Math.max(0, 100 - funds), funds - 100);
    }

    @ParameterizedTest
    @CsvSource({"0, 200, 0", "2, 200, 0", "0, 930, 30", "2, 930, 30"})
    void itBorrowsNoMoreThanWhatHasWaitedTakes(int shard, long refund, long owed) {
        String key = newKeyOn(shard);
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "re", refund)));
        value(submit(key, sale(null, KEEP_FEE)));
        assertThat(figures(shop)).containsExactly(900 - refund + owed, 0L, owed, 900 - refund);
    }

    @Test
    void aCaptureFetchesOrBorrowsItsFeeForWhatHasWaitedOnItsHold() {
        confirmedOn(1, 30);
        Recorded hold = value(submit(newKeyOn(2), new Operation.Hold("", shop, 1000, USD, 60, Metadata.NONE, "acme")));
        notify(hold, Fact.Type.REFUND_SUCCEEDED, "all", 1000);
        applied(new Operation.Capture(hold.id(), 1000, 100, Metadata.NONE, null, KEEP_FEE));
        assertThat(figures(shop)).containsExactly(0L, 0L, 70L, -70L);
    }

    @Test
    void aWaitingSuccessFetchesNothingAndARefusedPaymentBorrowsNothing() {
        String key = newKeyOn(0);
        world.await(gateway.notifyByKey(key, Fact.SUCCEEDED));
        value(submit(key, sale(null, KEEP_FEE)));
        assertThat(moved(payOut(9999))).isEqualTo(900);
        key = newKeyOn(0);
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "all", 1000)));
        assertThat(reason(submit(key, sale(customer(0, 5), KEEP_FEE)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(world.await(gateway.home(shop)).orElseThrow().home().borrowed()).isEqualTo(Exact.ZERO);
    }

    @Test
    void aConfirmedPaymentHasSucceededAndIsNeverOverdue() {
        Recorded payment = applied(sale(payer(1), CONFIRMED));
        Recorded hold = applied(new Operation.Hold(payer(1), shop, 50, USD, 60, Metadata.NONE));
        Recorded capture = applied(new Operation.Capture(hold.id(), 50, 0, Metadata.NONE, null, CONFIRMED));
        assertThat(List.of(status(payment), status(capture))).containsOnly(Facts.Status.SUCCEEDED);
        sweepAfter(2 * DAY);
        long records = world.store(1).lastPosition();
        confirm(payment);
        assertThat(world.store(1).lastPosition()).isEqualTo(records);
        assertThat(openCases()).isEmpty();
        notify(payment, Fact.Type.PAYMENT_FAILED, "", 0);
        assertThat(openCases()).containsExactly(Case.Kind.CONTRADICTION);
        applied(refund(payment, "half", 500, null, null));
        assertThat(balance(shop)).isEqualTo(500);
    }

    @Test
    void aCardsHoldCannotBeCapturedAsConfirmed() {
        Recorded hold = applied(new Operation.Hold("", shop, 1000, USD, 60, Metadata.NONE, "acme"));
        assertThat(reason(submit(new Operation.Capture(hold.id(), 50, 0, Metadata.NONE, null, CONFIRMED))))
                .isEqualTo(Refusal.Reason.WRONG_ACCOUNT_KIND);
    }
}
