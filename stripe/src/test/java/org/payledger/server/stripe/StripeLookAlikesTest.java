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
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.stripe.Adjustment.Nature;

/** Without an API key, a refund of the uncaptured amount looks like that amount's release. */
class StripeLookAlikesTest extends StripeScript {
    private static final String OF_A = ",'merchant':'a'";

    StripeLookAlikesTest(@TempDir Path dir) throws IOException {
        super(dir);
        restart(false, false);
    }

    private int record(String refund, String more) {
        return rig.node
                .keyed("/v1/refunds", "back",
                        "{'payment':'" + id + "','amount':3000,'refund':'" + refund + "'" + more + "}")
                .status();
    }

    private Sale partlyCapturedCart() {
        List.of("a", "b").forEach(
                seller -> rig.node.post("/v1/accounts", "{'id':'" + seller + "','kind':'merchant','currency':'USD'}"));
        id = rig.node.keyed("/v1/payments", "cart", "{'processor':'stripe','currency':'USD','amount':10000,'splits':"
                + "[{'merchant':'a','amount':5000,'fee':0},{'merchant':'b','amount':5000,'fee':0}]}").text("id");
        return rig.sale("cart", 10_000).authorize().captureWithOldSdk(7_000);
    }

    private void expectSellers(long first, long second) {
        assertThat(List.of(rig.node.balance("a"), rig.node.balance("b"))).containsExactly(first, second);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aSellersRefundInTheSecondOfTheCaptureStaysThatSellers() {
        rig.answers = rig.account::answer;
        Sale sale = partlyCapturedCart();
        List<Event> late = pushAllBut("refund.created");
        rig.account.second--;
        record(sale.refund(3_000).getId(), OF_A);
        rig.push();
        rig.send(late);
        expectSellers(500, 3_500);
    }

    @Test
    void soDoesOneThatIsRecordedWhileItIsTakenForTheRelease() {
        Sale sale = partlyCapturedCart();
        List<Event> late = pushAllBut("refund.created");
        rig.account.second--;
        Refund refund = sale.refund(3_000, "pending", Map.of("payledger_key", "cart"));
        sale.finish(refund, true);
        List<Event> own = pushAllBut("refund.created");
        assertThat(record(refund.getId(), OF_A)).isEqualTo(503);
        rig.answers = rig.account::answer;
        rig.send(late);
        rig.send(own);
        assertThat(record(refund.getId(), OF_A)).isEqualTo(201);
        expectSellers(500, 3_500);
    }

    @Test
    void aSellersRefundThatNothingTellsFromTheReleaseCanBeRecordedLast() {
        rig.answers = rig.account::answer;
        Sale sale = partlyCapturedCart();
        List<Event> late = pushAllBut("refund.created");
        rig.account.second--;
        String refund = sale.refund(3_000).getId();
        rig.push();
        rig.send(late);
        assertThat(record(refund, OF_A)).as("the request").isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aProvenReleaseIsNoSellersRefund(boolean recordedFirst) {
        rig.account.namesRequests = true;
        String release = partlyCapturedCart().lastRefund.getId();
        if (!recordedFirst) rig.push();
        assertThat(record(release, OF_A)).isEqualTo(recordedFirst ? 201 : 422);
        rig.push();
        expectSellers(3_500, 3_500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEditOfTheChargeProvesAReleaseThatWasRecordedForASeller(boolean recordedFirst) {
        Sale sale = partlyCapturedCart();
        if (!recordedFirst) rig.push();
        record(sale.lastRefund.getId(), OF_A);
        sale.relabel(sale.charge.getMetadata());
        rig.push();
        assertThat(record(sale.lastRefund.getId(), OF_A)).isEqualTo(recordedFirst ? 201 : 422);
        expectSellers(3_500, 3_500);
    }

    @Test
    void aRequestForAReleaseThatNothingProvesWaitsForTheProof() {
        String release = sale().authorize().captureWithOldSdk(7_000).lastRefund.getId();
        List<Event> late = pushAllBut("charge.refunded");
        assertThat(record(release, "")).isEqualTo(503);
        expect("succeeded 7000", "unmatched");
        rig.answers = rig.account::answer;
        rig.send(late);
        assertThat(record(release, "")).isEqualTo(422);
        expect("succeeded 7000");
    }

    @Test
    void soDoesOneUnderItsLabel() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        sale.label(sale.lastRefund, "own");
        List<Event> late = pushAllBut("refund.created");
        assertThat(record("own", "")).isEqualTo(503);
        rig.answers = rig.account::answer;
        rig.send(late);
        assertThat(record("own", "")).isEqualTo(422);
        expect("succeeded 7000");
    }

    @Test
    void aRequestForARefundThatOvertookTheReleaseIsAcceptedOnceThatHasCome() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        List<Event> late = pushAllBut("refund.created");
        String refund = sale.refund(3_000).getId();
        rig.push();
        assertThat(record(refund, "")).isEqualTo(503);
        rig.answers = rig.account::answer;
        rig.send(late);
        assertThat(record(refund, "")).isEqualTo(201);
        expect("succeeded 4000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLabelledReleaseThatAnEarlierVersionCountedIsPutRight(boolean byAnEdit) {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        List<Event> first = pushAllBut("refund.created");
        Refund release = sale.lastRefund;
        release.setMetadata(Map.of("payledger_key", "k"));
        sale.finish(release, true);
        List<Event> update = pushAllBut("");
        OpenFile opened = new ChargeFiles().open(rig.background, "", sale.charge.getId());
        opened.file.learn(release.getId(), Nature.GENUINE);
        opened.save();
        rig.send(update);
        expect("succeeded 4000");

        rig.answers = rig.account::answer;
        if (byAnEdit) sale.relabel(sale.charge.getMetadata());
        rig.send(byAnEdit ? rig.account.take() : first);
        rig.send(update);
        expect("succeeded 7000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecordedReleaseWhoseEventNeverComesIsLookedUpOrListed(boolean withApi) throws IOException {
        restart(withApi, false);
        record(sale().authorize().captureWithOldSdk(7_000).lastRefund.getId(), "");
        List<Event> late = pushAllBut("refund.created");
        if (!withApi) {
            expect("succeeded 4000", "contradiction");
            rig.answers = rig.account::answer;
            rig.send(late);
        }
        expect("succeeded 7000");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsOneThatIsRecordedLast(boolean withApi) throws IOException {
        restart(withApi, false);
        String release = sale().authorize().captureWithOldSdk(7_000).lastRefund.getId();
        List<Event> late = pushAllBut("refund.created");
        assertThat(record(release, "")).isEqualTo(withApi ? 422 : 201);
        if (!withApi) {
            assertThat(rig.exceptionKinds()).containsExactly("contradiction");
            rig.answers = rig.account::answer;
            rig.send(late);
        }
        expect("succeeded 7000");
    }

    @Test
    void aLaterRefundIsNotTakenForAReleaseWhoseEventNeverComes() {
        Sale sale = sale().authorize().captureWithOldSdk(7_000);
        pushAllBut("refund.created");
        rig.account.second += 3_600;
        sale.refund(3_000);
        rig.push();
        expect("succeeded 4000");
    }

    @Test
    void aRecordedReleaseCountsOnceBeforeItsEventHasCome() {
        rig.answers = rig.account::answer;
        record(sale().authorize().captureWithOldSdk(7_000).lastRefund.getId(), "");
        pushAllBut("refund.created");
        assertThat(rig.state("k")).isEqualTo("succeeded 7000");
    }
}
