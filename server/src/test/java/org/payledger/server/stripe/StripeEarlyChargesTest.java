package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.testkit.KnownIssue;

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

    @Test
    @KnownIssue(symptom = "the payment.*pending 500")
    void anAuthorisationThatIsCapturedAfterTheKeyHasExpiredFindsItsPayment() {
        Sale sale = rig.sale(LATE, 500).authorize();
        rig.push();
        String payment = rig.payByCard(LATE, 500);
        rig.expireKeys();
        sale.capture(500);
        rig.push();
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
}
