package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import com.stripe.model.RefundCollection;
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

/** Only money that Stripe is known to have captured is confirmed, and what it released is taken off once. */
class StripeCapturesTest extends StripeScript {
    private static final String CARD = "card";

    StripeCapturesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    private Sale cardSale(boolean withApi) throws IOException {
        return cardSale(withApi, RuleVersion.LATEST);
    }

    private Sale cardSale(boolean withApi, RuleVersion version) throws IOException {
        restart(withApi, false, version);
        rig.ledger.announce(version.number());
        id = rig.payByCard(CARD, 10_000);
        return rig.sale(CARD, 10_000);
    }

    private void expectCard(String status, long available, String... exceptions) {
        assertThat(rig.state(CARD)).startsWith(status);
        assertThat(rig.available(CARD)).isEqualTo(available);
        assertThat(rig.exceptionKinds().stream().distinct()).as("%s", rig.exceptions()).containsExactly(exceptions);
    }

    private int record(String key, long amount, String refund) {
        return rig.node.keyed("/v1/refunds", key, "{'payment':'" + id + "','amount':" + amount
                + (refund.isEmpty() ? "" : ",'refund':'" + refund + "'") + "}").status();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRefundOrDisputeThatOvertakesAPartialCaptureConfirmsNoMoreThanThat(boolean withApi, boolean isRefund)
            throws IOException {
        Sale sale = cardSale(withApi).authorize();
        rig.push();
        sale.capture(3000);
        List<Event> late = rig.account.take();
        if (isRefund) sale.refund(500, "succeeded", Map.of("payledger_key", CARD));
        else
            sale.withdraw(sale.inquire(500), "needs_response");
        pushOnly("refund.created", "charge.dispute.funds_withdrawn");
        if (withApi) expectCard("succeeded", 2500);
        else
            expectCard("pending", 0, "unmatched");
        rig.send(late);
        expectCard("succeeded", 2500);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCanceledRefundLeavesADebitPendingUntilItEnds(boolean withApi, boolean paid) throws IOException {
        Sale sale = cardSale(withApi).submitDebit();
        rig.push();
        Refund refund = sale.refund(500, "canceled", Map.of());
        assertThat(record("back", 500, refund.getId())).isEqualTo(201);
        pushOnly("refund.created");
        expectCard("pending", 0);
        if (paid) sale.succeed();
        else
            sale.bounce();
        rig.push();
        expectCard(paid ? "succeeded" : "failed", paid ? 10_000 : 0);
    }

    @Test
    void aRefundThatIsPaidWhileADebitIsUnderWayDoesNotConfirmIt() throws IOException {
        Sale sale = cardSale(true).submitDebit();
        sale.refund(500);
        rig.push();
        expectCard("pending", 0, "unmatched");
        sale.succeed();
        rig.push();
        expectCard("succeeded", 9500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSuccessThatGivesNoTotalIsLookedUpOrListed(boolean withApi) throws IOException {
        Sale sale = cardSale(withApi).authorize().capture(3000);
        List<Event> late = rig.account.take();
        sale.intent.setAmountReceived(null);
        sale.tell("succeeded", "succeeded");
        rig.push();
        if (withApi) expectCard("succeeded", 3000);
        else
            expectCard("pending", 0, "unmatched");
        rig.send(late);
        expectCard("succeeded", 3000);
    }

    @Test
    void aRefundThatNamesNoChargeConfirmsNothingAndCountsOnceItIsSentAgain() throws IOException {
        Sale sale = cardSale(false).authorize().capture(3000);
        List<Event> late = rig.account.take();
        Refund refund = sale.refund(500, "succeeded", Map.of("payledger_key", CARD));
        rig.account.take();
        refund.setCharge(null);
        rig.account.emit("refund.created", refund);
        List<Event> early = rig.account.take();
        rig.send(early);
        expectCard("pending", 0, "unmatched");
        rig.send(late);
        rig.send(early);
        expectCard("succeeded", 2500);
    }

    @Test
    void aLabelledReleaseThatOvertakesItsChargeIsNoRefund() throws IOException {
        Sale sale = cardSale(false).authorize();
        pushOnly("payment_intent.amount_capturable_updated");
        sale.release(Map.of("payledger_key", CARD));
        pushOnly("refund.created");
        expectCard("pending 10000", 0, "unmatched");
        sale.cancel();
        rig.push();
        expectCard("failed", 0);
        assertThat(rig.node.get("/v1/payments/" + id).json().path("refunds")).isEmpty();
    }

    @Test
    void aPartialReleaseThatWasRecordedAsARefundIsTakenOnce() throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        assertThat(record("rest", 4000, sale.lastRefund.getId())).isEqualTo(201);
        rig.push();
        expectCard("succeeded", 6000);
    }

    @ParameterizedTest
    @CsvSource({"V0_6, true", "V0_6, false", "V0_7, true", "V0_7, false"})
    void aRequestWithNoIdThatMayBeTheReleaseCountsAndIsListedUntilStripeTells(RuleVersion version, boolean isRelease)
            throws IOException {
        Sale sale = cardSale(true, version).authorize().captureWithOldSdk(6000);
        assertThat(record("rest", 4000, "")).isEqualTo(201);
        rig.push();
        expectCard("succeeded", 2000, "contradiction");
        if (isRelease)
            sale.label(sale.lastRefund, rig.node.get("/v1/payments/" + id).json().at("/refunds/0/id").asString());
        else
            sale.refund(4000);
        rig.push();
        expectCard("succeeded", isRelease ? 6000 : 2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartialReleaseCannotBeRecordedAfterwardsButARefundOfItsAmountCan(boolean withId)
            throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        rig.push();
        assertThat(record("rest", 4000, withId ? sale.lastRefund.getId() : "")).isEqualTo(422);
        expectCard("succeeded", 6000);
        assertThat(record("back", 4000, "own")).isEqualTo(201);
        sale.refund(4000, "succeeded", Map.of("payledger_refund", "own"));
        rig.push();
        expectCard("succeeded", 2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRequestForTheRestOfACaptureFromBeforeTheUpgradeIsListedUntilAnEventDecides(boolean isRelease)
            throws IOException, InterruptedException {
        Sale sale = cardSale(true, RuleVersion.V0_6).authorize().captureWithOldSdk(6000);
        List<Event> old = rig.account.take();
        rig.send(old);
        rig.finalizeUpgrade();
        record("rest", 4000, isRelease ? sale.lastRefund.getId() : "own");
        expectCard("succeeded", 2000, "contradiction");
        rig.send(List.of(old.getLast()));
        expectCard("succeeded", isRelease ? 6000 : 2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTrueRefundOfTheRestFromBeforeTheUpgradeIsNotListed(boolean hasRelease)
            throws IOException, InterruptedException {
        Sale sale = cardSale(true, RuleVersion.V0_6).authorize();
        (hasRelease ? sale.captureWithOldSdk(6000) : sale.capture(6000)).refund(4000);
        rig.push();
        finalizeAndWalk(sale.lastRefund);
        expectCard("succeeded", 2000);
    }

    @Test
    void norIsOneWhoseEventsCameBeforeItsPayment() throws IOException, InterruptedException {
        cardSale(false, RuleVersion.V0_6).pay();
        Refund refund = rig.sale("late", 10_000).authorize().capture(6000).refund(4000);
        rig.push();
        rig.payByCard("late", 10_000);
        finalizeAndWalk(refund);
        assertThat(rig.available("late")).isEqualTo(2000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aReleaseThatWasCountedBeforeTheUpgradeIsListed() throws IOException, InterruptedException {
        Sale sale = cardSale(false, RuleVersion.V0_6).authorize().captureWithOldSdk(6000);
        pushOnly("charge.captured", "charge.refunded");
        sale.lastRefund.setMetadata(Map.of("payledger_key", CARD));
        rig.account.emit("refund.created", sale.lastRefund);
        rig.push();
        finalizeAndWalk(sale.lastRefund);
        expectCard("succeeded", 2000, "contradiction");
    }

    private void finalizeAndWalk(Refund refund) throws InterruptedException {
        rig.finalizeUpgrade();
        rig.tendUntil(() -> rig.node.get("/v1/payments?refund=" + refund.getId()).status() == 200);
    }

    @Test
    void aRecordedRefundThatOvertakesAReleaseOfItsAmountDoesNotFail() throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        List<Event> first = rig.account.take();
        rig.send(first.stream().filter(event -> !event.getType().equals("refund.created")).toList());
        String refund = sale.refund(4000).getId();
        record("back", 4000, refund);
        rig.push();
        assertThat(rig.available(CARD)).isEqualTo(2000);
        rig.send(first);
        expectCard("succeeded", 2000);
        assertThat(rig.node.get("/v1/payments/" + id).json().required("refunds"))
                .filteredOn(line -> line.required("status").asString().equals("succeeded"))
                .extracting(line -> line.required("id").asString()).containsExactly(refund);
    }

    @Test
    void aReleaseThatIsLabelledLaterStaysARelease() throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        record("rest", 4000, "own");
        pushAs("req_capture", "charge.captured");
        sale.label(sale.lastRefund, "own");
        pushAs("req_edit", "refund.updated");
        expectCard("succeeded", 6000);
        rig.account.emit("refund.updated", sale.lastRefund);
        rig.push();
        expectCard("succeeded", 6000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"payledger_key", "payledger_refund"})
    void aReleaseThatIsLabelledBeforeItsThinEventComesStaysARelease(String field) throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        sale.lastRefund.setMetadata(Map.of(field, CARD));
        rig.thin("charge.captured", sale.charge.getId());
        rig.thin("refund.created", sale.lastRefund.getId());
        expectCard("succeeded", 6000);
        rig.thin("refund.created", sale.refund(4000, "succeeded", Map.of("payledger_refund", "own")).getId());
        expectCard("succeeded", 2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReleaseThatIsGivenItsPaymentsLabelStaysOneAtItsNextEvent(boolean inOrder)
            throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        sale.lastRefund.setMetadata(Map.of("payledger_key", CARD));
        rig.account.emit("refund.updated", sale.lastRefund);
        rig.send(inOrder ? rig.account.take() : rig.account.take().reversed());
        expectCard("succeeded", 6000);
    }

    @Test
    void aReleaseThatAnEarlierVersionFiledAsARefundIsPutRightByTheNextEvent() throws IOException {
        Sale sale = cardSale(true).authorize().captureWithOldSdk(6000);
        pushOnly("charge.captured");
        sale.lastRefund.setMetadata(Map.of("payledger_key", CARD));
        rig.account.emit("refund.created", sale.lastRefund);
        rig.answers = _ -> "404";
        rig.push();
        assertThat(rig.available(CARD)).isEqualTo(2000);
        rig.answers = rig.account::answer;
        rig.thin("charge.updated", sale.charge.getId());
        expectCard("succeeded", 6000);
    }

    /** Sends the new events, of which those of one type name an API request. */
    private void pushAs(String cause, String type) {
        var request = new Event.Request();
        request.setId(cause);
        List<Event> events = rig.account.take();
        events.stream().filter(event -> event.getType().equals(type)).forEach(event -> event.setRequest(request));
        rig.send(events);
    }

    @Test
    void aReleaseThatOnlyTheCapturesEventListsCannotBeRecorded() throws IOException {
        Sale sale = cardSale(false).authorize().captureWithOldSdk(6000);
        rig.account.take();
        sale.charge.setRefunds(new RefundCollection());
        sale.charge.getRefunds().setData(List.of(sale.lastRefund));
        rig.account.emit("charge.captured", sale.charge, Map.of("amount_captured", 0, "amount_refunded", 0));
        rig.push();
        assertThat(record("rest", 4000, sale.lastRefund.getId())).isEqualTo(422);
        expectCard("succeeded", 6000);
    }
}
