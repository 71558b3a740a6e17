package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Split;

/** A charge's events come before the payment whose key it names. */
class StripeEarlyChargesTest extends StripeScript {
    private static final String LATE = "late";

    StripeEarlyChargesTest(@TempDir Path dir) throws IOException {
        super(dir);
        sale().pay();
        rig.push();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMistypedIdMayBeCorrectedToThatKey(boolean inOrder) {
        new Sale(rig.account, 500, "usd", Map.of("payledger_payment", "pay_typo")).pay()
                .relabel(Map.of("payledger_key", LATE));
        rig.send(inOrder ? rig.account.take() : rig.account.take().reversed());
        rig.payByCard(LATE, 500);
        assertThat(rig.state(LATE)).isEqualTo("succeeded 500");
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDebitThatEndsAfterTheKeyHasPaidAgainFindsTheFirstPayment(boolean paid) {
        Sale sale = rig.sale(LATE, 500).submitDebit();
        rig.push();
        String first = rig.payByCard(LATE, 500);
        rig.expireKeys();
        String second = rig.payByCard(LATE, 500);
        if (paid) sale.succeed();
        else
            sale.bounce();
        rig.push();
        assertThat(List.of(first, second)).map(payment -> rig.node.get("/v1/payments/" + payment).text("status"))
                .containsExactly(paid ? "succeeded" : "failed", "pending");
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "3, true", "3, false"})
    void anAuthorisationThatIsCapturedAfterTheKeyHasExpiredFindsItsPayment(int daysBeforeThePayment,
            boolean allEvents) {
        Sale sale = rig.sale(LATE, 500).authorize();
        rig.push();
        rig.ledger.skip(Duration.ofDays(daysBeforeThePayment));
        String payment = rig.payByCard(LATE, 500);
        rig.expireKeys();
        sale.capture(500);
        if (allEvents) rig.push();
        else
            pushOnly("charge.captured");
        assertThat(rig.exceptions()).isEmpty();
        assertThat(rig.node.get("/v1/payments/" + payment).text("status") + " " + rig.node.balance(LATE))
                .as("the payment").isEqualTo("succeeded 500");
    }

    @Test
    void aKeyWithNoPaymentMayBeCorrectedToAnother() {
        rig.sale("wrong", 500).pay().relabel(Map.of("payledger_key", LATE));
        var events = rig.account.take();
        rig.send(events);
        rig.payByCard("wrong", 500);
        rig.send(events);
        rig.payByCard(LATE, 500);
        assertThat(List.of(rig.available("wrong"), rig.available(LATE))).containsExactly(0L, 500L);
        rig.send(events);
        assertThat(List.of(rig.state("wrong"), rig.state(LATE))).containsExactly("pending 500", "succeeded 500");
    }

    @Test
    void whatWaitedTooLongIsWithdrawnThoughItWaitedAgainAndWasApplied() throws InterruptedException {
        rig.sale(LATE, 500).pay().refund(100);
        var events = rig.account.take();
        rig.send(events);
        rig.ledger.skip(Duration.ofDays(2));
        rig.tendUntil(() -> rig.exceptions().size() == 2);
        rig.send(events);
        rig.payByCard(LATE, 500);
        rig.send(events);
        assertThat(rig.state(LATE)).isEqualTo("succeeded 400");
        assertThat(rig.exceptions()).isEmpty();
    }

    /** A dash is no label. The order numbers the charge's success and its edits. */
    @ParameterizedTest
    @CsvSource({"other wrong late, 2 0 1, false", "other wrong late, 2 0 1, true", "late wrong late, 2 0 1, false",
            "late wrong late, 0 1 2, false", "late wrong late, 0 1 2 1, false", "wrong late wrong late, 0 1 2 3, false",
            "wrong - late, 0 1 2, false", "wrong - late, 0 2 1, true", "wrong late -, 0 1 2, true",
            "wrong late -, 0 2 1, true", "wrong late -, 0 2 1, false", "wrong late -, 2 0 1, true",
            "late wrong late -, 0 1 3 2, true", "late wrong late -, 0 1 3 2, false"})
    void theLastOfSeveralUnpaidKeysGetsTheCharge(String labels, String order, boolean withApi) throws IOException {
        restart(withApi, false);
        List<String> keys = List.of(labels.split(" ", -1));
        Sale sale = rig.sale(keys.getFirst(), 500).pay();
        for (String key : keys.subList(1, keys.size())) {
            if (sale.charge.getMetadata().isEmpty()) sale.charge.setMetadata(Map.of("payledger_key", ""));
            sale.relabel(key.equals("-") ? Map.of() : Map.of("payledger_key", key));
        }
        var events = rig.account.take().stream().filter(event -> event.getType().startsWith("charge.")).toList();
        rig.send(Stream.of(order.split(" ", -1)).map(Integer::parseInt).map(events::get).toList());
        expectOnlyTheLateKeyToBeConfirmed();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCorrectionCountsThoughTheLabelHasSinceBeenRemoved(boolean intentKeepsTheFirst, boolean repeats) {
        Sale sale = rig.sale("wrong", 500).pay();
        if (!intentKeepsTheFirst) sale.intent.setMetadata(Map.of());
        sale.relabel(Map.of("payledger_key", LATE)).relabel(Map.of());
        var events = rig.account.take();
        rig.send(events);
        if (repeats) {
            rig.send(events.reversed());
            rig.thin("charge.updated", sale.charge.getId());
        }
        expectOnlyTheLateKeyToBeConfirmed();
    }

    @ParameterizedTest
    @CsvSource({"true, 0 1 2", "true, 0 2 1", "false, 0 2 1"})
    void aCorrectionCountsThoughAMistypedIdHasSinceReplacedIt(boolean withApi, String order) throws IOException {
        restart(withApi, false);
        rig.sale("wrong", 500).pay().relabel(Map.of("payledger_key", LATE))
                .relabel(Map.of("payledger_payment", "pay_typo"));
        var events = rig.account.take().stream().filter(event -> event.getType().startsWith("charge.")).toList();
        rig.send(Stream.of(order.split(" ", -1)).map(Integer::parseInt).map(events::get).toList());
        expectOnlyTheLateKeyToBeConfirmed();
    }

    /** Both payments exist. The order numbers the charge's success, the correction and the label's loss. */
    @ParameterizedTest
    @CsvSource({"0 1 2, false", "0 2 1, false", "1 0 2, false", "1 2 0, false", "2 0 1, false", "2 1 0, false",
            "0 1 2, true", "0 2 1, true", "1 0 2, true"})
    void aCorrectionWhoseLabelIsLostIsFollowedOrStaysListed(String order, boolean mistyped) {
        rig.payByCard("wrong", 500);
        rig.payByCard(LATE, 500);
        rig.sale("wrong", 500).pay().relabel(Map.of("payledger_key", LATE))
                .relabel(mistyped ? Map.of("payledger_payment", "pay_typo") : Map.of());
        var events = rig.account.take().stream().filter(event -> event.getType().startsWith("charge.")).toList();
        rig.send(Stream.of(order.split(" ", -1)).map(Integer::parseInt).map(events::get).toList());
        // A removal that comes first has no name, so the intent's is fetched.
        boolean follows = order.startsWith("1");
        assertThat(List.of(rig.available("wrong"), rig.available(LATE)))
                .containsExactly(follows ? 0L : 500L, follows ? 500L : 0L);
        assertThat(rig.exceptions()).as("the contradictions").hasSize(follows ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLabelMayComeBackFromAKeyThatWasRefused(boolean withApi) throws IOException {
        restart(withApi, false);
        assertThat(rig.node.keyed("/v1/payments", "refused",
                "{'processor':'stripe','merchant':'none','amount':500,'fee':0,'currency':'USD'}").status())
                .isGreaterThanOrEqualTo(400);
        Sale sale = rig.sale(LATE, 500).pay();
        for (String key : List.of("refused", LATE)) {
            rig.push();
            sale.relabel(Map.of("payledger_key", key));
        }
        rig.push();
        expectOnlyTheLateKeyToBeConfirmed();
    }

    @Test
    void aPaymentThatIsMadeWhileItsChargeLeavesGetsThatBack() {
        Sale sale = rig.sale(LATE, 500).pay();
        rig.push();
        // The edit's event shows a refund that nothing has described, and its look-up comes in the middle of the move.
        sale.refund(100);
        rig.account.take();
        rig.node.post("/v1/accounts", "{'id':'late','kind':'merchant','currency':'USD'}");
        var order = new Operation.Sale(List.of(new Split(LATE, 500, 0)), false, "stripe", null, "USD", Metadata.NONE);
        rig.answers = query -> {
            if (query.path().equals("/v1/refunds")) rig.background.call(gateway -> gateway.submit(LATE, order)).join();
            return rig.account.answer(query);
        };
        for (String key : List.of("wrong", LATE)) {
            sale.relabel(Map.of("payledger_key", key));
            rig.push();
        }
        assertThat(rig.state(LATE)).as("the payment").isEqualTo("succeeded 400");
    }

    @Test
    void aFetchThatWasOvertakenDoesNotUndoACorrection() {
        Sale sale = rig.sale("wrong", 500).pay();
        String stale = sale.charge.toJson();
        var answered = new AtomicBoolean();
        sale.relabel(Map.of("payledger_key", LATE));
        rig.thin("charge.updated", sale.charge.getId());
        rig.answers = query -> answered.getAndSet(true) ? rig.account.answer(query) : stale;
        rig.thin("charge.succeeded", sale.charge.getId());
        expectOnlyTheLateKeyToBeConfirmed();
    }

    @Test
    void twoEditsOfOneSecondThatUndoEachOtherMayComeInReverse() {
        Sale sale = rig.sale(LATE, 500).pay();
        rig.push();
        sale.relabel(Map.of("payledger_key", "wrong"));
        rig.account.second--;
        sale.relabel(Map.of("payledger_key", LATE));
        rig.send(rig.account.take().reversed());
        expectOnlyTheLateKeyToBeConfirmed();
    }

    private void expectOnlyTheLateKeyToBeConfirmed() {
        rig.payByCard("wrong", 500);
        rig.payByCard(LATE, 500);
        assertThat(List.of(rig.state("wrong"), rig.state(LATE))).containsExactly("pending 500", "succeeded 500");
    }
}
