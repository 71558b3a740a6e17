package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.TestProcessor;

/** Charges with no label, which the ledger knows from notifications in its own format. */
class StripeUnlabelledTest extends StripeScript {
    StripeUnlabelledTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    private Sale unlabelled(String currency) {
        Sale sale = new Sale(rig.account, 5_000, currency, Map.of()).pay();
        rig.account.take();
        return sale;
    }

    private void confirm(String payment, Sale sale) {
        assertThat(notify("payment", payment, sale)).isEqualTo(200);
    }

    private int notify(String field, String name, Sale sale) {
        return new TestProcessor(rig.node).report("{'id':'n','type':'payment.succeeded','" + field + "':'" + name
                + "','charge':'" + sale.charge.getId() + "','amount_captured':5000}");
    }

    private void dispute(Sale sale) {
        sale.withdraw(sale.inquire(2_000), "needs_response");
        rig.push();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDisputeAndARefundApplyToThePaymentThatTheChargeCollected(boolean ignoreUnnamed) throws IOException {
        restart(true, ignoreUnnamed);
        Sale sale = unlabelled("usd");
        confirm(rig.payByCard("card", 5_000), sale);
        dispute(sale);
        assertThat(rig.available("card")).isEqualTo(3_000);
        sale.refund(500);
        rig.push();
        assertThat(rig.available("card")).isEqualTo(2_500);
        assertThat(rig.exceptions()).isEmpty();
    }

    /** Returns the dispute's events. */
    private List<Event> disputeBeforeTheNotification() {
        Sale sale = unlabelled("usd");
        sale.withdraw(sale.inquire(2_000), "needs_response");
        List<Event> events = rig.account.take();
        rig.send(events);
        confirm(rig.payByCard("card", 5_000), sale);
        return events;
    }

    @Test
    void aDisputeThatComesBeforeTheNotificationAppliesToo() throws IOException {
        restart(true, true);
        disputeBeforeTheNotification();
        assertThat(rig.available("card")).as("the merchant's money").isEqualTo(3_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itAppliesOnceItsWithdrawalIsSentAgain(boolean ignoreUnnamed) throws IOException {
        restart(true, ignoreUnnamed);
        rig.send(disputeBeforeTheNotification().getLast().toJson());
        assertThat(rig.available("card")).isEqualTo(3_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneOfAConnectedAccountAndNothingStaysListed(boolean ignoreUnnamed) throws IOException {
        restart(true, ignoreUnnamed);
        rig.account.connected = "acct_seller";
        disputeBeforeTheNotification();
        assertThat(rig.available("card")).isEqualTo(3_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    /** The letters are the dispute, the notification and the payment. */
    @ParameterizedTest
    @CsvSource({"DNP, false,", "NDP, false,", "DPN, false,", "DNP, true,", "NDP, true,", "DNP, false, acct_seller",
            "NDP, false, acct_seller"})
    void theNotificationMayNameAKeyOrAHoldThatHasYetToPay(String order, boolean isHold, @Nullable String account)
            throws IOException {
        restart(true, true);
        rig.account.connected = account;
        Sale sale = unlabelled("usd");
        String hold = isHold ? rig.hold("card", 5_000) : "";
        for (int step : order.chars().toArray()) {
            if (step == 'D') dispute(sale);
            if (step == 'N') notify(isHold ? "payment" : "payment_key", isHold ? hold : "card", sale);
            if (step == 'P' && isHold) rig.capture(hold, "capture", 5_000);
            if (step == 'P' && !isHold) rig.payByCard("card", 5_000);
        }
        assertThat(rig.available("card")).isEqualTo(3_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNotificationMayComeWhileANodeIsPausedWithTheRefund(boolean connected) throws IOException {
        restart(true, true);
        if (connected) rig.account.connected = "acct_seller";
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            String key = "card-" + calls;
            String payment = rig.payByCard(key, 5_000);
            Sale sale = unlabelled("usd");
            sale.refund(500);
            paused = rig.sendPausing(rig.account.take().getFirst(), calls, () -> confirm(payment, sale));
            assertThat(rig.available(key)).as(key).isEqualTo(4_500);
        }
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aNotificationThatIsCutOffAnywhereNeverFreesTheDisputedMoney() throws IOException {
        restart(true, true);
        for (int frames = 0, status = 0; status != 200; frames++) {
            String key = "card-" + frames;
            String payment = rig.payByCard(key, 5_000);
            Sale sale = unlabelled("usd");
            dispute(sale);
            rig.ledger.refuseAfter(frames);
            status = notify("payment", payment, sale);
            rig.ledger.refuseAfter(Long.MAX_VALUE);
            assertThat(rig.available(key)).as(key).isIn(0L, 3_000L);
            confirm(payment, sale);
            assertThat(rig.available(key)).as(key).isEqualTo(3_000);
        }
    }

    @Test
    void aRefundWhoseExceptionWasClosedIsNotTakenThoughTheOthersAre() {
        Sale sale = unlabelled("usd");
        Refund refund = sale.refund(500);
        List<Event> events = rig.account.take();
        rig.send(events);
        rig.exceptions().forEach(_ -> closeFirstException());
        dispute(sale);
        confirm(rig.payByCard("card", 5_000), sale);
        assertThat(rig.available("card")).isEqualTo(3_000);
        rig.send(events);
        assertThat(rig.available("card")).isEqualTo(3_000);
        assertThat(rig.exceptions()).isEmpty();

        sale.finish(refund, false);
        rig.push();
        assertThat(rig.available("card")).isEqualTo(3_000);
        assertThat(rig.exceptions()).singleElement().asString().contains("refund.failed");
    }

    /** The notification is sent again by id, as its own exception asks. */
    @ParameterizedTest
    @CsvSource({"typo, 0, false", "typo, 2, false", "typo, 2, true", "card, 2, false", "card, 2, true"})
    void aNotificationWhoseKeyDidNotPayInTimeMayBeCorrected(String key, int days, boolean closed)
            throws InterruptedException {
        Sale sale = unlabelled("usd");
        dispute(sale);
        assertThat(notify("payment_key", key, sale)).isEqualTo(202);
        rig.ledger.skip(Duration.ofDays(days));
        if (days > 0) rig.tendUntil(() -> rig.exceptions().toString().contains("dispute."));
        if (closed) rig.exceptions().forEach(_ -> closeFirstException());
        confirm(rig.payByCard("card", 5_000), sale);
        assertThat(rig.available("card")).isEqualTo(closed ? 5_000 : 3_000);
    }

    @Test
    void aNotificationForAnotherProcessorsPaymentTakesNothingAndAsksStripeNothing() {
        Sale sale = unlabelled("usd");
        dispute(sale);
        long asked = rig.api.requests.get();
        confirm(rig.node.keyed("/v1/payments", "card",
                "{'processor':'adyen','merchant':'k','amount':5000,'fee':0,'currency':'USD'}").text("id"), sale);
        assertThat(rig.node.balance("k")).isEqualTo(15_000);
        assertThat(rig.api.requests.longValue()).isEqualTo(asked);
    }

    @Test
    void moreRefundsThanAFileKeepsMayWaitForTheNotification() throws IOException {
        restart(true, true);
        Sale sale = unlabelled("usd");
        for (int count = 0; count <= ChargeFile.MAX_ENTRIES; count++)
            sale.refund(1);
        pushOnly("refund.created");
        confirm(rig.payByCard("card", 5_000), sale);
        assertThat(rig.available("card")).as("the merchant's money").isEqualTo(4_499);
        Sale other = unlabelled("usd");
        other.listsRefunds = true;
        for (int count = 0; count < ChargeFile.MAX_ENTRIES; count++)
            other.refund(1);
        rig.send(List.of(rig.account.take().getLast()));
        other.withdraw(other.inquire(1_000), "needs_response");
        rig.push();
        confirm(rig.payByCard("disputed", 5_000), other);
        assertThat(rig.available("disputed")).isEqualTo(3_500);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aClosedExceptionCountsThoughTheFileHadNoRoomForItsRefund() {
        Sale sale = unlabelled("usd");
        sale.listsRefunds = true;
        for (int count = 0; count < ChargeFile.MAX_ENTRIES; count++)
            sale.refund(1);
        rig.send(List.of(rig.account.take().getLast()));
        String booked = sale.refund(700).getId();
        pushOnly("refund.created");
        rig.exceptions().stream().filter(one -> one.toString().contains(booked)).forEach(one -> rig.background
                .call(gateway -> gateway.closeCase(one.required("id").asString(), "booked")).join());
        confirm(rig.payByCard("card", 5_000), sale);
        assertThat(rig.available("card")).isEqualTo(4_500);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aChargeThatConfirmedTwoPaymentsBeforeVersion9IsListed() throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_8);
        rig.ledger.announce(RuleVersion.V0_8.number());
        Sale sale = unlabelled("usd");
        confirm(rig.payByCard("card", 5_000), sale);
        confirm(rig.payByCard("other", 5_000), sale);
        rig.finalizeUpgrade();
        dispute(sale);
        assertThat(rig.available("card") + rig.available("other")).isEqualTo(10_000);
        assertThat(rig.exceptionKinds()).contains("unmatched");
    }

    @Test
    void soIsOneThatHadAPaymentWhenItWasGivenToAnother() {
        Sale sale = unlabelled("usd");
        dispute(sale);
        confirm(rig.payByCard("card", 5_000), sale);
        assertThat(rig.exceptions()).isEmpty();
        assertThat(notify("payment", rig.payByCard("other", 5_000), sale)).isEqualTo(404);
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
    }

    @Test
    void soIsOneInAnotherCurrency() {
        Sale sale = unlabelled("eur");
        confirm(rig.payByCard("card", 5_000), sale);
        dispute(sale);
        assertThat(rig.available("card")).isEqualTo(5_000);
        assertThat(rig.exceptionKinds()).containsOnly("unmatched");
    }

    @Test
    void soIsOneWhoseIdAnotherProcessorHasUsed() {
        Sale sale = unlabelled("usd");
        confirm(rig.node.keyed("/v1/payments", "card",
                "{'processor':'adyen','merchant':'k','amount':5000,'fee':0,'currency':'USD'}").text("id"), sale);
        dispute(sale);
        assertThat(rig.node.balance("k")).isEqualTo(15_000);
        assertThat(rig.exceptionKinds()).containsOnly("unmatched");
    }
}
