package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.FakeNode.failed;
import static org.payledger.client.FakeNode.problem;
import static org.payledger.client.FakeNode.send;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.NewTransfer;
import tools.jackson.databind.JsonNode;

/**
 * A caller that does what the manual says pays each order once, whatever its nodes and their gateways answer. The seed
 * fixes the sequence of faults; which request meets which of them depends on the threads.
 */
@Timeout(120)
class PaysOnceTest {
    private static final int ORDERS = 150;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCallerThatFollowsTheManualPaysEachOrderOnce(long seed) throws IOException {
        var ledger = new FaultyLedger(new Random(seed));
        try (var one = new FakeNode(ledger::answer);
                var other = new FakeNode(ledger::answer);
                var foreign = new FakeNode((asked, exchange) -> send(exchange, 401, problem(401, "unauthorized")))) {
            LedgerClient client = LedgerClient.builder(List.of(one.url(), other.url(), foreign.url()), "secret")
                    .timeout(Duration.ofMillis(200)).build();
            IntStream.range(0, ORDERS).mapToObj(order -> pay(client, order, 0, 0)).toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(ledger.paid()).containsExactlyInAnyOrderElementsOf(IntStream.range(0, ORDERS).boxed().toList());
    }

    /** Every third send carries other metadata, as after a deployment, so that some resends find their key taken. */
    private static CompletableFuture<Boolean> pay(LedgerClient client, int order, int attempt, int sends) {
        var transfer = new NewTransfer("a", "b", order, "USD", Map.of("app", sends % 3 == 1 ? "2" : "1"));
        return client.transfer(order + "/" + attempt, transfer).thenComposeAsync(outcome -> {
            if (outcome instanceof Outcome.Applied) return CompletableFuture.completedFuture(true);
            return pay(client, order, outcome instanceof Outcome.Refused ? attempt + 1 : attempt, sends + 1);
        });
    }

    /** One ledger behind several nodes. It keeps its own promises, but its answers are lost, withheld or replaced. */
    private static final class FaultyLedger {
        private record Recorded(JsonNode request, String answer) {}

        private final Random random;
        private final Map<String, Recorded> keys = new HashMap<>();
        private final List<Integer> paid = new ArrayList<>();

        FaultyLedger(Random random) {
            this.random = random;
        }

        synchronized List<Integer> paid() {
            return List.copyOf(paid);
        }

        synchronized void answer(FakeNode.Asked asked, HttpExchange exchange) throws IOException {
            List<JsonNode> items = asked.body().path("requests").valueStream().toList();
            String results = items.stream().map(this::result).collect(Collectors.joining(",", "{\"results\":[", "]}"));
            switch (random.nextInt(24)) {
                case 0, 1 -> exchange.close();
                case 2 -> send(exchange, 401, problem(401, "unauthorized"));
                case 3 -> send(exchange, 400, problem(400, "invalid_request"));
                case 4 -> send(exchange, 413, problem(413, "too_large"));
                case 5 -> send(exchange, 402, problem(402, "insufficient_funds"));
                case 6 -> send(exchange, 502, "<html>Bad Gateway</html>");
                case 7 -> exchange.sendResponseHeaders(200, -1);
                default -> send(exchange, 200, results);
            }
        }

        private String result(JsonNode item) {
            return switch (random.nextInt(16)) {
                case 0 -> failed(400, "invalid_request");
                case 1 -> failed(403, "forbidden");
                case 2 -> failed(503, "unavailable");
                case 3 -> failed(422, "a_code_of_a_later_version");
                case 4 -> "{\"status\":201}";
                default -> execute(item.path("key").asString(), item.path("body"));
            };
        }

        private String execute(String key, JsonNode request) {
            Recorded first = keys.get(key);
            if (first != null)
                return first.request().equals(request) ? first.answer() : failed(422, "idempotency_key_reused");
            boolean funded = random.nextInt(4) > 0;
            if (funded) paid.add(request.path("amount").intValue());
            String answer = funded ? FakeNode.applied(key) : failed(402, "insufficient_funds");
            keys.put(key, new Recorded(request, answer));
            return answer;
        }
    }
}
