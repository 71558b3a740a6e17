package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.http.Json;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** Card payments, splits, debts and payouts through HTTP. The rules themselves are tested in the ledger. */
class CardsApiTest {
    private static final String CARD = "{'processor':'acme','merchant':'m','amount':1000,'fee':100,'currency':'USD'}";

    private TestNode node;
    private int keys;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory).withAccounts();
        node.post("/v1/accounts", "{'id':'n','kind':'merchant','currency':'USD'}");
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private Answer write(String path, String body) {
        return node.keyed(path, "k" + keys++, body);
    }

    private Answer notify(String fields) {
        return node.signed("/v1/notifications", "{'id':'evt'," + fields + "}");
    }

    private List<Long> figures(String account) {
        JsonNode json = node.get("/v1/accounts/" + account).json();
        return Stream.of("balance", "pending", "owed", "available").map(name -> json.required(name).asLong()).toList();
    }

    @Test
    void aCardPaymentIsPendingUntilItsChargeIsReportedAndThenCanBePaidOut() {
        Answer paid = node.keyed("/v1/payments", "order", CARD);
        assertThat(paid.body()).contains(json("'customer':null,'merchant':'m','processor':'acme'"));
        assertThat(node.keyed("/v1/payments", "order", CARD).body()).isEqualTo(paid.body());
        assertThat(figures("m")).containsExactly(900L, 900L, 0L, 0L);
        assertThat(node.get("/v1/accounts/processor:acme:USD").text("kind")).isEqualTo("processor");
        String payout = json("{'from':'m','to':'funding:USD','amount':5000,'currency':'USD','up_to':true}");
        assertThat(write("/v1/transfers", payout).status()).isEqualTo(402);

        assertThat(
                notify("'type':'payment.succeeded','payment_key':'order','charge':'ch','amount_captured':800").status())
                .isEqualTo(200);
        assertThat(node.get("/v1/payments/" + paid.text("id")).body())
                .contains(json("'charge':'ch','amount_captured':800"));
        assertThat(node.get("/v1/payments/" + paid.text("id") + "/timeline").json().findValues("pending").stream()
                .map(changes -> changes.get(0).required("amount").asLong())).containsExactly(900L, -900L);
        try (Wire wire = new Wire(node.server().address())) {
            Answer moved = wire.call("POST", "/v1/transfers", payout, bearer(ROOT_KEY), "Idempotency-Key: night",
                    "Prefer: return=minimal");
            assertThat(moved.body()).isEqualTo(json("{'id':'" + moved.text("id") + "','amount':720}"));
        }

        assertThat(
                write("/v1/refunds", "{'payment':'" + paid.text("id") + "','amount':100,'allow_owed':true}").status())
                .isEqualTo(201);
        assertThat(figures("m")).containsExactly(0L, 0L, 90L, -90L);
    }

    /** The processor has reported a refund of 400, which both sellers bear, and n has been paid out since. */
    private String refundOfAPaidOutSeller() {
        String id = write("/v1/payments", "{'processor':'acme','amount':1000,'currency':'USD','splits':["
                + "{'merchant':'m','amount':500,'fee':0},{'merchant':'n','amount':500,'fee':0}]}").text("id");
        notify("'type':'refund.succeeded','payment':'" + id + "','refund':'re','amount':400");
        write("/v1/transfers", "{'from':'n','to':'funding:USD','amount':300,'currency':'USD'}");
        return "{'payment':'" + id + "','refund':'re','amount':400,'merchant':'n'}";
    }

    private Answer refundAsCheckout(String key, String body) {
        String secret = node.post("/v1/api_keys", "{'name':'checkout','role':'payments'}").text("secret");
        return node.call("POST", "/v1/refunds", json(body), bearer(secret), "Idempotency-Key: " + key);
    }

    @Test
    void onlyAKeyThatMayMakeDebtsMovesAReportedRefundToAPaidOutSeller() {
        String refund = refundOfAPaidOutSeller();
        assertThat(refundAsCheckout("first", refund).status()).isEqualTo(402);
        assertThat(figures("m")).containsExactly(300L, 0L, 0L, 300L);
        assertThat(figures("n")).containsOnly(0L);

        Answer moved = node.keyed("/v1/refunds", "second", refund);
        assertThat(figures("m")).containsExactly(500L, 0L, 0L, 500L);
        assertThat(figures("n")).containsExactly(0L, 0L, 200L, -200L);
        assertThat(refundAsCheckout("second", refund).body()).isEqualTo(moved.body());
    }

    @Test
    void aCheckoutsKeyMovesAReportedRefundToASellerWhoHasTheFunds() {
        String refund = refundOfAPaidOutSeller();
        write("/v1/transfers", "{'from':'funding:USD','to':'n','amount':200,'currency':'USD'}");
        Answer moved = refundAsCheckout("only", refund);
        assertThat(moved.status()).isEqualTo(201);
        assertThat(figures("n")).containsOnly(0L);
        assertThat(node.keyed("/v1/refunds", "only", refund).body()).isEqualTo(moved.body());
    }

    @Test
    void aRefundIsFoundByItsGeneratedIdAfterTheProcessorHasReportedItUnderItsOwn() {
        String id = write("/v1/payments", CARD).text("id");
        String generated = write("/v1/refunds", "{'payment':'" + id + "','amount':100}").text("id");
        notify("'type':'refund.succeeded','payment':'" + id + "','refund':'theirs','amount':100");
        for (String refund : List.of(generated, "theirs")) {
            assertThat(node.get("/v1/payments?refund=" + refund).json().at("/data/0/id").asString("")).as(refund)
                    .isEqualTo(id);
        }
        assertThat(node.get("/v1/payments?refund=re_" + "0".repeat(32)).json().path("data")).isEmpty();
    }

    @Test
    void aNoticeThatNamesACardsHoldWaitsForItsCaptureWithSplits() {
        String hold = write("/v1/holds",
                "{'processor':'acme','customer':'c','merchant':'m','amount':9000,'currency':'USD'}").text("id");
        assertThat(notify("'type':'payment.succeeded','payment':'" + hold + "'").status()).isEqualTo(202);
        Answer paid = write("/v1/holds/" + hold + "/capture",
                "{'amount':5000,'splits':[{'merchant':'n','amount':3000,'fee':300},{'merchant':'m','amount':2000,'fee':0}]}");
        assertThat(paid.body())
                .contains(json("'customer':'c','merchant':null,'processor':'acme','amount':5000,'fee':300,'splits':["));
        assertThat(
                write("/v1/refunds", "{'payment':'" + paid.text("id") + "','amount':1000,'refund':'re','merchant':'n'}")
                        .text("merchant"))
                .isEqualTo("n");
        assertThat(figures("n")).containsExactly(1800L, 0L, 0L, 1800L);
        assertThat(figures("c")).containsExactly(1000L, 0L, 0L, 1000L);
        for (String party : List.of("customer=c", "merchant=m", "merchant=n")) {
            assertThat(node.get("/v1/payments?" + party).json().at("/data/0/refunds/0/merchant").asString())
                    .isEqualTo("n");
        }
    }

    @ParameterizedTest
    @CsvSource({"refund, succeeded, failed", "dispute, opened, won"})
    void whatAFailedChargeHasPaidOutIsListedUntilItComesBack(String part, String out, String back) {
        for (boolean failsFirst : List.of(true, false)) {
            String charge = "'payment':'" + write("/v1/payments", CARD).text("id") + "','charge':'ch',";
            String fact = charge + "'amount_captured':1000,'amount':300,'" + part + "':'x','type':'" + part + ".";
            List<String> news = List.of(charge + "'type':'payment.failed'", fact + out + "'");
            (failsFirst ? news : news.reversed()).forEach(this::notify);
            assertThat(node.get("/v1/exceptions").json().required("data")).singleElement().asString()
                    .contains("excess", "paid out 300 USD for the " + part + " x");
            notify(fact + back + "'");
            assertThat(node.get("/v1/exceptions").json().required("data")).isEmpty();
        }
    }

    @Test
    void aFlagThatIsFalseCountsAsAbsent() {
        String transfer = "{'from':'c','to':'m','amount':5,'currency':'USD'";
        Answer first = node.keyed("/v1/transfers", "k", transfer + "}");
        assertThat(node.keyed("/v1/transfers", "k", transfer + ",'up_to':false,'allow_owed':false}").body())
                .isEqualTo(first.body());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            payments  | 'processor':'Acme','merchant':'m','amount':1,'fee':0,'currency':'USD'                   | 'processor' must be
            payments  | 'splits':[{'merchant':'m','amount':1,'fee':0}],'amount':1,'currency':'USD'              | 'customer'
            payments  | 'customer':'c','splits':[],'amount':1,'currency':'USD'                                  | from 1 to 64
            payments  | 'customer':'c','splits':[{'merchant':'m','amount':2,'fee':0}],'amount':1,'currency':'USD' | add up
            payments  | 'customer':'c','fee':0,'splits':[{'merchant':'m','amount':1,'fee':0}],'amount':1,'currency':'USD' | 'fee' may not
            holds/x/capture | 'amount':2,'splits':[{'merchant':'m','amount':1,'fee':0},{'merchant':'m','amount':1,'fee':0}] | only once
            refunds   | 'payment':'x','amount':1,'merchant':'m'                                                 | needs 'refund'
            transfers | 'from':'m','to':'funding:USD','amount':1,'currency':'USD','allow_owed':true             | fees: or processor:
            transfers | 'from':'m','to':'fees:USD','amount':1,'currency':'USD','allow_owed':true,'up_to':true   | may not be given with
            transfers | 'from':'processor:acme:USD','to':'m','amount':1,'currency':'USD','up_to':true           | with a limit
            transfers | 'from':'m','to':'c','amount':1,'currency':'USD','exactly':1                             | needs up_to
            transfers | 'from':'m','to':'c','amount':1,'currency':'USD','up_to':true,'exactly':2                | from 1 to amount
            transfers | 'from':'processor:USD','to':'m','amount':1,'currency':'USD'                             | 'from' must be
            """)
    void aWrongFieldIsNamed(String path, String fields, String complaint) {
        Answer answer = write("/v1/" + path, "{" + fields + "}");
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.text("detail")).contains(complaint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'type':'refund.succeeded','refund':'re','amount':1,'charge':'ch'",
            "'type':'payment.succeeded','charge':'ch','amount_captured':0",
            "'type':'payment.succeeded','amount_captured':1",
            "'type':'dispute.lost','dispute':'dp','amount':1,'amount_reinstated':1",
            "'type':'payment.succeeded','charge':'ch','amount_captured':1,'amount_reinstated':1"})
    void aChargeAndItsTotalComeTogether(String fields) {
        assertThat(notify("'payment_key':'order'," + fields).status()).isEqualTo(400);
    }

    @Test
    void theOpenApiFileAllowsATotalOfZeroOnlyForAFailure() {
        String schema = "/components/schemas/ProcessorNotification";
        String notice = "{'id':'e','type':'payment.%s','payment_key':'order','charge':'ch','amount_captured':%d}";
        Contract.validate(schema, Json.mapper().readTree(json(notice.formatted("failed", 0))));
        Contract.validate(schema, Json.mapper().readTree(json(notice.formatted("succeeded", 1))));
        JsonNode refused = Json.mapper().readTree(json(notice.formatted("succeeded", 0)));
        assertThatThrownBy(() -> Contract.validate(schema, refused)).hasMessageContaining("minimum");
    }
}
