package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.Notification;
import org.payledger.testkit.KnownIssue;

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
        var notice = new Notice.Captured(Charge.own(sale.charge.getId(), 5_000));
        rig.background.call(new Notification(payment, false, notice)::deliver).join();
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
    @KnownIssue(symptom = "the merchant's money.*5000")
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

    @Test
    void aChargeOfTwoPaymentsIsListed() {
        Sale sale = unlabelled("usd");
        confirm(rig.payByCard("card", 5_000), sale);
        confirm(rig.payByCard("other", 5_000), sale);
        dispute(sale);
        assertThat(rig.available("card") + rig.available("other")).isEqualTo(10_000);
        assertThat(rig.exceptionKinds()).contains("unmatched");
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
