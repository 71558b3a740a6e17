package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.PaymentMethod;
import com.stripe.model.StripeError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.notices.ChargeStore.Saving;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.healing.FakeProcessor;

/** Which account a charge is of, and which payment it belongs to. */
@Tag("slow")
class StripeNamesTest extends StripeScript {
    private static final String MISSING = "404 {\"error\":{\"code\":\"resource_missing\"}}";
    private static final String OWN = "acct_platform";

    StripeNamesTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aContextThatNamesThePlatformIsNoConnectedAccount(RuleVersion version) throws IOException {
        restart(true, false, version);
        rig.account.context = OWN;
        Sale sale = sale().pay();
        List<Event> events = rig.account.take();
        rig.send(events);
        expect("succeeded 10000");
        // The account's own list has no context.
        events.forEach(event -> event.setContext(null));
        rig.send(events);
        sale.refund(4_000);
        rig.push();
        rig.thin("refund.created", sale.refund(500).getId());
        expect("succeeded 5500");
    }

    @Test
    void anotherAccountOfTheOrganizationIsNotThePlatform() {
        rig.account.context = "acct_sister";
        rig.answers = query -> query.parameters().containsKey(FakeProcessor.ACCOUNT)
                ? rig.account.answer(query)
                : "404";
        Sale sale = sale().pay();
        rig.push();
        rig.thin("refund.created", sale.refund(10_000).getId());
        expect("pending 10000", "unmatched");
        assertThat(rig.node.get("/v1/payments/" + id + "/timeline").json().findValues("fact")).isNotEmpty()
                .allMatch(fact -> !fact.required("trusted").asBoolean());
    }

    @Test
    void stripeIsAskedThatOnlyOnce() {
        rig.account.context = StripeRig.LISTED_ACCOUNT;
        rig.answers = _ -> MISSING;
        Sale sale = sale().pay();
        rig.push();
        assertThat(rig.api.requests).hasValue(1);
        rig.answers = _ -> "503";
        sale.refund(4_000);
        rig.push();
        expect("succeeded 6000");
    }

    /** The refusal is not Stripe's word that the charge is another's, or is about a test's charge. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', value = {"404|true", "403|true", MISSING + "|false"})
    void noOtherRefusalMakesThePlatformAStranger(String refusal, boolean live) {
        rig.account.context = OWN;
        rig.answers = _ -> refusal;
        new Sale(rig.account, 5, "usd", Map.of("payledger_key", "other")).authorize();
        List<Event> first = rig.account.take();
        first.forEach(event -> event.setLivemode(live));
        rig.send(first);
        assertThat(rig.api.requests).hasPositiveValue();
        rig.answers = rig.account::answer;
        sale().pay();
        rig.push();
        expect("succeeded 10000");
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aChargeThatWasFiledUnderTheContextIsStillOneCharge(RuleVersion version) throws IOException {
        restart(true, false, version);
        rig.account.context = OWN;
        rig.answers = _ -> "404";
        Sale sale = sale().pay();
        rig.push();
        expect("pending 10000", "unmatched");
        rig.answers = rig.account::answer;
        sale.refund(4_000);
        rig.push();
        expect("succeeded 6000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLabelThatIsAddedToTheIntentIsFoundByTheNextRefund(boolean ignoreUnnamed) throws IOException {
        restart(true, ignoreUnnamed);
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of()).pay();
        sale.refund(1_000);
        rig.push();
        sale.intent.setMetadata(Map.of("payledger_payment", id));
        sale.refund(3_000);
        rig.push();
        expect("succeeded 6000");
    }

    /** Until the intent makes another charge, its events name the one that failed. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void anIntentThatIsGivenToAnotherPaymentLeavesItsDeclinedChargeBehind(boolean paid, boolean bounced) {
        for (int seed = 0; seed < 24; seed++) {
            rig.pay("old-" + seed, 10_000);
            rig.pay("new-" + seed, 8_000);
            Sale sale = rig.sale("old-" + seed, 10_000);
            if (bounced) sale.submitDebit().bounce();
            else
                sale.decline();
            sale.intent.setMetadata(Map.of("payledger_key", "new-" + seed));
            sale.intent.setAmount(8_000L);
            sale.tell("requires_action", "requires_action");
            sale.tell("payment_failed", "requires_payment_method");
            if (paid) sale.pay();
            else
                sale.cancel();
            List<Event> events = rig.account.take();
            if (seed > 0) Collections.shuffle(events, new Random(seed));
            rig.send(events);
            rig.send(events);
            assertThat(rig.state("old-" + seed)).as("seed %d", seed).isEqualTo(bounced ? "failed 0" : "pending 10000");
            assertThat(rig.state("new-" + seed)).as("seed %d", seed).isEqualTo(paid ? "succeeded 8000" : "failed 0");
        }
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aRelabelledIntentLeavesItsChargeBehindThoughItsCancellationOvertakesItsDebit() {
        rig.pay("new", 10_000);
        Sale sale = sale().submitDebit().bounce();
        sale.intent.setMetadata(Map.of("payledger_key", "new"));
        sale.cancel();
        rig.send(rig.account.take().reversed());
        expect("failed 0");
        assertThat(rig.state("new")).isEqualTo("failed 0");
    }

    @Test
    void aRelabelledIntentLeavesItsChargeBehindThoughItsCancellationOvertakesItsNewsOfTheDebit() {
        rig.pay("new", 10_000);
        Sale sale = sale().submitDebit().bounce();
        sale.intent.setLastPaymentError(errorOfADebit());
        sale.tell("payment_failed", "requires_payment_method");
        sale.intent.setMetadata(Map.of("payledger_key", "new"));
        sale.intent.setLastPaymentError(new StripeError());
        sale.cancel();
        List<Event> events = rig.account.take().reversed();
        rig.send(events);
        rig.send(events);
        expect("failed 0");
        assertThat(rig.state("new")).isEqualTo("failed 0");
    }

    @Test
    void aRefundThatFollowedSuchACancellationToTheOtherPaymentIsListed() {
        rig.pay("new", 10_000);
        Sale sale = sale().submitDebit();
        List<Event> debit = rig.account.take();
        sale.finish(sale.refund(3_000), false);
        sale.bounce().intent.setMetadata(Map.of("payledger_key", "new"));
        sale.cancel();
        rig.send(rig.account.take().reversed().stream()
                .filter(event -> event.getType().matches("refund.*|.*canceled")).toList());
        rig.send(debit);
        rig.account.emit("charge.failed", sale.charge);
        rig.push();
        expect("failed 0", "contradiction");
        assertThat(rig.state("new")).isEqualTo("failed 0");
    }

    @Test
    void aBouncedDebitThatIsRelabelledAfterItsCancellationStaysWithItsPayment() {
        rig.pay("new", 10_000);
        Sale sale = sale().submitDebit().bounce().cancel();
        rig.send(rig.account.take().reversed());
        expect("failed 0");
        relabel(sale, "payledger_key", "new");
        expect("failed 0", "contradiction");
        assertThat(rig.state("new")).isEqualTo("pending 10000");
    }

    /** The keys' slots are on both shards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWaitedTooLongForItsPaymentIsWithdrawnOnceItIsApplied(boolean relabelled) throws InterruptedException {
        List<String> keys = IntStream.range(0, 8).mapToObj(i -> "late-" + i).toList();
        List<Sale> sales = keys.stream().map(key -> rig.sale(key, 10_000).authorize().captureSome(3_000)).toList();
        sale().pay();
        rig.push();
        rig.ledger.skip(Duration.ofDays(2));
        rig.tendUntil(() -> rig.exceptions().size() == keys.size());

        for (int i = 0; i < keys.size(); i++) {
            String late = rig.pay(keys.get(i), 10_000);
            if (relabelled) sales.get(i).charge.setMetadata(Map.of("payledger_payment", late));
            sales.get(i).capture(7_000);
        }
        rig.push();
        assertThat(keys).extracting(rig::state).containsOnly("succeeded 10000");
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMistypedIdThatWasCorrectedLeavesNothingListed(boolean inOrder) {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", "pay_typo")).submitDebit();
        sale.succeed().refund(3_000);
        List<Event> mistyped = rig.account.take();
        if (inOrder) {
            rig.send(mistyped);
            expect("pending 10000", "unknown_payment");
        }
        relabel(sale, "payledger_payment", id);
        assertThat(rig.send(mistyped)).doesNotContain("200 exception");
        expect("succeeded 7000");
    }

    @Test
    void aCorrectedIdLeavesNothingListedAfterSeveralCapturesAndASecondMistake() {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", "pay_typo")).authorize();
        sale.captureSome(3_000).capture(7_000);
        rig.push();
        relabel(sale, "payledger_payment", "pay_other");
        expect("pending 10000", "unknown_payment");
        relabel(sale, "payledger_payment", id);
        expect("succeeded 10000");
    }

    @Test
    void aCorrectedIdLeavesNothingListedThoughTheCancelledIntentStillBearsTheMistake() {
        for (int seed = 0; seed < 24; seed++) {
            String key = "order-" + seed;
            Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", "pay_typo")).submitDebit();
            sale.charge.setMetadata(Map.of("payledger_payment", rig.pay(key, 10_000)));
            rig.account.emit("charge.updated", sale.charge);
            sale.bounce().cancel();
            List<Event> events = rig.account.take();
            Collections.shuffle(events, new Random(seed));
            rig.send(events);
            assertThat(rig.state(key)).as("seed %d", seed).isEqualTo("failed 0");
            assertThat(rig.exceptions()).as("seed %d", seed).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefusedKeyThatWasCorrectedLeavesNothingListed(boolean inOrder) {
        assertThat(rig.node.keyed("/v1/payments", "refused",
                "{'customer':'c-k','merchant':'k','amount':10000,'fee':0,'currency':'USD'}").status()).isEqualTo(402);
        Sale sale = rig.sale("refused", 10_000).pay();
        List<Event> refused = rig.account.take();
        if (inOrder) rig.send(refused);
        relabel(sale, "payledger_payment", id);
        rig.send(refused);
        expect("succeeded 10000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBounceThatComesAfterARefusedKeyWasCorrectedLeavesNothingListed(boolean intentFirst) {
        assertThat(rig.node.keyed("/v1/payments", "refused",
                "{'customer':'c-k','merchant':'k','amount':10000,'fee':0,'currency':'USD'}").status()).isEqualTo(402);
        Sale sale = rig.sale("refused", 10_000).submitDebit();
        sale.intent.setLastPaymentError(errorOfADebit());
        sale.bounce();
        List<Event> refused = rig.account.take();
        relabel(sale, "payledger_payment", id);
        rig.send(intentFirst ? refused.reversed() : refused);
        expect("failed 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMistypedIdIsCorrectedOnADeclinedChargeWhoseIntentWasCanceled(boolean reversed) {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", "pay_typo")).decline().cancel();
        List<Event> mistyped = rig.account.take();
        rig.send(reversed ? mistyped.reversed() : mistyped);
        expect("pending 10000", "unknown_payment");
        sale.charge.setMetadata(Map.of("payledger_payment", id));
        rig.account.emit("charge.updated", sale.charge, Map.of("metadata", Map.of("payledger_payment", "pay_typo")));
        rig.push();
        expect("failed 0");
        rig.send(mistyped);
        expect("failed 0");
    }

    @Test
    void aKeyThatWasCorrectedIsListedOnce() {
        Sale sale = rig.sale("first", 10_000).pay();
        List<Event> mistyped = rig.account.take();
        rig.send(mistyped);
        relabel(sale, "payledger_key", "k");
        rig.send(mistyped);
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
    }

    @Test
    void aChargeThatIsRelabelledWhileItsNoticeWaitsConfirmsOnePayment() {
        Sale sale = rig.sale("first", 10_000).pay();
        assertThat(rig.push()).contains("202 parked");
        relabel(sale, "payledger_key", "k");
        rig.pay("first", 10_000);
        expect("succeeded 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("pending 10000");
        rig.sale("first", 10_000).pay();
        rig.push();
        assertThat(rig.state("first")).isEqualTo("succeeded 10000");
    }

    @Test
    void aChargeWhoseRelabellingIsCutOffConfirmsOnePayment() {
        Sale sale = rig.sale("first", 10_000).pay();
        rig.push();
        sale.refund(1_000);
        List<Event> refunds = rig.account.take();
        sale.charge.setMetadata(Map.of("payledger_payment", id));
        rig.account.emit("charge.updated", sale.charge);
        List<Event> relabelling = rig.account.take();
        rig.answers = _ -> "503";
        assertThat(rig.send(relabelling)).containsExactly("503 unavailable");
        rig.pay("first", 10_000);
        rig.answers = rig.account::answer;
        rig.send(relabelling);
        rig.send(refunds);
        expect("pending 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("succeeded 9000");
    }

    /** Release 0.7.0 tells the target in the commit that saves the move. Until it has been told, the charge can stay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatWasSavedBeforeVersion8IsFinishedByTheNextEvent(boolean targetWasTold)
            throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_7);
        rig.ledger.announce(RuleVersion.V0_7.number());
        Sale sale = rig.sale("first", 10_000).pay();
        rig.push();
        var opened = new ChargeFiles().open(rig.background, "", sale.charge.getId());
        new Naming(rig.background, opened.file).add(new PaymentName(id, false));
        List<Notice> notices = targetWasTold ? opened.file.send(true) : List.of();
        assertThat(opened.save(opened.file.stored(), notices, false))
                .isEqualTo(targetWasTold ? Saving.APPLIED : Saving.SAVED);
        rig.finalizeUpgrade();
        rig.pay("first", 10_000);
        sale.charge.setMetadata(Map.of("payledger_payment", id));
        sale.refund(1_000);
        rig.push();
        expect(targetWasTold ? "succeeded 9000" : "pending 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo(targetWasTold ? "failed 0" : "succeeded 9000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suchAMoveIsFinishedBeforeTheNextEditIsFollowed(boolean byId) throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_7);
        rig.ledger.announce(RuleVersion.V0_7.number());
        Sale sale = rig.sale("first", 10_000).pay();
        rig.push();
        var opened = new ChargeFiles().open(rig.background, "", sale.charge.getId());
        opened.file.moves = opened.file.moves.withNoticesUnder("first").leaving(new PaymentName("first", true));
        opened.file.name = new PaymentName("second", true);
        assertThat(opened.save()).isTrue();
        sale.relabel(Map.of("payledger_key", "second"));
        rig.account.take();
        rig.finalizeUpgrade();
        sale.relabel(byId ? Map.of("payledger_payment", id) : Map.of("payledger_key", "third"));
        rig.push();
        List.of("first", "second", "third").forEach(key -> rig.pay(key, 10_000));
        assertThat(Stream.of("first", "second", "third", "k").filter(key -> rig.state(key).startsWith("succeeded")))
                .containsExactly(byId ? "k" : "third");
    }

    @Test
    void aRelabelledChargeThatIsDaysOlderThanItsFirstPaymentStaysWithIt() {
        rig.account.second -= Duration.ofDays(3).toSeconds();
        Sale sale = rig.sale("first", 10_000).pay();
        rig.push();
        rig.pay("first", 10_000);
        relabel(sale, "payledger_payment", id);
        expect("pending 10000", "contradiction");
        assertThat(rig.state("first")).isEqualTo("succeeded 10000");
    }

    @Test
    void aKeyAndTheIdThatItMadeAreOneNameEvenOnceTheKeyHasExpired() {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", id)).pay();
        rig.push();
        rig.ledger.skip(Duration.ofDays(40));
        // A shard forgets a key only once an entry has moved its clock.
        IntStream.range(0, 9).forEach(i -> rig.pay("later" + i, 1));
        sale.refund(300, "succeeded", Map.of("payledger_key", "k"));
        assertThat(rig.push()).containsOnly("200 applied");
        assertThat(rig.node.balance("k")).isEqualTo(9_700);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChargeFollowsItsPaymentsNewIdAfterARestore(boolean relabelled) throws IOException {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", lostId("again"))).pay();
        List<Event> events = rig.account.take();
        assertThat(rig.send(events)).contains("503 unavailable");
        String present = rig.pay("again", 10_000);
        rig.send(events);
        if (relabelled) relabel(sale, "payledger_payment", present);
        rig.ledger.skip(Duration.ofDays(40));
        sale.refund(300);
        assertThat(rig.push()).containsOnly("200 applied");
        assertThat(rig.node.balance("again")).isEqualTo(9_700);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aChargeMayGoToAnotherPaymentIfItsOwnWasNeverSentAgainAfterARestore() throws IOException {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of("payledger_payment", lostId("gone"))).pay();
        rig.push();
        relabel(sale, "payledger_payment", id);
        expect("succeeded 10000", "contradiction");
    }

    /** The id that a key got in a ledger which went further than this one. */
    private String lostId(String key) throws IOException {
        try (var old = new StripeRig(dir, false, false)) {
            IntStream.range(0, 9).forEach(i -> old.pay("earlier" + i, 1));
            return old.pay(key, 10_000);
        }
    }

    private static StripeError errorOfADebit() {
        var method = new PaymentMethod();
        method.setType("sepa_debit");
        var error = new StripeError();
        error.setPaymentMethod(method);
        return error;
    }

    private void relabel(Sale sale, String field, String name) {
        sale.charge.setMetadata(Map.of(field, name));
        rig.account.emit("charge.updated", sale.charge);
        rig.push();
    }
}
