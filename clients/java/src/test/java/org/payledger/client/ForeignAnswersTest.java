package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.client.FakeNode.failed;
import static org.payledger.client.FakeNode.problem;
import static org.payledger.client.FakeNode.send;
import static org.payledger.client.FakeNode.sendResults;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.NewTransfer;

/** Answers that settle nothing: those of gateways and other clusters, and those that the ledger does not record. */
class ForeignAnswersTest {
    private static final NewTransfer TRANSFER = new NewTransfer("a", "b", 1, "USD");

    private static LedgerClient client(URI... urls) {
        return LedgerClient.builder(List.of(urls), "secret").build();
    }

    @ParameterizedTest
    @CsvSource({"400,invalid_request", "401,unauthorized", "403,forbidden", "404,not_found", "413,too_large",
            "422,idempotency_key_reused", "422,a_code_of_a_later_version"})
    void anAnswerThatIsNotRecordedUnderTheKeyIsNoRefusal(int status, String code) throws IOException {
        try (var item = new FakeNode((asked, exchange) -> sendResults(exchange, asked, key -> failed(status, code)));
                var whole = new FakeNode((asked, exchange) -> send(exchange, status, problem(status, code)))) {
            Outcome<?> outcome = client(item.url(), whole.url()).transfer("k", TRANSFER).join();
            assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
            assertThatThrownBy(outcome::orThrow).hasMessageStartingWith(code).isInstanceOfSatisfying(
                    LedgerException.class, failure -> assertThat(failure.retryable()).isTrue());
            assertThat(List.of(item, whole)).allMatch(node -> !node.asked.isEmpty());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            401 | {"code": "unauthorized", "retryable": false}
            402 | {"code": "insufficient_funds", "retryable": false}
            200 | {"results": [{"status": 400, "body": {"code": "invalid_request", "retryable": false}}]}
            200 | {"results": [{"status": 201}]}
            200 | {"message": "ok"}
            """)
    void anotherNodeIsAskedBeforeGivingUp(int status, String body) throws IOException {
        try (var odd = new FakeNode((asked, exchange) -> send(exchange, status, body));
                var good = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            LedgerClient client = client(odd.url(), good.url());
            for (String key : List.of("a", "b", "c"))
                assertThat(client.transfer(key, TRANSFER).join().orThrow().id()).isEqualTo(key);
        }
    }

    @Test
    void aReadGoesOnPastAnotherCluster() throws IOException {
        try (var foreign = new FakeNode((asked, exchange) -> send(exchange, 401, problem(401, "unauthorized")));
                var good = new FakeNode((asked, exchange) -> send(exchange, 200, "{\"partitions\":3}"))) {
            LedgerClient client = client(foreign.url(), good.url());
            assertThat(List.of(client.partitions(), client.partitions())).containsOnly(3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"message\":\"ok\"}"})
    void aGatewaysSuccessIsNoAnswer(String body) throws IOException {
        List<Consumer<LedgerClient>> calls = List.of(client -> client.revokeApiKey("key_1"),
                client -> client.closeException("1", "note"), client -> client.createApiKey("name", "admin"),
                client -> client.paymentByKey("k"), client -> client.balances(Instant.EPOCH).page(null),
                client -> client.statement("a", null, null), LedgerClient::snapshot, LedgerClient::apiKeys);
        try (var gateway = new FakeNode((asked, exchange) -> send(exchange, 200, body))) {
            LedgerClient client = client(gateway.url()).withTimeout(Duration.ofMillis(100));
            assertThat(calls).allSatisfy(call -> assertThatThrownBy(() -> call.accept(client))
                    .isInstanceOfSatisfying(LedgerException.class, none -> assertThat(none.retryable()).isTrue()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/sand%20box", "/sand%20box/"})
    void thePathOfAUrlIsKept(String path) throws IOException {
        try (var node = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            client(URI.create(node.url() + path)).transfer("k", TRANSFER).join().orThrow();
            assertThat(node.asked).extracting(FakeNode.Asked::target).containsExactly("/sand%20box/v1/batch");
            assertThatThrownBy(() -> client(URI.create(node.url() + path + "?tenant=1"))).hasMessageContaining("query");
        }
    }

    @Test
    void retryAfterBindsOnlyTheUrlThatSaidIt() throws IOException {
        try (var resting = new FakeNode((asked, exchange) -> {
            exchange.getResponseHeaders().add("Retry-After", "120");
            send(exchange, 503, problem(503, "unavailable"));
        }); var good = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            LedgerClient client = client(resting.url(), good.url()).withTimeout(Duration.ofSeconds(10));
            for (String key : List.of("a", "b", "c", "d"))
                client.transfer(key, TRANSFER).join().orThrow();
            assertThat(resting.asked).hasSize(1);
        }
    }
}
