package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.testkit.KnownIssue;
import tools.jackson.databind.JsonNode;

/** A charge fails or is released, with refunds of its own, and another may collect the payment. */
class StripeBouncesTest extends StripeScript {
    StripeBouncesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    @KnownIssue(symptom = "Expected size: 1 but was: 0")
    void aSearchFindsABouncedDebitWhoseSubmissionWasNeverHeardOf() {
        Sale sale = sale().submitDebit().succeed();
        pushOnly("charge.succeeded");
        sale.bounce();
        pushOnly("charge.failed");
        assertThat(rig.node.get("/v1/payments?charge=" + sale.charge.getId()).json().required("data")).singleElement()
                .matches(payment -> payment.required("id").asString().equals(id));
    }

    @ParameterizedTest
    @ValueSource(strings = {"label", "stripe's id", "no id"})
    void aRefundThatFailedWithItsDebitStaysFailedAndHidesNoRefundOfTheCard(String recordedUnder) throws IOException {
        restart(false, false);
        Sale sale = sale().submitDebit();
        var refund = sale.refund(3_000, "pending", labelFor(recordedUnder));
        record(recordedUnder, refund);
        sale.bounce().finish(refund, false);
        sale.pay();
        rig.push();
        expect("succeeded 10000");
        assertThat(rig.node.get("/v1/payments/" + id).json().required("refunds")).singleElement().satisfies(line -> {
            assertThat(line.required("status").asString()).isEqualTo("failed");
            assertThat(line.has("reported")).isFalse();
        });

        var again = sale.refund(3_000);
        pushOnly("charge.refunded");
        expect("succeeded 7000", "unmatched");
        sale.finish(again, true);
        rig.push();
        expect("succeeded 7000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundThatWasPaidBeforeItsChargeFailedIsListedUntilItComesBack(boolean reversed) {
        Sale sale = sale().submitDebit().succeed();
        var refund = sale.refund(3_000);
        sale.bounce().pay();
        List<Event> events = rig.account.take();
        rig.send(reversed ? events.reversed() : events);
        expect("succeeded 10000", "excess");
        sale.finish(refund, false);
        rig.push();
        expect("succeeded 10000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"label", "stripe's id", "no id"})
    void aRefundPaidBeforeItsChargeFailedLeavesOnlyAnExcessThoughItWasRecorded(String recordedUnder) {
        Sale sale = sale().submitDebit().succeed();
        var refund = sale.refund(3_000, "succeeded", labelFor(recordedUnder));
        record(recordedUnder, refund);
        sale.bounce();
        rig.push();
        expect("failed 0", "excess");
        List<JsonNode> listed = rig.exceptions();
        assertThat(listed.getFirst().required("detail").asString()).contains("paid out 3000 USD");

        sale.pay();
        rig.push();
        expect("succeeded 10000", "excess");
        assertThat(rig.exceptions()).isEqualTo(listed);
        assertThat(rig.node.get("/v1/payments/" + id).json().required("refunds")).singleElement()
                .extracting(line -> line.required("status").asString()).isEqualTo("succeeded");

        sale.finish(refund, false);
        rig.push();
        expect("succeeded 10000");
    }

    /** Release 0.4.0 filed such a refund as one that had moved nothing, and told the ledger only of the charge. */
    @ParameterizedTest
    @CsvSource({"false, succeeded 10000", "true, succeeded 7000"})
    void aRefundThatVersion4KeptFromTheLedgerIsListedByTheBackfill(boolean recorded, String state)
            throws IOException, InterruptedException {
        restart(false, false, RuleVersion.V0_4);
        rig.ledger.announce(RuleVersion.V0_4.number());
        Sale sale = sale().submitDebit().succeed();
        rig.push();
        var refund = sale.refund(3_000);
        rig.account.take();
        if (recorded) record("no id", refund);
        sale.bounce();
        rig.push();
        fileInSilence(sale, refund);
        sale.pay();
        rig.push();
        expect(state);

        rig.finalizeUpgrade();
        expect(state, "excess");
        assertThat(rig.exceptions()).singleElement().satisfies(listed -> {
            assertThat(listed.toString()).contains("paid out 3000 USD", refund.getId());
            assertThat(listed.toString().contains("recorded")).isEqualTo(recorded);
        });
        sale.finish(refund, false);
        rig.push();
        expect("succeeded 10000");
    }

    @Test
    void aRefundThatVersion4KeptFromTheLedgerIsListedThoughItsPaymentIsMadeAfterTheUpgrade()
            throws IOException, InterruptedException {
        restart(false, false, RuleVersion.V0_4);
        rig.ledger.announce(RuleVersion.V0_4.number());
        Sale sale = rig.sale("late", 10_000).submitDebit().succeed();
        var refund = sale.refund(3_000);
        sale.bounce();
        pushOnly("charge.failed");
        fileInSilence(sale, refund);
        rig.finalizeUpgrade();
        rig.pay("late", 10_000);
        rig.tendUntil(() -> !rig.exceptions().isEmpty());
        assertThat(rig.exceptionKinds()).containsExactly("excess");
        assertThat(rig.exceptions()).singleElement().asString().contains("paid out 3000 USD", refund.getId());
        assertThat(rig.state("late")).isEqualTo("failed 0");
    }

    private void fileInSilence(Sale sale, Refund refund) {
        var opened = new ChargeFiles().open(rig.background, "", sale.charge.getId());
        opened.file.add(Sighting.of(Sighting.Kind.REFUND, StripeApi.read(refund.toJson().getBytes(UTF_8)),
                Envelope.of(StripeApi.read("{\"type\":\"refund.created\"}".getBytes(UTF_8)))));
        assertThat(opened.save()).isTrue();
    }

    @Test
    void aRefundThatWasListedAndClosedIsNotListedAgainByTheBackfill() throws IOException, InterruptedException {
        restart(false, false, RuleVersion.V0_4);
        rig.ledger.announce(RuleVersion.V0_4.number());
        Sale sale = sale().submitDebit().succeed();
        sale.refund(3_000);
        sale.bounce().pay();
        rig.push();
        closeFirstException();
        record("no id", sale.refund(3_000));
        rig.finalizeUpgrade();
        assertThat(rig.exceptions()).noneMatch(one -> one.required("kind").asString().equals("excess"));
    }

    @Test
    void aPayoutThatVersion5ListedIsNotListedAgainByItsEventsAfterTheUpgrade()
            throws IOException, InterruptedException {
        restartBeforeFinalizing();
        Sale sale = sale().submitDebit().succeed();
        sale.refund(3_000);
        sale.withdraw(sale.inquire(2_000), "lost");
        sale.bounce();
        List<Event> events = rig.account.take();
        rig.send(events);
        List<JsonNode> listed = rig.exceptions();
        rig.finalizeUpgrade();
        rig.send(events);
        assertThat(rig.exceptions()).hasSize(2).isEqualTo(listed);
    }

    @Test
    void aDisputeThatWasPaidBeforeItsChargeFailedIsListedUntilItIsWon() {
        Sale sale = sale().submitDebit().succeed();
        var dispute = sale.withdraw(sale.inquire(3_000), "lost");
        sale.bounce();
        rig.push();
        expect("failed 0", "excess");
        sale.close(dispute, "won", 3_000);
        rig.push();
        expect("failed 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"label", "stripe's id", "no id"})
    void aRequestThatOnlyReleasedAnAuthorisationTakesNothingOfTheNextCharge(String recordedUnder) {
        Sale sale = sale().authorize();
        rig.push();
        record(recordedUnder, sale.release(labelFor(recordedUnder)));
        rig.push();
        expect("failed 0");
        sale().pay();
        rig.push();
        expect("succeeded 10000");
    }

    @Test
    void aRefundRequestThatMayBeForAReleaseOrForTheNextChargeIsListed() {
        sale().authorize().release(Map.of());
        List<Event> late = rig.account.take();
        rig.node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':10000}");
        sale().pay();
        rig.push();
        rig.send(late);
        expect("succeeded 0", "contradiction");
        assertThat(rig.exceptions()).singleElement().asString().contains(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"label", "no id"})
    void theContradictionOfALateReleaseIsWithdrawnOnceTheRequestsOwnNoticeHasCome(String recordedUnder) {
        sale().authorize().release(Map.of());
        List<Event> late = rig.account.take();
        Sale next = sale().pay();
        rig.push();
        record(recordedUnder, next.refund(10_000, "succeeded", labelFor(recordedUnder)));
        List<Event> own = rig.account.take();
        rig.send(late);
        expect("succeeded 0", "contradiction");
        rig.send(own);
        expect("succeeded 0");
        rig.send(late);
        expect("succeeded 0");
    }

    @Test
    void aLateReleaseLeavesNothingListedOnceAnotherReleaseHasEndedTheRequest() {
        sale().authorize().release(Map.of());
        record("label", sale().authorize().release(labelFor("label")));
        List<Event> late = rig.account.take();
        sale().pay();
        rig.push();
        rig.send(late);
        expect("succeeded 10000");
    }

    @Test
    void whatAFailedChargePaidOutIsNoRequestThatAReleaseMayBe() {
        Sale debit = sale().submitDebit().succeed();
        debit.refund(10_000);
        debit.bounce();
        rig.push();
        sale().authorize().release(Map.of());
        List<Event> late = rig.account.take();
        sale().pay();
        rig.push();
        rig.send(late);
        expect("succeeded 10000", "excess");
    }

    @Test
    void cancelingAnIntentFromAnEarlierUseOfAKeyFailsNoPayment() {
        Sale abandoned = rig.sale("again", 700);
        abandoned.intent.setCreated(rig.account.second);
        rig.ledger.skip(Duration.ofDays(33));
        rig.account.second += Duration.ofDays(33).toSeconds();
        rig.pay("again", 10_000);
        abandoned.cancel();
        rig.push();
        assertThat(rig.state("again")).isEqualTo("pending 10000");
        assertThat(rig.exceptionKinds()).containsExactly("unmatched");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldChargeThatOnlyItsIntentsLateSuccessTellsOfCollectsNoNewPayment(boolean withApi) throws IOException {
        restart(withApi, false);
        rig.pay("again", 10_000);
        Sale old = rig.sale("again", 10_000).submitDebit();
        rig.account.take();
        rig.ledger.skip(Duration.ofDays(33));
        rig.account.second += Duration.ofDays(33).toSeconds();
        // A shard forgets a key only once an entry has moved its clock.
        IntStream.range(0, 9).forEach(i -> rig.pay("later" + i, 1));
        rig.node.keyed("/v1/transfers", "funds",
                "{'from':'funding:USD','to':'c-again','amount':10000,'currency':'USD'}");
        rig.node.keyed("/v1/payments", "again",
                "{'customer':'c-again','merchant':'again','amount':10000,'fee':0,'currency':'USD'}");
        old.succeed();
        pushOnly("payment_intent.succeeded");
        assertThat(rig.state("again")).isEqualTo("pending 20000");
        assertThat(rig.exceptionKinds()).containsExactly("unmatched");
    }

    @Test
    void aBouncedDebitKeepsItsOwnAmountAndAgeThoughItsIntentWasRaisedAndCanceled() {
        Sale sale = sale();
        sale.intent.setCreated(rig.account.second - 3_600);
        sale.submitDebit();
        rig.push();
        sale.bounce();
        List<Event> late = rig.account.take();
        sale.intent.setAmount(10_500L);
        sale.cancel();
        rig.push();
        rig.send(late);
        expect("failed 0");
        assertThat(rig.file(sale).state()).extracting(ChargeState::amount, ChargeState::created)
                .containsExactly(10_000L, sale.charge.getCreated() * 1_000_000);
        assertThat(rig.node.get("/v1/payments/" + id + "/timeline").body()).contains("payment.failed")
                .doesNotContain(":10500");
    }

    private static Map<String, String> labelFor(String recordedUnder) {
        return recordedUnder.equals("label") ? Map.of("payledger_refund", "own") : Map.of();
    }

    private void record(String under, Refund refund) {
        String name = under.equals("no id")
                ? ""
                : ",'refund':'" + (under.equals("label") ? "own" : refund.getId()) + "'";
        assertThat(rig.node.keyed("/v1/refunds", "r",
                "{'payment':'" + id + "','amount':" + refund.getAmount() + name + "}").status()).isEqualTo(201);
    }
}
