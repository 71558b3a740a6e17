package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Dispute;
import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.server.api.TestProcessor;

/** Charges that notifications call by other names than their labels, or than each other. */
class StripeLeadsTest extends StripeScript {
    StripeLeadsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    private void notifyKey(String key, Sale sale) {
        assertThat(new TestProcessor(rig.node).report("{'id':'n','type':'payment.succeeded','payment_key':'" + key
                + "','charge':'" + sale.charge.getId() + "','amount_captured':5000}")).isIn(200, 202);
    }

    @Test
    void aDisputeIsWonThoughItsCopyUnderARefusedKeyWasClosed() throws InterruptedException {
        Sale sale = new Sale(rig.account, 5_000, "usd", Map.of()).pay();
        notifyKey("wrong", sale);
        notifyKey("right", sale);
        Dispute dispute = sale.inquire(2_000);
        sale.withdraw(dispute, "needs_response");
        rig.push();
        rig.node.keyed("/v1/payments", "wrong",
                "{'processor':'stripe','merchant':'nobody','amount':5000,'fee':0,'currency':'USD'}");
        rig.payByCard("right", 5_000);
        rig.judgeClaims();
        assertThat(rig.available("right")).isEqualTo(3_000);
        rig.tendUntil(() -> rig.exceptions().toString().contains(dispute.getId()));
        rig.exceptions().forEach(_ -> closeFirstException());
        sale.close(dispute, "won", 2_000);
        rig.push();
        assertThat(rig.available("right")).isEqualTo(5_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"V0_8, 5000", "V0_9, 3000"})
    void aMislabelledDisputeGoesToTheNotifiedPaymentOnlyFromVersion9(RuleVersion version, long left)
            throws IOException {
        restart(true, false, version);
        rig.ledger.announce(version.number());
        rig.payByCard("right", 5_000);
        Sale sale = rig.sale("wrong", 5_000).pay();
        notifyKey("right", sale);
        sale.withdraw(sale.inquire(2_000), "needs_response");
        rig.push();
        assertThat(rig.available("right")).isEqualTo(left);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNotificationMayNameTheKeyThatIsAboutToCaptureTheChargesHold(boolean byKey) {
        String hold = rig.hold("auth", 5_000);
        Sale sale = new Sale(rig.account, 5_000, "usd",
                byKey ? Map.of("payledger_key", "auth") : Map.of("payledger_payment", hold)).pay();
        List<Event> events = rig.account.take();
        rig.send(events);
        notifyKey("capture", sale);
        rig.send(events);
        rig.capture(hold, "capture", 5_000);
        rig.send(events);
        assertThat(rig.judgeClaims()).isZero();
        assertThat(rig.available("auth")).isEqualTo(5_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aKeyThatMakesAnotherPaymentInsteadIsListed() {
        rig.hold("auth", 5_000);
        Sale sale = rig.sale("auth", 5_000).pay();
        rig.push();
        notifyKey("other", sale);
        rig.payByCard("other", 5_000);
        rig.judgeClaims();
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
        assertThat(rig.available("other")).isZero();
    }

    @Test
    void soIsOneWhosePaymentsBothComeAfterTheChargesLastEvent() {
        Sale sale = rig.sale("labelled", 5_000).pay();
        rig.push();
        notifyKey("other", sale);
        rig.payByCard("labelled", 5_000);
        rig.payByCard("other", 5_000);
        rig.judgeClaims();
        assertThat(rig.exceptionKinds()).as("one charge for two payments").contains("contradiction");
        assertThat(List.of(rig.available("labelled"), rig.available("other"))).containsExactly(5_000L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"refund, 4500, false", "dispute, 3000, false", "refund, 4500, true", "dispute, 3000, true"})
    void aLossDoesNotConfirmThePaymentOfAKeyThatTheChargeHasLeft(String loss, long left, boolean isHold) {
        Sale sale = rig.sale("old", 5_000).pay();
        rig.push();
        notifyKey("old", sale);
        sale.relabel(Map.of("payledger_key", "new"));
        rig.push();
        String old = isHold ? rig.hold("old", 5_000) : rig.payByCard("old", 5_000);
        rig.judgeClaims();
        if (loss.equals("refund")) sale.refund(500);
        else
            sale.withdraw(sale.inquire(2_000), "needs_response");
        rig.push();
        if (isHold) rig.capture(old, "capture", 5_000);
        rig.judgeClaims();
        rig.payByCard("new", 5_000);
        assertThat(List.of(rig.available("old"), rig.available("new"))).containsExactly(0L, left);
    }

    /** Labels a charge with the key of a capture, after a notification has named the key of its hold. */
    private Sale labelBeforeTheHold() {
        Sale sale = new Sale(rig.account, 5_000, "usd", Map.of()).pay();
        rig.push();
        notifyKey("auth", sale);
        sale.relabel(Map.of("payledger_key", "capture"));
        rig.push();
        rig.capture(rig.hold("auth", 5_000), "capture", 5_000);
        rig.judgeClaims();
        return sale;
    }

    @Test
    void aChargeMayHaveBothKeysBeforeItsHoldIsPlaced() {
        labelBeforeTheHold();
        assertThat(rig.available("auth")).isEqualTo(5_000);
        assertThat(rig.exceptionKinds()).as("the exceptions").isEmpty();
    }

    @Test
    void soMayOneOfAConnectedAccountThatIsNotListed() {
        rig.account.connected = "acct_seller";
        Sale sale = labelBeforeTheHold();
        long before = rig.available("auth");
        notifyKey("capture", sale);
        assertThat(rig.available("auth")).isEqualTo(5_000);
        assertThat(before).as("the money before the repeat").isEqualTo(5_000);
    }

    /** The steps are the notification, the label, the hold and the capture. */
    @ParameterizedTest
    @ValueSource(strings = {"n l h c", "n h l c", "n h c l", "l n h c", "l h n c", "l h c n", "h n l c", "h n c l",
            "h l n c", "h l c n", "h c n l", "h c l n"})
    void theTwoKeysOfASaleMayComeInAnyOrder(String order) {
        for (String account : new String[]{null, "acct_seller"}) {
            rig.account.connected = account;
            Sale sale = new Sale(rig.account, 5_000, "usd", Map.of()).pay();
            sale.refund(500);
            rig.push();
            String auth = "auth-" + account;
            String hold = "";
            for (String step : order.split(" ", -1)) {
                switch (step) {
                    case "n" -> notifyKey(auth, sale);
                    case "l" -> sale.relabel(Map.of("payledger_key", "capture-" + account));
                    case "h" -> hold = rig.hold(auth, 5_000);
                    default -> rig.capture(hold, "capture-" + account, 5_000);
                }
                rig.push();
                rig.judgeClaims();
            }
            assertThat(rig.available(auth)).as(auth).isEqualTo(4_500);
            assertThat(rig.exceptions()).as(auth).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"payment, contradiction", "capture, contradiction", "void, unmatched"})
    void aNotifiedKeyThatMakesAnotherSaleGetsNothingAndIsListed(String sequel, String kind) {
        Sale sale = new Sale(rig.account, 5_000, "usd", Map.of()).pay();
        rig.push();
        notifyKey("wrong", sale);
        sale.relabel(Map.of("payledger_key", "right"));
        rig.push();
        switch (sequel) {
            case "payment" -> rig.payByCard("wrong", 5_000);
            case "capture" -> rig.capture(rig.hold("wrong", 5_000), "third", 5_000);
            default -> rig.node.keyed("/v1/holds/" + rig.hold("wrong", 5_000) + "/void", "void", "{}");
        }
        rig.judgeClaims();
        rig.payByCard("right", 5_000);
        assertThat(List.of(rig.available("wrong"), rig.available("right"))).containsExactly(0L, 5_000L);
        assertThat(rig.exceptionKinds()).containsExactly(kind);
    }

    @ParameterizedTest
    @CsvSource({"false, 3000", "true, 5000"})
    void aDisputeWaitsUnderTheFirstKeyAloneWhereAnOperatorMayTakeItOver(boolean closes, long left)
            throws InterruptedException {
        Sale sale = new Sale(rig.account, 5_000, "usd", Map.of()).pay();
        notifyKey("first", sale);
        notifyKey("second", sale);
        Dispute dispute = sale.withdraw(sale.inquire(2_000), "needs_response");
        rig.push();
        rig.ledger.skip(Duration.ofDays(2));
        rig.tendUntil(() -> Stream.of("first", "second").allMatch(rig.exceptions().toString()::contains));
        assertThat(rig.exceptions()).filteredOn(one -> one.toString().contains(dispute.getId())).singleElement()
                .asString().contains("first");
        if (closes) rig.exceptions().forEach(_ -> closeFirstException());
        rig.payByCard("third", 5_000);
        notifyKey("third", sale);
        assertThat(rig.available("third")).isEqualTo(left);
    }

    @ParameterizedTest
    @CsvSource({"payledger_key, typo", "payledger_payment, pay_typo", "payledger_payment, ''"})
    void aMislabelledChargeStaysWithTheNotifiedPaymentAfterItsKeyHasExpired(String field, String label) {
        String hold = rig.hold("auth", 5_000);
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        Sale sale = new Sale(rig.account, 5_000, "usd", Map.of(field, label.isEmpty() ? hold : label)).pay();
        rig.push();
        rig.payByCard("right", 5_000);
        notifyKey("right", sale);
        rig.expireKeys();
        sale.withdraw(sale.inquire(2_000), "needs_response");
        rig.push();
        assertThat(rig.available("right")).isEqualTo(3_000);
    }
}
