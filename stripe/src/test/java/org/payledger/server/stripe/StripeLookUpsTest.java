package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.RefundCollection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.Notification;
import org.payledger.server.api.TestNode;

/** What an event leaves out is fetched from Stripe, or listed. */
class StripeLookUpsTest extends StripeScript {
    StripeLookUpsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningTotalThatNoRefundExplainsIsFetchedOrListed(boolean withApi) throws IOException {
        restart(withApi, false);
        Sale sale = sale().pay();
        var embedded = new RefundCollection();
        embedded.setData(List.of(sale.refund(300)));
        pushOnly("charge.refunded");
        if (!withApi) {
            expect("succeeded 9700", "unmatched");
            sale.charge.setRefunds(embedded);
            rig.account.emit("charge.refunded", sale.charge);
            rig.push();
        }
        expect("succeeded 9700");
    }

    @Test
    void aRefundThatTheLedgerAlreadyHadExplainsARunningTotal() throws IOException {
        restart(false, false);
        Sale sale = sale().pay();
        var earlier = new Fact(Fact.Type.REFUND_SUCCEEDED, sale.refund(300).getId(), 300);
        rig.account.take();
        rig.background.call(new Notification(id, false, Notice.of(earlier))::deliver).join();
        sale.refund(200);
        rig.send(rig.account.take().reversed());
        expect("succeeded 9500");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aThinEventIsFetchedOrListed(boolean withApi) throws IOException {
        restart(withApi, false);
        String thin = "{'id':'evt_1','object':'v2.core.event','type':'v1.refund.created','livemode':true,"
                + "'created':'2027-01-01T00:00:00.000Z','related_object':{'id':'" + sale().pay().refund(300).getId()
                + "','type':'refund','url':'/v1/customers/cus_1'}}";
        assertThat(rig.send(TestNode.json(thin))).isEqualTo(withApi ? "200 applied" : "200 exception");
        if (withApi) expect("succeeded 9700");
        else
            expect("pending 10000", "unfollowed");
    }

    @Test
    void aThinEventIsListedOnlyUntilItHasBeenApplied() {
        Sale sale = sale().pay();
        rig.push();
        String first = sale.refund(300).getId();
        String second = sale.refund(500).getId();
        rig.answers = _ -> "404";
        assertThat(Stream.of(first, second).map(refund -> rig.thin("refund.created", refund)))
                .containsOnly("200 exception");
        rig.answers = rig.account::answer;
        rig.thin("refund.created", first);
        expect("succeeded 9700", "unfollowed");
        assertThat(rig.exceptions()).singleElement().asString().contains(second);
        rig.thin("refund.created", second);
        expect("succeeded 9200");
    }

    @Test
    void aThinEventWhoseObjectCannotBeReadIsListed() {
        Sale sale = sale().pay();
        rig.push();
        String refund = sale.refund(300, "succeeded", Map.of("payledger_refund", "x".repeat(256))).getId();
        assertThat(rig.thin("refund.created", refund)).startsWith("400");
        expect("succeeded 10000", "unfollowed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChargeIsLookedUpOnlyIfNoEventHasToldOfIt(boolean namesRequests) {
        rig.account.namesRequests = namesRequests;
        Sale sale = sale().pay();
        rig.account.take();
        sale.refund(100);
        sale.withdraw(sale.inquire(200), "needs_response");
        sale.refund(400);
        rig.push();
        expect("succeeded 9300");
        String charge = "/v1/charges/" + sale.charge.getId();
        // Only its API request ties a running total to a refund of the same second. Without one, the list must tell.
        assertThat(rig.account.lookUps).isEqualTo(namesRequests ? List.of(charge) : List.of(charge, "/v1/refunds"));
    }

    @ParameterizedTest
    @CsvSource({"404, 200 exception", "403, 503 unavailable", "401, 503 unavailable", "429, 503 unavailable",
            "500, 503 unavailable", "<html>, 503 unavailable"})
    void aLookUpThatCannotSucceedIsAnExceptionUntilTheChargeIsHeardOf(String stripes, String ours) {
        Sale sale = sale().pay();
        List<Event> late = rig.account.take();
        sale.refund(300);
        rig.answers = _ -> stripes;
        assertThat(pushOnly("refund.created")).containsExactly(ours);
        if (ours.startsWith("503")) return;
        expect("pending 10000", "unmatched");
        rig.send(late);
        expect("succeeded 9700");
    }

    @Test
    void anEventWaitsWithAnAlertUntilTheKeyMayReadWhatItNeeds() {
        Sale sale = sale().pay();
        rig.account.take();
        sale.refund(300);
        var events = rig.account.take().stream().filter(event -> event.getType().equals("refund.created")).toList();
        rig.answers = _ -> "403";
        assertThat(rig.send(events)).containsExactly("503 unavailable");
        assertThat(rig.registry.counter("payledger.stripe.forbidden").count()).isEqualTo(1);
        rig.answers = rig.account::answer;
        rig.send(events);
        expect("succeeded 9700");
    }

    @Test
    void anEventOfADisconnectedAccountIsListed() {
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        Sale sale = sale().pay();
        rig.account.take();
        sale.refund(300);
        rig.answers = _ -> "403 {\"error\":{\"code\":\"account_invalid\"}}";
        assertThat(pushOnly("refund.created")).containsExactly("200 exception");
    }
}
