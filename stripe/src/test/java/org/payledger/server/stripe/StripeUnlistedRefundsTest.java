package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.TestProcessor;

/** Stripe finds none of a charge's refunds, so that only {@code charge.refunded} tells of one. */
class StripeUnlistedRefundsTest extends StripeScript {
    StripeUnlistedRefundsTest(@TempDir Path dir) throws IOException {
        super(dir);
        restart(false, false);
    }

    private void report(String type, String payment, Refund refund) {
        assertThat(new TestProcessor(rig.node).report("{'id':'n','type':'refund." + type + "','payment':'" + payment
                + "','refund':'" + refund.getId() + "','amount':" + refund.getAmount() + "}")).isEqualTo(200);
    }

    private static List<Event> only(String type, List<Event> events) {
        return events.stream().filter(event -> event.getType().equals(type)).toList();
    }

    /**
     * A charge of 5000 has a refund of 500 that is known, and then one of 2000. T is the total with the latter, and E its own event.
     * You record it with Q, and notify it with N. It fails with F, or by your word with X.
     */
    @ParameterizedTest
    @CsvSource({"T, 2500", "TE, 2500", "TQ, 2500", "TN, 2500", "TQN, 2500", "TQE, 2500", "TNE, 2500", "TF, 4500",
            "TX, 4500", "TNX, 4500", "TQF, 4500", "TEF, 4500"})
    void itCountsOnceInEveryOrder(String steps, long left) {
        Orders.of(steps).forEach(order -> {
            String payment = rig.payByCard(order, 5_000);
            Sale sale = rig.sale(order, 5_000).pay();
            sale.refund(500);
            rig.push();
            Refund refund = sale.refund(2_000, "succeeded", Map.of());
            List<Event> events = rig.account.take();
            sale.finish(refund, false);
            List<Event> failure = only("refund.failed", rig.account.take());
            for (int at = 0; at < order.length(); at++) {
                char step = order.charAt(at);
                switch (step) {
                    case 'T' -> rig.send(only("charge.refunded", events));
                    case 'E' -> rig.send(only("refund.created", events));
                    case 'F' -> rig.send(failure);
                    case 'N' -> report("succeeded", payment, refund);
                    case 'X' -> report("failed", payment, refund);
                    default -> assertThat(rig.node.keyed("/v1/refunds", order + "-refund",
                            "{'payment':'" + payment + "','refund':'" + refund.getId() + "','amount':2000}").status())
                            .as(order).isEqualTo(order.matches(".*F.*Q.*") ? 422 : 201);
                }
                assertThat(rig.available(order)).as("after %s of %s", step, order).isIn(2_500L, 4_500L);
            }
            assertThat(rig.available(order)).as(order).isEqualTo(left);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "own"})
    void aRequestForAnotherRefundExplainsNothing(String label) {
        Sale sale = sale().pay();
        rig.push();
        rig.node.keyed("/v1/refunds", "refund",
                "{'payment':'" + id + (label.isEmpty() ? "" : "','refund':'" + label) + "','amount':500}");
        sale.refund(500, "succeeded", label.isEmpty() ? Map.of() : Map.of("payledger_refund", label));
        rig.push();
        sale.refund(2_000);
        pushOnly("charge.refunded");
        expect("succeeded 7500", "unmatched");
    }

    @Test
    void itsOwnEventSettlesItsExceptionThoughTheTotalIsRepeated() {
        Sale sale = sale().pay();
        rig.push();
        sale.refund(2_000);
        List<Event> events = rig.account.take();
        rig.send(only("charge.refunded", events));
        expect("succeeded 8000", "unmatched");
        assertThat(rig.node.get("/v1/payments/" + id + "/timeline").json().findValuesAsString("amount_unlisted"))
                .containsExactly("2000");
        rig.send(events);
        expect("succeeded 8000");
    }

    @Test
    void aNodeThatWasPausedWithTheTotalDoesNotBringItBack() {
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            String key = "shop-" + calls;
            rig.payByCard(key, 5_000);
            Sale sale = rig.sale(key, 5_000).pay();
            sale.finish(sale.refund(2_000, "succeeded", Map.of()), false);
            List<Event> events = rig.account.take();
            paused = rig.sendPausing(only("charge.refunded", events).getFirst(), calls, () -> rig.send(events));
            assertThat(rig.available(key)).as(key).isEqualTo(5_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWaitsForAPaymentThatKeepsItsFee(boolean onHold) {
        rig.node.post("/v1/accounts", "{'id':'shop','kind':'merchant','currency':'USD'}");
        String hold = onHold ? rig.hold("shop", 5_000) : "";
        rig.sale("shop", 5_000).pay().refund(5_000);
        pushOnly("charge.refunded");
        String terms = "'amount':5000,'fee':100,'keep_fee':true}";
        assertThat(rig.node
                .keyed(onHold ? "/v1/holds/" + hold + "/capture" : "/v1/payments", onHold ? "capture" : "shop",
                        onHold ? "{" + terms : "{'processor':'stripe','merchant':'shop','currency':'USD'," + terms)
                .status())
                .isEqualTo(201);
        assertThat(rig.node.get("/v1/accounts/shop").json().required("owed").asLong()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"false, 8000", "true, 10000"})
    void oneWhoseExceptionWasClosedBeforeVersion9IsLeftToTheOperator(boolean closes, long left)
            throws IOException, InterruptedException {
        restart(false, false, RuleVersion.V0_8);
        rig.ledger.announce(RuleVersion.V0_8.number());
        sale().pay().refund(2_000);
        List<Event> total = only("charge.refunded", rig.account.take());
        rig.send(total);
        expect("succeeded 10000", "unmatched");
        if (closes) closeFirstException();
        rig.finalizeUpgrade();
        rig.send(total);
        rig.send(total);
        assertThat(rig.node.balance("k")).isEqualTo(left);
        assertThat(rig.exceptions()).hasSize(closes ? 0 : 1);
    }
}
