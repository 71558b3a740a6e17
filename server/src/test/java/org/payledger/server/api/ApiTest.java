package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.json;
import static org.payledger.server.api.TestNode.payment;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.model.Checks;
import org.payledger.server.http.Route;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

class ApiTest {
    private final MemoryLedger ledger = new MemoryLedger(3);
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(ledger, directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private static void assertRefused(Answer answer, int status, String code) {
        assertThat(answer.status() + " " + answer.text("code")).isEqualTo(status + " " + code);
    }

    private static void assertReplays(Answer first, Answer again) {
        assertThat(first.headers()).doesNotContainKey("Idempotent-Replayed");
        assertThat(again.headers()).containsEntry("Idempotent-Replayed", "true");
        assertThat(again.status() + again.body()).isEqualTo(first.status() + first.body());
    }

    private static List<String> column(JsonNode rows, String field) {
        return rows.valueStream().map(row -> row.at(field).asString("")).toList();
    }

    private List<String> allPages(String target, String field) {
        List<String> values = new ArrayList<>();
        for (String cursor = ""; cursor != null;) {
            JsonNode page = node.get(target + "&cursor=" + cursor).json();
            values.addAll(column(page.required("data"), field));
            cursor = page.required("next_cursor").stringValue();
        }
        return values;
    }

    @Test
    void everyRouteIsDocumented() {
        assertThat(Contract.operations()).containsAll(node.routes.all().stream().map(Route::toString).toList());
    }

    @Test
    void aReplayMatchesByteForByteAfterThePaymentHasMovedOn() {
        Answer first = node.keyed("/v1/payments", "a\"b",
                "{'customer':'c','merchant':'m','amount':100,'fee':10,'currency':'USD','metadata':{'x':'é😀','a':''}}");
        assertThat(first.status()).isEqualTo(201);
        assertThat(first.json().at("/metadata/x").asString()).isEqualTo("é😀");
        node.signed("/v1/notifications",
                "{'id':'e','type':'refund.succeeded','payment':'" + first.text("id") + "','refund':'r','amount':50}");
        assertReplays(first, node.keyed("/v1/payments", "\"a\\\"b\"",
                "{ 'metadata':{'a':'','x':'é😀'}, 'fee':10,'amount':100,'currency':'USD','merchant':'m','customer':'c'}"));
        assertRefused(node.pay("a\"b", 100), 422, "idempotency_key_reused");
        Answer now = node.get("/v1/payments?key=a%22b");
        assertThat(now.body()).isEqualTo(node.get("/v1/payments/" + first.text("id")).body())
                .contains(json("'status':'succeeded'"), json("'amount_refunded':50"),
                        json("'refunds':[{'id':'r','amount':50,'status':'succeeded'}]"));
        assertThat(column(now.json().required("entries"), "/amount")).containsExactly("-50", "45", "5");
        assertThat(column(node.get("/v1/payments/" + first.text("id") + "/timeline").json().required("data"), "/type"))
                .containsExactly("payment", "notification");
    }

    @Test
    void refusalsAreRecordedUnderTheirKeyButInvalidRequestsAreNot() {
        Answer refused = node.pay("big", 5000);
        assertRefused(refused, 402, "insufficient_funds");
        node.keyed("/v1/transfers", "top-up", "{'from':'funding:USD','to':'c','amount':9000,'currency':'USD'}");
        assertReplays(refused, node.pay("big", 5000));
        assertThat(node.get("/v1/payments?key=big").body()).isEqualTo(refused.body());
        assertRefused(node.get("/v1/payments?key=top-up"), 404, "payment_not_found");

        assertRefused(node.pay("free", 0), 400, "invalid_request");
        assertThat(node.pay("free", 10).status()).isEqualTo(201);

        Answer foreign = node.keyed("/v1/refunds", "r", "{'payment':'pay_x','amount':1}");
        assertRefused(foreign, 404, "payment_not_found");
        assertReplays(foreign, node.keyed("/v1/refunds", "r", "{'payment':'pay_x','amount':1}"));
        assertRefused(node.keyed("/v1/payments", "1", payment(1).replace("'m'", "'x'")), 404, "account_not_found");
        assertRefused(node.keyed("/v1/payments", "2", payment(1).replace("'m'", "'c'")), 422, "wrong_account_kind");
        assertRefused(node.keyed("/v1/payments", "3", payment(1).replace("USD", "EUR")), 422, "currency_mismatch");
    }

    @Test
    void accountsAreIdempotentById() {
        String body = "{'id':'new','kind':'customer','currency':'JPY','opening_balance':7,'credit_limit':3}";
        Answer first = node.post("/v1/accounts", body);
        assertThat(node.get("/v1/accounts/new").body()
                .replaceAll(",\"\\w+_text\":\"\\d+\"|,\"pending\":0|,\"status\":\"active\"", ""))
                .isEqualTo(first.body());
        node.keyed("/v1/transfers", "t", "{'from':'new','to':'funding:JPY','amount':10,'currency':'JPY'}");
        assertReplays(first, node.post("/v1/accounts", body));
        assertRefused(node.post("/v1/accounts", body.replace("7", "8")), 422, "account_exists");
        assertThat(List.of(node.balance("new"), node.balance("funding%3AJPY"), node.balance("owed:new"),
                node.balance("disputes:UYW"))).containsExactly(-3L, 3L, 0L, 0L);
        for (String missing : List.of("New", "fees:ZZZ", "owed:nobody", "owed:owed:c", "a%20b", "x".repeat(129))) {
            assertRefused(node.get("/v1/accounts/" + missing), 404, "account_not_found");
        }
    }

    @Test
    void balancesAreExactBeyond64Bits() {
        String topUp = "{'path':'/v1/transfers','key':'k%d','body':{'from':'funding:USD','to':'m','amount':"
                + Checks.MAX_AMOUNT + ",'currency':'USD'}}";
        for (int from : new int[]{0, 1000, 2000}) {
            node.post("/v1/batch", IntStream.range(from, from + 1000).mapToObj(topUp::formatted)
                    .collect(Collectors.joining(",", "{'requests':[", "]}")));
        }
        assertThat(node.get("/v1/accounts/m").json().required("balance").bigIntegerValue())
                .isEqualTo(BigInteger.valueOf(Checks.MAX_AMOUNT).multiply(BigInteger.valueOf(3000)));
    }

    @Test
    void batchItemsAreIndependent() {
        Answer single = node.pay("old", 10);
        JsonNode results = node.post("/v1/batch", "{'requests':[" + String.join(",",
                "{'body':" + payment(20) + ",'key':'new','path':'/v1/payments'}",
                "{'path':'/v1/payments','key':'old','body':" + payment(10) + "}",
                "{'path':'/v1/payments','key':'x','body':{'amount':1,'amount':1}}",
                "{'path':'/v1/payments','body':" + payment(10) + "}", "{'path':'/v1/batch','key':'x','body':{}}", "7",
                "{'path':'/v1/accounts','body':{'id':'b','kind':'merchant','currency':'EUR'}}",
                "{'path':'/v1/holds/hold_1/void','key':'v','body':{}}",
                "{'path':'/v1/payments','key':'poor','body':" + payment(5000) + "}") + "]}").json().required("results");
        assertThat(column(results, "/status")).containsExactly("201", "201", "400", "400", "400", "400", "201", "404",
                "402");
        assertThat(column(results, "/replayed")).startsWith("false", "true", "false");
        assertThat(results.at("/1/body")).isEqualTo(single.json());
        assertThat(node.balance("c")).isEqualTo(970);
        assertThat(node.post("/v1/batch", "{'requests':[]}").body()).isEqualTo(json("{'results':[]}"));
        assertRefused(
                node.post("/v1/batch", "{'requests':[" + String.join(",", Collections.nCopies(1001, "{}")) + "]}"),
                413, "too_large");
    }

    @Test
    void notificationsAreSignedParkedAndListedWhenTheyMatchNothing() {
        String early = "{'id':'e','type':'dispute.opened','payment_key':'k','dispute':'d','amount':30}";
        assertRefused(node.post("/v1/notifications", early), 401, "unauthorized");
        assertRefused(node.post("/v1/notifications/batch", "{'notifications':[]}"), 401, "unauthorized");
        assertThat(node.signed("/v1/notifications", early).status()).isEqualTo(202);
        assertThat(node.pay("k", 100).text("status")).isEqualTo("pending");
        assertThat(node.balance("disputes:USD")).isEqualTo(30);
        Answer batch = node.signed("/v1/notifications/batch", "{'notifications':[" + early
                + ",{'id':'e','type':'payment.lost','payment_key':'k'},{'id':'e','type':'payment.failed','payment':'p'}]}");
        assertThat(column(batch.json().required("results"), "/status")).containsExactly("200", "400", "404");

        JsonNode exception = node.get("/v1/exceptions").json().at("/data/0");
        assertThat(exception.required("kind").asString()).isEqualTo("unknown_payment");
        String close = "/v1/exceptions/" + exception.required("id").asString() + "/close";
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(node.post(close, "{'note':'a typo'}").body()).contains(json("'already_closed':false"));
        }
        assertThat(node.post(close, "{'note':'fraud'}").body())
                .contains(json("'note':'a typo','already_closed':true"));
        assertThat(allPages("/v1/exceptions?status=open", "/id")).isEmpty();
        assertThat(allPages("/v1/exceptions?status=closed", "/note")).containsExactly("a typo");
        assertRefused(node.post("/v1/exceptions/x/close", "{'note':'n'}"), 404, "exception_not_found");
    }

    @Test
    void theProcessorsTimesTellALateWinFromAContradiction() {
        node.pay("k", 100);
        String dispute = "{'id':'e','payment_key':'k','dispute':'d','amount':30,'type':'dispute.";
        node.signed("/v1/notifications", dispute + "won'}");
        node.signed("/v1/notifications", dispute + "lost','timestamp':'2026-03-01T12:00:00+02:00'}");
        assertThat(allPages("/v1/exceptions?status=open", "/kind")).containsExactly("contradiction");
        assertRefused(node.signed("/v1/notifications", dispute + "won','timestamp':'noon'}"), 400, "invalid_request");
        node.signed("/v1/notifications", dispute + "won','timestamp':'2026-03-01T11:00:00Z'}");
        assertThat(allPages("/v1/exceptions?status=open", "/kind")).isEmpty();
        assertThat(node.get("/v1/payments?key=k").json().at("/disputes/0/status").asString()).isEqualTo("won");
    }

    @Test
    void holdsRefundsAndReversals() {
        String terms = "{'customer':'c','merchant':'m','amount':400,'currency':'USD'}";
        Answer hold = node.keyed("/v1/holds", "h1", terms);
        String first = "/v1/holds/" + hold.text("id");
        assertThat(node.get("/v1/accounts/c").body()).contains(json("'held':400"), json("'available':600"));
        String paid = node.keyed(first + "/capture", "c1", "{'amount':300,'fee':0}").text("id");
        assertThat(node.get(first).text("payment")).isEqualTo(paid);
        assertRefused(node.keyed(first + "/void", "v1", "{}"), 422, "hold_ended");
        assertReplays(hold, node.keyed("/v1/holds", "h1", terms));

        String second = "/v1/holds/" + node.keyed("/v1/holds", "h2", terms).text("id");
        assertThat(node.keyed(second + "/void", "v2", "").body()).isEqualTo(node.get(second).body()).contains("voided");

        Answer refund = node.keyed("/v1/refunds", "r", "{'payment':'" + paid + "','amount':100}");
        assertThat(node.get("/v1/transactions/" + refund.text("transaction")).json().at("/fact/refund").asString())
                .isEqualTo(refund.text("id")).isNotEmpty();

        Answer transfer = node.keyed("/v1/transfers", "t", "{'from':'m','to':'c','amount':5,'currency':'USD'}");
        assertThat(node.get("/v1/transfers/" + transfer.text("id")).body()).isEqualTo(transfer.body());
        Answer legs = node.keyed("/v1/transactions", "l", "{'legs':[{'account':'c','amount':-9,'currency':'USD'},"
                + "{'account':'m','amount':9,'currency':'USD'}]}");
        for (Answer made : List.of(transfer, legs)) {
            String body = "{'transaction':'" + made.text("id") + "'}";
            assertThat(node.keyed("/v1/reversals", made.text("id"), body).text("reverses")).isEqualTo(made.text("id"));
            assertRefused(node.keyed("/v1/reversals", "again" + made.text("id"), body), 422, "already_reversed");
        }
        assertThat(List.of(node.balance("c"), node.balance("m"))).containsExactly(800L, 200L);
    }

    @Test
    void snapshotsStatementsAndTheFeedAgree() {
        List<String> payments = IntStream.rangeClosed(1, 5).mapToObj(i -> node.pay("k" + i, 10L * i).text("id"))
                .toList();
        Answer snapshot = node.post("/v1/snapshots", "");
        assertThat(snapshot.json().required("totals").toString()).isEqualTo(json("{'USD':0}"));
        String asOf = snapshot.text("as_of");
        node.pay("later", 100);

        assertThat(allPages("/v1/balances?limit=1&as_of=" + asOf, "/balance")).contains("850", "135", "15", "-1000");
        assertThat(node.get("/v1/accounts/c?as_of=" + asOf.replace("Z", "+00:00")).text("balance")).isEqualTo("850");
        assertThat(allPages("/v1/accounts/c/entries?limit=2&to=" + asOf, "/amount"))
                .containsExactly("1000", "-10", "-20", "-30", "-40", "-50");
        assertThat(node.get("/v1/accounts/c/entries?from=" + asOf).body())
                .contains(json("'opening_balance':850"), json("'closing_balance':750"));
        assertThat(allPages("/v1/payments?merchant=m&limit=2&to=" + asOf, "/id")).isEqualTo(payments);
        assertThat(node.get("/v1/payments?customer=m").status()).isEqualTo(422);
        assertThat(node.get("/v1/accounts/m/sub_accounts").json().required("data").valueStream()
                .mapToLong(part -> part.required("balance").asLong()).sum()).isEqualTo(225);

        List<String> fed = new ArrayList<>();
        List<String> listed = new ArrayList<>();
        for (int partition = 0; partition < node.get("/v1/feed").json().required("partitions").asInt(); partition++) {
            fed.addAll(column(node.get("/v1/feed/" + partition).json().required("data"), "/id"));
        }
        for (int partition = 0; partition < 7; partition++) {
            listed.addAll(allPages("/v1/balances?as_of=" + asOf + "&partitions=7&partition=" + partition, "/id"));
        }
        assertThat(node.get("/v1/balances?partition=0").status()).isEqualTo(400);
        // The payments, two accounts and an opening balance.
        assertThat(fed).hasSize(9).containsAll(payments);
        assertThat(listed).containsExactlyInAnyOrderElementsOf(allPages("/v1/balances?as_of=" + asOf, "/id"));
    }

    @Test
    void theListOfExceptionsIsPartialOnlyIfTheCallerAsks() {
        for (int i = 10; i < 30; i++) {
            node.signed("/v1/notifications",
                    "{'id':'n','type':'payment.succeeded','payment':'pay_" + Integer.toString(i).repeat(16) + "'}");
        }
        List<String> all = allPages("/v1/exceptions?status=open", "/id");
        assertThat(node.get("/v1/exceptions?partial=true").json().required("missing_shards")).isEmpty();
        ledger.down().add(1);
        assertRefused(node.get("/v1/exceptions"), 503, "unavailable");
        assertThat(node.get("/v1/exceptions?partial=true").json().required("missing_shards")).hasToString("[1]");
        List<String> reachable = all.stream().filter(id -> !id.startsWith("exc_0001")).toList();
        assertThat(allPages("/v1/exceptions?partial=true", "/id")).isEqualTo(reachable).isNotEmpty().isNotEqualTo(all);
        assertRefused(node.get("/v1/exceptions?partial=1"), 400, "invalid_request");
    }

    @Test
    void anUnknownOutcomeIsRetryableAndCounted() {
        ledger.down().addAll(List.of(0, 1, 2));
        Answer unknown = node.pay("k", 10);
        assertRefused(unknown, 503, "unavailable");
        assertThat(unknown.headers()).containsKey("Retry-After");
        ledger.down().clear();
        assertThat(node.pay("k", 10).status()).isEqualTo(201);
        assertThat(node.call("GET", "/metrics", "").body()).contains("payledger_payments_total{outcome=\"unknown\"} 1",
                "payledger_payments_total{outcome=\"applied\"} 1");
        assertThat(node.call("GET", "/metrics", "").body())
                .containsPattern("payledger_payments_latency_seconds\\{quantile=\"0.99\"} [0.]*[1-9]")
                .contains("payledger_payments_latency_seconds_count 2",
                        "# TYPE payledger_http_latency_seconds histogram",
                        "payledger_http_latency_seconds_bucket{route=\"POST /v1/payments\",le=\"+Inf\"} 2",
                        "payledger_http_latency_seconds_bucket{route=\"POST /v1/payments\",le=\"0.05\"}");
        assertThat(node.server().traffic().p99Millis()).isPositive();
        assertThat(node.call("GET", "/health", "").status()).isEqualTo(200);
        assertThat(node.call("GET", "/openapi.yaml", "").body()).startsWith("openapi:");
    }

    @Test
    void onlyACheckForTheLeadingRegionFailsOnAFarNode() {
        assertThat(node.call("GET", "/health?leading", "").status()).isEqualTo(200);
        node.far = true;
        for (String query : List.of("?leading", "?leading=true", "?from=haproxy&leading"))
            assertThat(node.call("GET", "/health" + query, "").status()).isEqualTo(503);
        assertThat(node.call("OPTIONS", "/health?leading", "").status()).isEqualTo(503);
        for (String query : List.of("", "?misleading"))
            assertThat(node.call("GET", "/health" + query, "").status()).isEqualTo(200);
    }
}
