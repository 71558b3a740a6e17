package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.payment;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.server.http.Json;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** Keys, ids, currencies, times and amounts that two programs could read differently. */
class SpellingTest {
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

    /** Writes past the API's checks, as an earlier release did. */
    private void earlier(Function<Gateway, CompletableFuture<?>> write) {
        EventLoop loop = new DefaultEventLoop();
        CompletableFuture.completedFuture(ledger.gateway(loop)).thenComposeAsync(write::apply, loop).join();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    private JsonNode payInBatch(String key) {
        return node
                .post("/v1/batch", "{'requests':[{'path':'/v1/payments','key':" + Json.mapper().writeValueAsString(key)
                        + ",'body':" + payment(10) + "}]}")
                .json().required("results").required(0);
    }

    private Answer lookUp(String key) {
        return node.get("/v1/payments?key=" + URLEncoder.encode(key, UTF_8));
    }

    private Answer confirm(String key) {
        return node.signed("/v1/notifications",
                "{'id':'e','type':'payment.succeeded','payment_key':" + Json.mapper().writeValueAsString(key) + "}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k ", " k", " ", "\"k\"", "\"k\";try=2", "\"k"})
    void anAmbiguousKeyIsRefusedWhereverItArrives(String key) {
        assertThat(node.pay("k", 10).status()).isEqualTo(201);
        assertThat(payInBatch(key).required("status").asInt()).isEqualTo(400);
        assertThat(node.pay("\"" + key.replace("\"", "\\\"") + "\"", 10).status()).isEqualTo(400);
        assertThat(lookUp(key).status()).isEqualTo(400);
        assertThat(confirm(key).status()).isEqualTo(400);
        assertThat(node.balance("c")).isEqualTo(990);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"k\";try=2", "\"k\";a=\"b\"", "\"k\", \"k\"", "\"k", "\"\\k\"", "\"k\\\""})
    void aHeaderWithQuotesMustBeExactlyOneString(String header) {
        assertThat(node.pay(header, 10).text("detail")).contains("Idempotency-Key", "two ways");
        assertThat(node.balance("c")).isEqualTo(1000);
    }

    @Test
    void anAmbiguousKeyThatIsRecordedStillReplays() {
        for (String key : List.of("k ", "\"k\";try=2")) {
            earlier(gateway -> gateway.submit(key, new Operation.Payment("c", "m", 10, 1, "USD", Metadata.NONE)));
            assertThat(payInBatch(key).required("replayed").asBoolean()).isTrue();
            assertThat(confirm(key).status()).isEqualTo(200);
            assertThat(lookUp(key).text("status")).isEqualTo("succeeded");
        }
        assertThat(node.pay("\"k\";try=2", 10).headers()).containsKey("Idempotent-Replayed");
        assertThat(node.pay("\"k \"", 10).headers()).containsKey("Idempotent-Replayed");
        assertThat(node.balance("c")).isEqualTo(980);
    }

    @Test
    void aRetryJoinsTheAttemptUnderWayAndAnotherBodyDoesNot() {
        try (Wire wire = new Wire(node.server().address())) {
            StringBuilder requests = new StringBuilder();
            for (long amount : List.of(10, 10, 20)) {
                requests.append(
                        new String(Wire.request("POST", "/v1/payments", TestNode.json(payment(amount)).getBytes(UTF_8),
                                TestNode.bearer(TestNode.ROOT_KEY), "Idempotency-Key: k"), UTF_8));
            }
            Answer first = wire.send(requests.toString()).read();
            Answer retry = wire.read();
            assertThat(first.headers()).doesNotContainKey("Idempotent-Replayed");
            assertThat(retry.headers()).containsKey("Idempotent-Replayed");
            assertThat(retry.body()).isEqualTo(first.body());
            assertThat(wire.read().text("code")).isEqualTo("idempotency_key_reused");
        }
        assertThat(node.balance("c")).isEqualTo(990);
    }

    @Test
    void aCurrencyOffTheListWorksOnlyForAccountsThatHaveIt() {
        String old = "{'id':'old','kind':'customer','currency':'QQQ','opening_balance':100}";
        String payout = "{'from':'%s','to':'funding:QQQ','amount':1,'currency':'QQQ'}";
        assertThat(node.post("/v1/accounts", old).status()).isEqualTo(400);
        assertThat(node.keyed("/v1/transfers", "out", payout.formatted("old")).status()).isEqualTo(400);
        assertThat(node.get("/v1/accounts/fees:QQQ").status()).isEqualTo(404);

        earlier(gateway -> gateway.createAccount(new AccountDefinition("old", AccountKind.CUSTOMER, "QQQ", 100, 0)));
        earlier(gateway -> gateway.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "QQQ", 0, 0)));
        assertThat(node.post("/v1/accounts", old).headers()).containsKey("Idempotent-Replayed");
        assertThat(node.keyed("/v1/payments", "sale",
                "{'customer':'old','merchant':'shop','amount':50,'fee':5,'currency':'QQQ'}").status()).isEqualTo(201);
        assertThat(node.keyed("/v1/transfers", "out", payout.formatted("fees:QQQ")).status()).isEqualTo(201);
        assertThat(node.balance("fees:QQQ")).isEqualTo(4);
        assertThat(node.post("/v1/accounts", old.replace("old", "new")).status()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(strings = {".", ".."})
    void anIdThatAUrlCannotHoldIsRefusedUnlessItExists(String id) {
        String body = "{'id':'" + id + "','kind':'merchant','currency':'USD'}";
        assertThat(node.post("/v1/accounts", body).status()).isEqualTo(400);
        earlier(gateway -> gateway.createAccount(new AccountDefinition(id, AccountKind.MERCHANT, "USD", 0, 0)));
        assertThat(node.post("/v1/accounts", body).status()).isEqualTo(201);
        assertThat(node.keyed("/v1/payments", "k", payment(10).replace("'m'", "'" + id + "'")).status()).isEqualTo(201);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            2016-12-31T23:59:60Z,                 2016-12-31T23:59:59.999999Z
            2016-12-31T15:59:60.5-08:00,          2016-12-31T23:59:59.999999Z
            2020-01-01T00:00:00.1234567891Z,      2020-01-01T00:00:00.123456Z
            2020-01-01t00:00:00.5z,               2020-01-01T00:00:00.500000Z
            2020-01-01%2000:00:00Z,               2020-01-01T00:00:00.000000Z
            2020-01-02T00:00:00+23:59,            2020-01-01T00:01:00.000000Z
            2020-01-01T00:00:00-00:00,            2020-01-01T00:00:00.000000Z
            """)
    void everyFormOfRfc3339IsRead(String sent, String understood) {
        assertThat(node.get("/v1/accounts/c/entries?to=" + sent).text("as_of")).isEqualTo(understood);
    }

    @Test
    void aBalanceBeyondADoubleIsGivenAsTextToo() {
        node.keyed("/v1/transfers", "a", "{'from':'funding:USD','to':'m','amount':9007199254740991,'currency':'USD'}");
        node.keyed("/v1/transfers", "b", "{'from':'funding:USD','to':'m','amount':2,'currency':'USD'}");
        String exact = "9007199254740993";
        Answer account = node.get("/v1/accounts/m");
        assertThat(List.of(account.text("balance_text"), account.text("available_text"),
                node.get("/v1/accounts/m/entries").text("closing_balance_text"))).containsOnly(exact);
        assertThat(node.get("/v1/balances").body()).contains("\"balance_text\":\"" + exact + "\"");
    }

    @Test
    void aBatchTooLargeForOneTurnIsAnsweredWhole() {
        String item = "{'path':'/v1/payments','key':'k%d','body':"
                + payment(1).replace("}", ",'metadata':{'a':'" + "x".repeat(500) + "'}}}");
        List<String> items = IntStream.range(0, 1000).mapToObj(item::formatted).toList();
        JsonNode results = node.post("/v1/batch", "{'requests':[" + String.join(",", items) + "]}").json()
                .required("results");
        assertThat(results).hasSize(1000).allMatch(result -> result.required("status").asInt() == 201);
        assertThat(node.balance("c")).isZero();
    }
}
