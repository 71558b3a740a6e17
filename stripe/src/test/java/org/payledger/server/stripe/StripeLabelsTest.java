package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import com.stripe.model.RefundCollection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An object's label names another payment than its charge's. */
@Tag("slow")
class StripeLabelsTest extends StripeScript {
    private static final Map<String, String> OTHER = Map.of("payledger_key", "other");

    StripeLabelsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @CsvSource({"false, false, false", "false, false, true", "false, true, false", "false, true, true",
            "true, false, true", "true, true, false"})
    void aRefundForAnotherPaymentIsListedAndTakenOnceInAnyOrder(boolean withApi, boolean chargeByKey,
            boolean refundByKey) throws IOException {
        restart(withApi, false);
        for (int seed = 0; seed < 12; seed++) {
            String first = "first-" + seed;
            String second = "second-" + seed;
            Sale sale = new Sale(rig.account, 6_000, "usd", label(first, rig.pay(first, 6_000), chargeByKey)).pay();
            String secondId = rig.pay(second, 4_000);
            rig.node.keyed("/v1/refunds", "r" + seed, "{'payment':'" + secondId + "','amount':3000,'refund':'r'}");
            Refund refund = sale.refund(3_000, "succeeded", label(second, secondId, refundByKey));
            sendTwiceShuffled(seed);
            assertThat(List.of(rig.state(first), rig.state(second))).as("seed %d", seed)
                    .containsExactly("succeeded 6000", "pending 1000");
            assertThat(listedUnder(sale)).singleElement().asString().startsWith("contradiction")
                    .contains(refund.getId(), refundByKey ? second : secondId, "is not applied");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, true"})
    void aDisputeForAnotherPaymentIsListedAndMovesNothingInAnyOrder(boolean withApi, boolean byKey)
            throws IOException {
        restart(withApi, false);
        String other = rig.pay("other", 4_000);
        for (int seed = 0; seed < 12; seed++) {
            rig.pay("own-" + seed, 6_000);
            Sale sale = rig.sale("own-" + seed, 6_000).pay();
            var dispute = sale.inquire(3_000);
            dispute.setMetadata(label("other", other, byKey));
            sale.withdraw(dispute, "needs_response");
            sendTwiceShuffled(seed);
            assertThat(List.of(rig.state("own-" + seed), rig.state("other"))).as("seed %d", seed)
                    .containsExactly("succeeded 6000", "pending 4000");
            assertThat(listedUnder(sale)).singleElement().asString().contains(dispute.getId());
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aChargeOrIntentWithASecondLabelIsListedAndCollectsOnePayment(boolean onIntent, boolean byKey) {
        for (int seed = 0; seed < 12; seed++) {
            rig.pay("first-" + seed, 6_000);
            Sale sale = rig.sale("first-" + seed, 6_000).authorize();
            Map<String, String> label = label("second-" + seed, rig.pay("second-" + seed, 6_000), byKey);
            if (onIntent) sale.intent.setMetadata(label);
            if (!onIntent) sale.charge.setMetadata(label);
            sale.capture(6_000).refund(1_000);
            sendTwiceShuffled(seed);
            assertThat(List.of(rig.state("first-" + seed), rig.state("second-" + seed))).as("seed %d", seed)
                    .containsExactlyInAnyOrder("succeeded 5000", "pending 6000");
            assertThat(listedUnder(sale)).singleElement().asString().startsWith("contradiction");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"thin", "fetched", "embedded"})
    void aRefundForAnotherPaymentMovesNothingHoweverItIsHeardOf(String way) {
        rig.pay("other", 4_000);
        Sale sale = sale().pay();
        Refund refund = sale.refund(3_000, "succeeded", OTHER);
        switch (way) {
            case "thin" -> rig.thin("refund.created", refund.getId());
            case "fetched" -> pushOnly("charge.refunded");
            default -> {
                sale.charge.setRefunds(new RefundCollection());
                sale.charge.getRefunds().setData(List.of(refund));
                rig.account.emit("charge.updated", sale.charge);
                pushOnly("charge.updated");
            }
        }
        expect("succeeded 10000", "contradiction");
        assertThat(rig.state("other")).isEqualTo("pending 4000");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aRefundIsAppliedOnceItsLabelIsCorrectedOrRemoved(boolean removed, boolean reversed) {
        rig.pay("other", 4_000);
        Refund refund = sale().pay().refund(3_000, "succeeded", OTHER);
        relabel(refund, removed ? Map.of() : Map.of("payledger_payment", id));
        List<Event> events = rig.account.take();
        rig.send(reversed ? events.reversed() : events);
        expect("succeeded 7000");
    }

    @Test
    void aRefundThatCountedBeforeItGotAnotherPaymentsLabelIsListedAndStillFollowed() {
        rig.pay("other", 4_000);
        Sale sale = sale().pay();
        Refund refund = sale.refund(3_000);
        relabel(refund, OTHER);
        rig.push();
        expect("succeeded 7000", "contradiction");
        assertThat(listedUnder(sale)).singleElement().asString().contains(refund.getId(), "already counts");
        sale.finish(refund, false);
        rig.push();
        expect("succeeded 10000", "contradiction");
    }

    @Test
    void theFailureOfARefundForAnotherPaymentIsListedThoughThatRefundWasClosed() {
        Sale sale = sale().pay();
        Refund refund = sale.refund(3_000, "succeeded", OTHER);
        rig.push();
        closeFirstException();
        sale.finish(refund, false);
        rig.push();
        assertThat(listedUnder(sale)).singleElement().asString().contains("refund.failed");
    }

    @Test
    void aRefundForAnotherPaymentDoesNotWaitWithAChargeWhosePaymentIsLate() {
        rig.sale("late", 6_000).pay().refund(3_000, "succeeded", Map.of("payledger_payment", id));
        rig.push();
        rig.pay("late", 6_000);
        assertThat(rig.state("late")).isEqualTo("succeeded 6000");
        expect("pending 10000", "contradiction");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLabelledRefundIsListedUntilItsChargeNamesAPayment(boolean ignoreUnnamed) throws IOException {
        restart(false, ignoreUnnamed);
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of()).pay();
        sale.refund(3_000, "succeeded", Map.of("payledger_payment", id));
        rig.push();
        expect("pending 10000", "unmatched");
        sale.charge.setMetadata(Map.of("payledger_key", "k"));
        rig.account.emit("charge.updated", sale.charge);
        rig.push();
        expect("succeeded 7000");
    }

    @Test
    void aRefundsLabelIsEnoughIfItsPaymentIsBoundToThatCharge() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        rig.push();
        rig.replaceFile(sale, ChargeFile.Stored.EMPTY);
        sale.refund(3_000, "succeeded", Map.of("payledger_key", "k"));
        pushOnly("refund.created");
        expect("succeeded 7000");
    }

    @Test
    void aMistypedIdOnARefundContradictsNothing() {
        sale().pay().refund(3_000, "succeeded", Map.of("payledger_payment", "pay_typo"));
        rig.push();
        expect("succeeded 7000");
    }

    private static Map<String, String> label(String key, String id, boolean byKey) {
        return byKey ? Map.of("payledger_key", key) : Map.of("payledger_payment", id);
    }

    private void relabel(Refund refund, Map<String, String> metadata) {
        Map<String, String> before = refund.getMetadata();
        refund.setMetadata(metadata);
        rig.account.emit("refund.updated", refund, Map.of("metadata", before));
    }

    private void sendTwiceShuffled(int seed) {
        List<Event> events = rig.account.take();
        if (seed > 0) Collections.shuffle(events, new Random(seed));
        rig.send(events);
        rig.send(events);
    }

    private List<String> listedUnder(Sale sale) {
        return rig.exceptions().stream().filter(one -> one.required("subject").asString().equals(sale.charge.getId()))
                .map(one -> one.required("kind").asString() + ": " + one.required("detail").asString()).toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChargesWrongLabelIsListedOnlyWhileItBearsIt(boolean inOrder) {
        rig.pay("other", 10_000);
        Sale sale = sale().pay();
        rig.push();
        sale.relabel(OTHER).relabel(Map.of("payledger_key", "k"));
        List<Event> edits = rig.account.take();
        rig.send(inOrder ? edits : edits.reversed());
        expect("succeeded 10000");
        sale.relabel(OTHER);
        rig.push();
        rig.send(edits);
        expect("succeeded 10000", "contradiction");
    }
}
