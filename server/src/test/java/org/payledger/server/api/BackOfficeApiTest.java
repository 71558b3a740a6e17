package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** Blocking, searches, internal accounts, the trial balance and a checkout's key, through HTTP. */
class BackOfficeApiTest {
    private static final String PAYMENT = "{'customer':'c','merchant':'m','amount':100,'fee':10,'currency':'USD','reference':'order 7'}";
    private static final String PAYOUT = "{'from':'c','to':'funding:USD','amount':1,'currency':'USD'}";

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private List<JsonNode> feed() {
        return IntStream.range(0, 3).boxed()
                .flatMap(shard -> node.get("/v1/feed/" + shard).json().required("data").valueStream()).toList();
    }

    @Test
    void aBlockedAccountsRefusalIsMarkedAsRecordedAndTheFeedHasItsLife() {
        assertThat(node.keyed("/v1/accounts/c/updates", "block", "{'status':'debits_blocked'}").body())
                .isEqualTo(json("{'id':'c','kind':'customer','currency':'USD','status':'debits_blocked'}"));
        assertThat(node.get("/v1/accounts/c").text("status")).isEqualTo("debits_blocked");
        for (int attempt = 0; attempt < 2; attempt++) {
            Answer refused = node.pay("k", 5);
            assertThat(refused.text("code")).isEqualTo("account_blocked");
            assertThat(refused.headers()).containsEntry("Idempotent-Recorded", "true");
        }
        assertThat(node.pay("k", 6).headers()).doesNotContainKey("Idempotent-Recorded");
        JsonNode items = node.post("/v1/batch", "{'requests':[{'path':'/v1/transfers','key':'t','body':" + PAYOUT
                + "},{'path':'/v1/accounts/m/updates','key':'u','body':{'status':'active'}}]}").json()
                .required("results");
        assertThat(
                items.valueStream().map(item -> item.required("status") + " " + item.path("recorded").asBoolean(false)))
                .containsExactly("422 true", "201 false");
        assertThat(feed().stream().filter(row -> row.at("/account/id").asString("").equals("c"))
                .map(row -> row.required("type").asString()))
                .containsExactly("account", "account_update");
        assertThat(node.keyed("/v1/accounts/fees:USD/updates", "f", "{'status':'active'}").status()).isEqualTo(400);
        assertThat(node.keyed("/v1/accounts/nobody/updates", "n", "{'status':'active'}").status()).isEqualTo(404);
    }

    @Test
    void anOrderIsFoundByItsReferenceItsChargeAndItsKey() {
        Answer paid = node.keyed("/v1/payments", "k", PAYMENT);
        assertThat(paid.text("reference")).isEqualTo("order 7");
        node.keyed("/v1/refunds", "r", "{'payment':'" + paid.text("id") + "','amount':5,'reference':'order 7'}");
        node.signed("/v1/notifications",
                "{'id':'e','type':'payment.succeeded','payment_key':'k','charge':'ch','amount_captured':100}");
        for (String query : List.of("reference=order%207", "charge=ch")) {
            assertThat(node.get("/v1/payments?" + query).json().required("data").valueStream()
                    .map(row -> row.required("id").asString()))
                    .containsExactly(paid.text("id"));
        }
        assertThat(node.get("/v1/transactions?reference=order%207").json().required("data").valueStream()
                .map(row -> row.required("type").asString()))
                .containsExactly("payment", "refund");
        assertThat(node.get("/v1/accounts/m/entries").json().findValuesAsString("reference")).containsExactly("order 7",
                "order 7");
        assertThat(node.get("/v1/keys?key=k").body()).isEqualTo("{\"status\":201,\"body\":" + paid.body() + "}");
        Answer refused = node.pay("large", 5000);
        assertThat(node.get("/v1/keys?key=large").body()).isEqualTo("{\"status\":402,\"body\":" + refused.body() + "}");
        assertThat(node.get("/v1/keys?key=unused").text("code")).isEqualTo("key_not_found");
    }

    @Test
    void aReversedTransactionNamesItsReversal() {
        String transfer = node.keyed("/v1/transfers", "t", PAYOUT).text("id");
        String reversal = node.keyed("/v1/reversals", "r", "{'transaction':'" + transfer + "'}").text("id");
        assertThat(node.get("/v1/transactions/" + transfer).text("reversed_by")).isEqualTo(reversal);
    }

    @Test
    void anInternalAccountMayBeNegativeIsNoPartyToAPaymentAndIsInTheTrialBalance() {
        node.post("/v1/accounts", "{'id':'bank','kind':'internal','currency':'USD','allow_negative':true}");
        String fromBank = "{'from':'bank','to':'m','amount':70,'currency':'USD'";
        assertThat(node.keyed("/v1/transfers", "t", fromBank + "}").status()).isEqualTo(201);
        assertThat(node.keyed("/v1/transfers", "u", fromBank + ",'up_to':true}").text("code"))
                .isEqualTo("wrong_account_kind");
        assertThat(node.keyed("/v1/payments", "p", PAYMENT.replace("'c'", "'bank'")).text("code"))
                .isEqualTo("wrong_account_kind");
        assertThat(node.post("/v1/accounts", "{'id':'x','kind':'customer','currency':'USD','allow_negative':true}")
                .status()).isEqualTo(400);
        assertThat(node.get("/v1/trial_balance").json().required("data").valueStream()
                .map(row -> row.required("kind").asString() + " " + row.required("debits") + " "
                        + row.required("closing")))
                .containsExactly("customer 0 1000", "merchant 0 70", "funding 1000 -1000", "internal 70 -70");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            201 | /v1/accounts  | {'id':'new','kind':'customer','currency':'USD'}
            403 | /v1/accounts  | {'id':'new','kind':'customer','currency':'USD','opening_balance':1}
            403 | /v1/accounts  | {'id':'new','kind':'customer','currency':'USD','credit_limit':1}
            403 | /v1/accounts  | {'id':'new','kind':'merchant','currency':'USD'}
            201 | /v1/payments  | {'processor':'acme','merchant':'m','amount':1,'fee':0,'currency':'USD'}
            201 | /v1/holds     | {'customer':'c','merchant':'m','amount':1,'currency':'USD'}
            404 | /v1/refunds   | {'payment':'x','amount':1}
            403 | /v1/refunds   | {'payment':'x','amount':1,'allow_owed':true}
            403 | /v1/transfers | {'from':'funding:USD','to':'c','amount':1,'currency':'USD'}
            403 | /v1/reversals | {'transaction':'x'}
            403 | /v1/accounts/c/updates | {'status':'active'}
            """)
    void aCheckoutsKeyCreatesNoSpendableMoneySinglyOrInABatch(int status, String path, String body) {
        String key = bearer(node.post("/v1/api_keys", "{'name':'checkout','role':'payments'}").text("secret"));
        assertThat(node.call("POST", path, json(body), key, "Idempotency-Key: k").status()).isEqualTo(status);
        assertThat(node
                .call("POST", "/v1/batch", json("{'requests':[{'path':'" + path + "','key':'k','body':" + body + "}]}"),
                        key)
                .json().at("/results/0/status").asInt()).isEqualTo(status);
        if (status == 403) assertThat(node.call("GET", "/v1/keys?key=k", "", key).status()).isEqualTo(404);
    }

    @Test
    void eachListTakesOnlyItsOwnCursors() {
        IntStream.range(0, 40)
                .forEach(i -> node.post("/v1/accounts", "{'id':'a" + i + "','kind':'customer','currency':'USD'}"));
        List<String> paid = IntStream.range(0, 3).mapToObj(i -> node.keyed("/v1/payments", "k" + i, PAYMENT).text("id"))
                .toList();
        IntStream.range(0, 2)
                .forEach(i -> node.keyed("/v1/refunds", "r" + i, "{'payment':'" + paid.getFirst() + "','amount':5}"));
        List<String> lists = List.of("transactions?reference=order%207&", "payments?reference=order%207&",
                "payments?merchant=m&", "payments?customer=c&", "accounts/m/entries?", "accounts/c/entries?",
                "accounts/c/entries?order=desc&", "payments/" + paid.getFirst() + "/timeline?",
                "balances?partition=3&partitions=4&", "balances?partition=1&partitions=2&",
                "balances?partition=0&partitions=1&");
        for (String own : lists) {
            String cursor = node.get("/v1/" + own + "limit=1").text("next_cursor");
            assertThat(lists).allSatisfy(other -> assertThat(node.get("/v1/" + other + "cursor=" + cursor).status())
                    .as("%s with the cursor of %s", other, own).isEqualTo(other.equals(own) ? 200 : 400));
        }
    }

    @Test
    void theFeedRefusesACursorFromBeforeItsRange() {
        node.pay("k", 5);
        String now = node.post("/v1/snapshots", "").text("as_of");
        String early = node.get("/v1/feed/0?limit=1").text("next_cursor");
        assertThat(node.get("/v1/feed/0?from=" + now + "&cursor=" + early).status()).isEqualTo(400);
        String own = node.get("/v1/feed/0?from=" + now).text("next_cursor");
        assertThat(node.get("/v1/feed/0?from=" + now + "&cursor=" + own).status()).isEqualTo(200);
    }

    @Test
    void noOpeningOrClosingBalanceIsGivenForATimeThatHasNotCome() {
        for (String target : List.of("trial_balance?from=", "trial_balance?to=", "accounts/c/entries?from="))
            assertThat(node.get("/v1/" + target + "2100-01-01T00:00:00Z").body()).as(target).contains("in the future");
    }

    @Test
    void aLookUpTellsARefusedKeyFromAnUnusedOne() {
        assertThat(node.keyed("/v1/refunds", "r", "{'payment':'mistyped','amount':5}").text("code"))
                .isEqualTo("payment_not_found");
        assertThat(node.get("/v1/payments?key=r").headers()).containsEntry("Idempotent-Recorded", "true");
        assertThat(node.get("/v1/payments?key=unused").headers()).doesNotContainKey("Idempotent-Recorded");
    }

    @Test
    void aReferenceFindsTheEndOfItsHold() {
        String hold = node.keyed("/v1/holds", "h", PAYMENT.replace("'fee':10,", "")).text("id");
        node.keyed("/v1/holds/" + hold + "/void", "v", "{}");
        assertThat(node.get("/v1/transactions?reference=order%207").json().findValuesAsString("type"))
                .containsExactly("hold", "hold_end");
    }
}
