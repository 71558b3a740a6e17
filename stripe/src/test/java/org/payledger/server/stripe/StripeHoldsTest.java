package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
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

/** A charge that is labelled with a card's hold is about that hold's capture. */
class StripeHoldsTest extends StripeScript {
    private final String hold;

    StripeHoldsTest(@TempDir Path dir) throws IOException {
        super(dir);
        rig.node.post("/v1/accounts", "{'id':'seller','kind':'merchant','currency':'USD'}");
        hold = rig.node
                .keyed("/v1/holds", "auth", "{'processor':'stripe','merchant':'seller','amount':5000,'currency':'USD'}")
                .text("id");
    }

    private Sale labelled(boolean byKey) {
        return new Sale(rig.account, 5000, "usd",
                byKey ? Map.of("payledger_key", "auth") : Map.of("payledger_payment", hold));
    }

    private long available() {
        return rig.available("seller");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aHoldsEventsConfirmAndRefundTheCaptureWhicheverComesFirst(boolean byKey, boolean eventsFirst) {
        Sale sale = labelled(byKey).authorize().capture(4000);
        if (eventsFirst) rig.push();
        assertThat(rig.node.get("/v1/holds/" + hold).text("status")).isEqualTo("open");
        rig.node.keyed("/v1/holds/" + hold + "/capture", "capture", "{'amount':4000,'fee':0}");
        rig.push();
        assertThat(available()).isEqualTo(4000);
        sale.refund(1500);
        rig.push();
        assertThat(available()).isEqualTo(2500);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void whatItCollectedForAVoidedHoldIsAnExceptionThatNamesTheAmount() {
        labelled(true).authorize().capture(4000);
        rig.push();
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        assertThat(rig.exceptions()).singleElement().asString().contains("unmatched", "4000");
        assertThat(available()).isZero();
    }

    @Test
    void anAuthorisationThatIsCancelledWithItsHoldIsNoException() {
        Sale sale = labelled(true).authorize();
        rig.push();
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        sale.cancel();
        rig.push();
        assertThat(rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRelabelledChargeStaysWithItsHoldWhetherThatIsOpenOrCaptured(boolean byKey, boolean open) {
        String other = rig.payByCard("other", 5000);
        Sale sale = labelled(byKey).pay();
        rig.push();
        sale.relabel(Map.of("payledger_payment", other));
        if (open) rig.push();
        rig.capture(hold, "capture", 5000);
        rig.push();
        assertThat(available()).isEqualTo(5000);
        assertThat(rig.available("other")).isZero();
        assertThat(rig.exceptions()).singleElement().asString().contains("contradiction").doesNotContain("lost");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aChargeLeavesAVoidedHoldForItsReplacementWhetherThatIsOpenOrCaptured(boolean byKey, boolean open) {
        Sale sale = labelled(byKey).pay();
        List<Event> old = rig.account.take();
        rig.send(old);
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        String next = rig.hold("next", 5000);
        sale.relabel(Map.of("payledger_payment", next));
        if (open) rig.push();
        rig.send(old);
        rig.capture(next, "capture", 5000);
        rig.push();
        assertThat(rig.available("next")).isEqualTo(5000);
        assertThat(rig.exceptions()).filteredOn(one -> one.required("kind").asString().equals("contradiction"))
                .singleElement().asString().contains("it follows that one", "ended with no capture");
    }

    @ParameterizedTest
    @CsvSource({"auth, true", "auth, false", "capture, true", "capture, false"})
    void eitherKeyNamesTheSaleOnceItHasExpired(String key, boolean eventsFirst) {
        Sale sale = labelled(false).pay();
        if (eventsFirst) rig.push();
        rig.capture(hold, "capture", 5000);
        rig.push();
        rig.expireKeys();
        assertThat(rig.node.get("/v1/keys?key=" + key).status()).isEqualTo(404);
        sale.refund(1500, "succeeded", Map.of("payledger_key", key));
        pushOnly("refund.created");
        assertThat(available()).isEqualTo(3500);
        sale.relabel(Map.of("payledger_key", key));
        rig.push();
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aChargeThatNamedItsCapturesKeyTooEarlyMayBeLabelledWithItsHold() {
        Sale sale = rig.sale("capture", 5000).pay();
        rig.push();
        sale.relabel(Map.of("payledger_payment", hold));
        List<Event> relabelling = rig.account.take();
        rig.send(relabelling);
        rig.capture(hold, "capture", 5000);
        assertThat(available()).isEqualTo(5000);
        rig.send(relabelling);
        assertThat(available()).isEqualTo(5000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSaleIsUntouchedByAChargeThatHadLeftItsKey(boolean isHold) {
        Sale sale = rig.sale("later", 5000).pay();
        sale.refund(700);
        rig.push();
        sale.relabel(Map.of("payledger_payment", hold));
        List<Event> relabelling = rig.account.take();
        rig.send(relabelling);
        String made = isHold ? rig.hold("later", 5000) : rig.payByCard("later", 5000);
        rig.send(relabelling);
        String payment = isHold ? rig.capture(made, "capture", 5000) : made;
        assertThat(rig.node.get("/v1/payments/" + payment).text("status")).isEqualTo("pending");
        assertThat(rig.node.balance("later")).isEqualTo(5000);
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChargeDoesNotLeaveTheExpiredKeyOfAnOlderHoldInSilence(boolean finalized)
            throws IOException, InterruptedException {
        restart(true, false, RuleVersion.V0_8);
        rig.ledger.announce(RuleVersion.V0_8.number());
        Sale sale = chargeOfAnOpenHold();
        if (finalized) rig.finalizeUpgrade();
        relabelOnceTheKeyHasExpired(sale);
        assertThat(rig.exceptions()).asString().contains("void any hold");
    }

    @Test
    void aChargeStaysWithAnOpenHoldWhoseKeyHasExpired() {
        relabelOnceTheKeyHasExpired(chargeOfAnOpenHold());
        assertThat(rig.available("other")).isZero();
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
    }

    private Sale chargeOfAnOpenHold() {
        Sale sale = rig.sale("long", 5000).pay();
        rig.push();
        rig.node.post("/v1/accounts", "{'id':'holder','kind':'merchant','currency':'USD'}");
        rig.node.keyed("/v1/holds", "long",
                "{'processor':'stripe','merchant':'holder','amount':5000,'currency':'USD','expires_in':31000000}");
        return sale;
    }

    private void relabelOnceTheKeyHasExpired(Sale sale) {
        rig.expireKeys();
        sale.relabel(Map.of("payledger_payment", rig.payByCard("other", 5000)));
        rig.push();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChargeLeavesAVoidedHoldForAKeyThatHasYetToPay(boolean inOrder) {
        rig.node.keyed("/v1/holds/" + hold + "/void", "void", "{}");
        labelled(false).pay().relabel(Map.of("payledger_key", "order"));
        List<Event> events = rig.account.take();
        rig.send(inOrder ? events : events.reversed());
        rig.payByCard("order", 5000);
        assertThat(rig.available("order")).isEqualTo(5000);
        rig.send(events);
        assertThat(rig.available("order")).isEqualTo(5000);
    }
}
