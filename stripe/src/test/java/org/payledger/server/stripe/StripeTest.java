package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.stripe.StripeRig.OLD_SECRET;
import static org.payledger.server.stripe.StripeRig.SECRET;
import static org.payledger.server.stripe.StripeRig.signature;

import com.stripe.exception.StripeException;
import com.stripe.model.Event;
import com.stripe.model.Refund;
import com.stripe.net.Webhook;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.Notification;
import org.payledger.server.http.Json;
import org.payledger.testkit.KnownIssue;
import tools.jackson.databind.node.ObjectNode;

/** Signatures, captures and refunds. */
class StripeTest extends StripeScript {
    StripeTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    void onlyFreshSignaturesOfLiveSecretsPass() throws StripeException {
        sale().pay();
        String body = rig.account.take().getLast().toJson();
        long now = Webhook.Util.getTimeNow();
        assertThat(List.of(rig.send(body, now, signature("whsec_other", now, body)),
                rig.send(body + " ", now, signature(SECRET, now, body)),
                rig.send(body, now, signature(SECRET, now, body).replace("v1", "v0")),
                rig.send(body, now - 400, signature(SECRET, now - 400, body)),
                rig.send(body, now + 400, signature(SECRET, now + 400, body)))).containsOnly("401 unauthorized");
        assertThat(rig.node.call("POST", StripeRig.PATH, body).status()).isEqualTo(401);
        expect("pending 10000");

        String rotating = signature("whsec_other", now, body) + "," + signature(OLD_SECRET, now, body) + ",v0=00";
        assertThat(Webhook.constructEvent(body, "t=" + now + "," + rotating, OLD_SECRET).getType()).isNotNull();
        assertThat(rig.send(body, now, rotating)).isEqualTo("200 applied");
        expect("succeeded 10000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChargeThatHasNoFileDoesNotGoToALaterUseOfItsKey(boolean labelled) {
        Sale old = sale().pay();
        rig.account.take();
        rig.ledger.skip(Duration.ofDays(33));
        rig.account.second += Duration.ofDays(33).toSeconds();
        rig.node.keyed("/v1/accounts", "", "{'id':'ann','kind':'customer','currency':'USD','opening_balance':10000}");
        rig.node.keyed("/v1/payments", "k",
                "{'customer':'ann','merchant':'k','amount':10000,'fee':0,'currency':'USD'}");
        old.refund(2500, "succeeded", labelled ? Map.of("payledger_key", "k") : Map.of());
        assertThat(rig.push()).containsOnly("200 exception");
        expect("pending 20000", "unmatched");

        Sale fresh = sale().pay();
        fresh.refund(100);
        List<Event> byKey = rig.account.take();
        assertThat(rig.send(byKey)).containsOnly("200 ignored", "200 exception");
        expect("pending 20000", "unmatched");

        fresh.charge.setMetadata(Map.of("payledger_payment", rig.node.get("/v1/payments?key=k").text("id")));
        rig.account.emit("charge.updated", fresh.charge);
        rig.push();
        expect("succeeded 19900", "unmatched");
        assertThat(rig.exceptions()).asString().doesNotContain(fresh.charge.getId());

        rig.replaceFile(fresh, ChargeFile.Stored.EMPTY);
        assertThat(rig.send(byKey)).as("a charge that its payment is bound to").containsOnly("200 ignored",
                "200 applied");
    }

    @Test
    void anAuthorisationFromDaysBeforeItsPaymentOutlivesTheKey() {
        rig.ledger.skip(Duration.ofDays(40));
        rig.account.second += Duration.ofDays(35).toSeconds();
        Sale sale = rig.sale("late", 500).authorize();
        rig.push();
        rig.pay("late", 500);
        sale.capture(500);
        rig.push();
        rig.ledger.skip(Duration.ofDays(33));
        sale.refund(100);
        assertThat(rig.push()).containsOnly("200 applied");
        assertThat(rig.node.balance("late")).isEqualTo(400);
    }

    @Test
    @KnownIssue(symptom = "answers while another shard is down.* did not: .*503 unavailable")
    void anEventThatNamesAnIdNeedsOnlyItsPaymentsShard() {
        new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).authorize();
        rig.push();
        var payment = rig.background.call(gateway -> gateway.findByKey("k")).join().orElseThrow();
        rig.ledger.down().add(1 - ((Outcome.Applied<Tracked>) payment).value().recorded().shard());
        IntStream.range(0, 8)
                .forEach(_ -> new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).submitDebit());
        assertThat(rig.push()).as("answers while another shard is down").allMatch(answer -> answer.startsWith("200"));
    }

    @Test
    void anEventThatCollectsNeedsOnlyTheShardsOfItsPaymentAndItsIndex() {
        var payment = rig.background.call(gateway -> gateway.findByKey("k")).join().orElseThrow();
        int shard = ((Outcome.Applied<Tracked>) payment).value().recorded().shard();
        List<String> answers = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            rig.ledger.down().clear();
            Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).authorize();
            rig.push();
            if (StripeRig.shardOf(sale) != shard) continue;
            rig.ledger.down().add(1 - shard);
            sale.capture(10_000);
            answers.addAll(rig.push());
        }
        assertThat(answers).isNotEmpty().allMatch(answer -> answer.startsWith("200"));
    }

    @Test
    void aThinEventNeedsNoMoreShardsThanItsFullOne() {
        var payment = rig.background.call(gateway -> gateway.findByKey("k")).join().orElseThrow();
        int other = 1 - ((Outcome.Applied<Tracked>) payment).value().recorded().shard();
        List<String> thin = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            rig.ledger.down().clear();
            Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).authorize();
            rig.push();
            String refund = sale.pay().refund(1).getId();
            List<Event> full = rig.account.take();
            rig.send(full);
            rig.ledger.down().add(other);
            if (rig.send(List.of(full.getLast())).getFirst().startsWith("200"))
                thin.add(rig.thin("refund.updated", refund));
        }
        assertThat(thin).isNotEmpty().allMatch(answer -> answer.startsWith("200"));
    }

    @Test
    void whatMovedNothingIsIgnored() {
        Sale sale = sale().decline().authorize();
        sale.close(sale.inquire(500), "prevented", 0);
        rig.account.emit("customer.created", new com.stripe.model.Customer());
        assertThat(rig.push()).containsOnly("200 ignored");
        rig.account.connected = "acct_1";
        sale().pay();
        List<Event> tests = rig.account.take();
        tests.forEach(event -> event.setLivemode(false));
        assertThat(rig.send(tests)).containsOnly("200 ignored");
        expect("pending 10000");
    }

    @Test
    void aRefundBetweenTwoCapturesCounts() {
        Sale sale = sale().authorize().captureSome(4_000);
        sale.refund(2_500);
        rig.push();
        expect("succeeded 1500");
        sale.capture(5_000);
        rig.push();
        expect("succeeded 6500");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRestOfAPartialCaptureIsNoRefundButOneOfTheSameAmountIs(boolean oldSdk) throws IOException {
        restart(true, false);
        Sale sale = oldSdk ? sale().authorize().captureWithOldSdk(7_000) : sale().authorize().capture(7_000);
        rig.send(rig.account.take().reversed());
        expect("succeeded 7000");
        assertThat(rig.node.get("/v1/payments/" + id).json().required("refunds")).isEmpty();
        sale.refund(3_000);
        rig.push();
        expect("succeeded 4000");
    }

    @Test
    void aRefundThatWasCountedIsNotTakenForAReleaseThatIsLate() throws IOException {
        restart(true, false);
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        Map<Boolean, List<Event>> late = rig.account.take().stream()
                .collect(Collectors.partitioningBy(event -> event.getType().equals("refund.created")));
        rig.send(late.getOrDefault(false, List.of()));
        Refund failing = sale.refund(3_000);
        sale.refund(3_000);
        sale.finish(failing, false);
        rig.push();
        rig.send(late.getOrDefault(true, List.of()));
        expect("succeeded 4000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutTheCapturesEventTheBalanceTransactionTellsAReleaseFromARefund(boolean oldSdk) {
        if (oldSdk) sale().authorize().captureWithOldSdk(7_000);
        else
            sale().authorize().capture(7_000).refund(3_000);
        pushOnly("payment_intent.succeeded", "refund.created");
        expect(oldSdk ? "succeeded 7000" : "succeeded 4000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theReleaseOfAnAuthorisationIsNoRefundEvenWithAReason(boolean withApi) throws IOException {
        restart(withApi, false);
        sale().authorize().cancelWithOldSdk();
        for (Event event : rig.account.take()) {
            ObjectNode json = (ObjectNode) Json.mapper().readTree(event.toJson());
            if (event.getType().equals("refund.created")) json.withObject("/data/object").put("reason", "duplicate");
            rig.send(json.toString());
            assertThat(rig.state("k")).doesNotContain("succeeded");
        }
        expect("failed 0");
        assertThat(rig.node.get("/v1/payments/" + id).json().required("refunds")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelingAfterACaptureReleasesOnlyTheRest(boolean reversed) {
        sale().authorize().captureSome(3_000).cancel();
        List<Event> events = rig.account.take();
        rig.send(reversed ? events.reversed() : events);
        expect("succeeded 3000");
    }

    @Test
    void aThinEventOfAnExpiryFailsThePayment() {
        Sale sale = sale().authorize();
        sale.charge.setPaymentIntent(null);
        assertThat(rig.thin("charge.expired", sale.charge.getId())).isEqualTo("200 applied");
        expect("failed 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefundThatFailedUnderAnOldReleaseStaysFailedAndMayBeTriedAgain(boolean triedAgainFirst) throws IOException {
        restart(true, false, RuleVersion.V0_3);
        Sale sale = sale().pay();
        rig.node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':300,'refund':'own'}");
        sale.finish(sale.refund(300, "succeeded", Map.of("payledger_refund", "own")), false);
        List<Event> repeats = rig.account.take().stream().filter(event -> !event.getType().equals("refund.failed"))
                .toList();
        // This is how release 0.3.0 passed on the failure of a labelled refund.
        var failure = Notice.of(new Fact(Fact.Type.REFUND_FAILED, "own", 300));
        rig.background.call(new Notification(id, false, failure)::deliver).join();
        rig.ledger.follow(RuleVersion.LATEST);
        if (!triedAgainFirst) {
            rig.send(repeats);
            expect("succeeded 10000");
        }
        rig.account.second += 6_000;
        sale.refund(300, "succeeded", Map.of("payledger_refund", "own"));
        rig.push();
        rig.send(repeats);
        expect("succeeded 9700");
    }

    @Test
    void aDebitThatBouncesGoesBackAndMayBeTriedAgain() {
        Sale sale = sale().submitDebit();
        rig.push();
        expect("pending 10000");
        sale.bounce();
        pushOnly("payment_intent.payment_failed");
        expect("failed 0");
        sale.pay();
        rig.push();
        expect("succeeded 10000");
    }

    @Test
    void aHealthyDebitMayTakeDays() throws InterruptedException {
        // These come later on both shards, so a sweep that lists them all has passed the debit.
        IntStream.range(0, 20).forEach(i -> rig.pay("silent" + i, 1));
        sale().submitDebit();
        rig.push();
        rig.ledger.skip(Duration.ofDays(4));
        rig.tendUntil(() -> rig.exceptions().size() >= 20);
        assertThat(rig.exceptions()).asString().contains("pending_too_long").doesNotContain(id);
    }

    @Test
    void anUnrelatedConnectedAccountMovesNothing() {
        rig.account.connected = "acct_other";
        sale().authorize().cancel();
        rig.sale("k", 300).pay().refund(300);
        rig.push();
        assertThat(rig.state("k")).isEqualTo("pending 10000");
        rig.account.connected = "acct_ours";
        new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).pay().refund(100);
        rig.account.connected = "acct_other";
        sale().pay().refund(10_000);
        rig.push();
        assertThat(rig.state("k")).isEqualTo("succeeded 9900");
        assertThat(rig.exceptions()).asString().contains("acct_other");
    }

    @Test
    void theSameKeyAndAmountAreNotEnoughUnlessTheAccountIsListed() {
        rig.account.connected = "acct_other";
        sale().pay().refund(10_000);
        rig.push();
        expect("pending 10000", "unmatched");
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        sale().pay().refund(100);
        rig.push();
        expect("succeeded 9900", "unmatched");
    }

    @Test
    void onlyWhatWasCapturedInThePaymentsCurrencyIsConfirmed() {
        new Sale(rig.account, 10_000, "jpy", Map.of("payledger_key", "k")).pay().refund(300);
        assertThat(rig.push()).contains("200 exception");
        expect("pending 10000", "contradiction");
        rig.sale("k", 100).pay();
        rig.push();
        expect("succeeded 100", "contradiction");
    }

    @Test
    void aSecondChargeAndItsRefundLeaveTheSaleStanding() {
        sale().pay();
        sale().pay().refund(10_000);
        rig.send(rig.account.take().reversed());
        expect("succeeded 10000", "second_charge");
    }

    @Test
    void aRefundCountsOnceWhateverItIsLabelled() {
        Sale sale = sale().pay();
        rig.node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':300,'refund':'own'}");
        Refund refund = sale.refund(300, "succeeded", Map.of("payledger_refund", "typo"));
        sale.label(refund, "own");
        sale.label(refund, "other");
        rig.push();
        expect("succeeded 9700");
        sale.finish(refund, false);
        rig.push();
        expect("succeeded 10000");
    }

    @Test
    void aRefundCountsOnceThoughOnlyTheEditTellsOfItsFormerLabel() {
        Sale sale = sale().pay();
        rig.node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':300,'refund':'own'}");
        sale.label(sale.refund(300, "succeeded", Map.of("payledger_refund", "own")), "other");
        pushOnly("charge.succeeded", "refund.updated");
        expect("succeeded 9700");
    }

    @Test
    void aPendingRefundCountsOnceStripeHasTakenTheMoney() {
        Sale sale = sale().pay();
        rig.push();
        Refund refund = sale.refund(300, "pending", Map.of());
        ObjectNode unfunded = (ObjectNode) Json.mapper().readTree(rig.account.take().getFirst().toJson());
        unfunded.withObject("/data/object").remove("balance_transaction");
        rig.send(unfunded.toString());
        expect("succeeded 10000");
        rig.account.emit("refund.updated", refund);
        rig.push();
        expect("succeeded 9700");
    }

    @Test
    void aChargeThatNamesNoPaymentIsListedUntilItDoes() {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of()).pay();
        sale.refund(300);
        assertThat(rig.push()).containsOnlyOnce("200 ignored");
        expect("pending 10000", "unmatched");
        sale.charge.setMetadata(Map.of("payledger_key", "k"));
        rig.account.emit("charge.updated", sale.charge);
        rig.push();
        expect("succeeded 9700");
    }

    @Test
    void aChargeThatNamesNoPaymentIsIgnoredIfTheAccountIsSharedWithAnotherSystem() throws IOException {
        restart(true, true);
        new Sale(rig.account, 10_000, "usd", Map.of()).pay().refund(300);
        assertThat(rig.push()).containsOnly("200 ignored");
        expect("pending 10000");
    }

    @Test
    void aChargeStaysWithItsPaymentWhenItsMetadataIsEditedOrTheKeyIsUsedAgain() {
        rig.pay("other", 10_000);
        Sale sale = sale().pay();
        rig.push();
        sale.charge.setMetadata(Map.of("payledger_key", "other"));
        sale.refund(300);
        rig.push();
        expect("succeeded 9700", "contradiction");
        assertThat(rig.state("other")).isEqualTo("pending 10000");
        rig.ledger.skip(Duration.ofDays(90));
        sale.withdraw(sale.inquire(700), "needs_response");
        rig.push();
        assertThat(rig.node.balance("k")).isEqualTo(9_000);
    }

    @Test
    void aMalformedEventIsRefusedAndListedIfItMayHaveMovedMoney() {
        assertThat(List.of(rig.send("{"), rig.send("[]"), rig.send(""), rig.send("{\"type\":\"refund.created\"}")))
                .containsOnly("400 invalid_request");
        expect("pending 10000");
        sale().pay().refund(-5);
        new Sale(rig.account, 10_000, "isk", Map.of()).pay().refund(150);
        assertThat(pushOnly("refund.created")).containsOnly("400 invalid_request");
        assertThat(rig.exceptionKinds()).containsExactly("unfollowed", "unfollowed");
    }

    @ParameterizedTest
    @CsvSource({"usd,1050,1050", "jpy,500,500", "isk,50000,500", "ugx,50000,500", "mga,500,50000", "kwd,1230,1230",
            "huf,1000,1000"})
    void amountsBecomeIsoMinorUnits(String currency, long stripes, long ours) {
        String intent = new Sale(rig.account, stripes, currency, Map.of()).intent.toJson();
        assertThat(StripeMoney.of(Json.mapper().readTree(intent), "amount").amount()).isEqualTo(ours);
    }
}
