package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.api.TestProcessor;

/** A notification in the ledger's own format confirms a payment of 5000, which Stripe has not kept for it. */
class StripeNotifiedLossesTest {
    private static final long AMOUNT = 5_000;

    private final StripeRig rig;

    StripeNotifiedLossesTest(@TempDir Path dir) throws IOException {
        rig = new StripeRig(dir, true, true);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    private Sale sale(Map<String, String> label) {
        return new Sale(rig.account, AMOUNT, "usd", label);
    }

    private void confirm(String payment, Sale sale) {
        assertThat(notify(payment, sale)).isEqualTo(200);
    }

    private int notify(String payment, Sale sale) {
        return new TestProcessor(rig.node).report("{'id':'n','type':'payment.succeeded','payment':'" + payment
                + "','charge':'" + sale.charge.getId() + "','amount_captured':" + AMOUNT + "}");
    }

    /** Sends the new events of one type, and drops the others. */
    private void pushOnly(String type) {
        List<Event> events = rig.account.take().stream().filter(one -> one.getType().equals(type)).toList();
        assertThat(rig.send(events)).isNotEmpty().allMatch(answer -> answer.startsWith("20"));
    }

    @Test
    void aLabelContradictsAnEarlierNotificationOfAnotherPayment() {
        Sale sale = sale(Map.of("payledger_payment", rig.payByCard("a", AMOUNT))).pay();
        confirm(rig.payByCard("b", AMOUNT), sale);
        rig.push();
        assertThat(rig.exceptionKinds()).as("the exceptions").containsExactly("contradiction");
        assertThat(List.of(rig.available("a"), rig.available("b"))).containsExactly(0L, AMOUNT);
    }

    @Test
    void soDoesOneThatIsBeingFollowedAsTheNotificationComes() {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            Sale sale = sale(Map.of("payledger_payment", rig.payByCard("a" + calls, AMOUNT))).pay();
            String other = rig.payByCard("b" + calls, AMOUNT);
            var status = new AtomicInteger();
            paused = rig.sendPausing(rig.account.take().getLast(), calls, () -> status.set(notify(other, sale)));
            assertThat(List.of(rig.available("a" + calls), rig.available("b" + calls), (long) status.get()))
                    .isIn(List.of(0L, AMOUNT, 200L), List.of(AMOUNT, 0L, 404L));
            assertThat(rig.exceptionKinds()).as("the exceptions").hasSize(calls + 1).containsOnly("contradiction");
        }
    }

    @Test
    void twoNotifiedPaymentsOfAnUnlabelledChargeAreAContradiction() {
        Sale sale = sale(Map.of()).pay();
        confirm(rig.payByCard("a", AMOUNT), sale);
        assertThat(notify(rig.payByCard("b", AMOUNT), sale)).isEqualTo(404);
        sale.refund(AMOUNT);
        rig.push();
        assertThat(rig.exceptionKinds()).as("the exceptions").containsExactly("contradiction");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 120})
    void aLaterRefundDoesNotExplainAnEarlierTotal(int secondsLater) {
        Sale sale = sale(Map.of()).pay();
        sale.refund(2_000);
        pushOnly("charge.refunded");
        rig.account.second += secondsLater - 1;
        sale.refund(2_500);
        pushOnly("refund.created");
        confirm(rig.payByCard("shop", AMOUNT), sale);
        assertThat(rig.available("shop")).isEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norDoesAnEqualOneOfTheSameSecond(boolean labelled, boolean namesRequests) {
        String payment = rig.payByCard("shop", AMOUNT);
        Sale sale = sale(labelled ? Map.of("payledger_payment", payment) : Map.of()).pay();
        rig.push();
        sale.refund(2_000);
        rig.account.second--;
        sale.refund(2_000);
        List<Event> events = rig.account.take();
        for (int index = 0; namesRequests && index < events.size(); index++) {
            events.get(index).setRequest(new Event.Request());
            events.get(index).getRequest().setId("req_" + index / 2);
        }
        rig.send(List.of(events.get(2), events.get(1)));
        confirm(payment, sale);
        assertThat(rig.available("shop")).isEqualTo(1_000);
    }

    @Test
    void aTotalHoldsBackMoreRefundsThanOnePageLists() {
        Sale sale = sale(Map.of("payledger_payment", rig.payByCard("shop", AMOUNT))).pay();
        for (int count = 0; count < 101; count++)
            sale.refund(10);
        rig.send(List.of(rig.account.take().getLast()));
        assertThat(rig.available("shop")).isEqualTo(3_990);
    }

    @Test
    void aTotalHoldsBackARefundThatStripesListLacks() {
        Sale sale = sale(Map.of("payledger_payment", rig.payByCard("shop", AMOUNT))).pay();
        rig.push();
        sale.refund(2_000);
        rig.answers = _ -> "{\"object\":\"list\",\"data\":[],\"has_more\":false}";
        pushOnly("charge.refunded");
        assertThat(rig.exceptionKinds()).containsExactly("unmatched");
        assertThat(rig.available("shop")).as("what a payout could take").isEqualTo(3_000);
    }

    @Test
    void theWaitingRefundOfALabelledDebitOnAConnectedAccountComesFirst() {
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        String payment = rig.payByCard("shop", AMOUNT);
        Sale sale = sale(Map.of("payledger_payment", payment)).submitDebit();
        pushOnly("charge.pending");
        sale.refund(2_000);
        pushOnly("refund.created");
        sale.succeed();
        confirm(payment, sale);
        assertThat(rig.available("shop")).isEqualTo(3_000);
    }

    @ParameterizedTest
    @CsvSource({"false, false, false", "true, false, false", "false, true, false", "false, false, true",
            "false, true, true", "true, true, true"})
    void aLabelThatNamesAnEndedHoldHidesNoLoss(boolean bounces, boolean endsLate, boolean connected) {
        rig.account.connected = connected ? StripeRig.LISTED_ACCOUNT : null;
        String hold = rig.hold("hold", AMOUNT);
        Runnable end = () -> rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        if (!endsLate) end.run();
        Sale sale = sale(Map.of("payledger_payment", hold)).submitDebit().succeed();
        if (bounces) {
            sale.bounce();
        } else {
            sale.refund(2_000);
        }
        rig.push();
        if (endsLate) end.run();
        confirm(rig.payByCard("shop", AMOUNT), sale);
        assertThat(rig.available("shop")).isEqualTo(bounces ? 0 : 3_000);
    }
}
