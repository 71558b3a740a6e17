package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** The operator's limit on an API key's writes under way. */
class MaxInFlightTest {
    private static final int ITEMS = 120;

    private final AtomicInteger startingFrames = new AtomicInteger();
    private volatile CompletableFuture<?> gate = CompletableFuture.completedFuture(true);
    private final MemoryLedger ledger = new MemoryLedger(1) {
        @Override
        CompletableFuture<?> before(ShardPort.Access access) {
            if (access != ShardPort.Access.START) return super.before(access);
            startingFrames.incrementAndGet();
            return gate;
        }
    };
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(ledger, directory).withAccounts();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private Answer create(String limit) {
        return node.post("/v1/api_keys", "{'name':'job','role':'payments','max_in_flight':" + limit + "}");
    }

    private static String batch(IntFunction<String> item) {
        return IntStream.range(0, ITEMS).mapToObj(item).collect(Collectors.joining(",", "{'requests':[", "]}"));
    }

    private static String payment(int item) {
        return "{'path':'/v1/payments','key':'p" + item + "','body':" + TestNode.payment(2) + "}";
    }

    private List<JsonNode> allCreated(String secret, String batch) {
        List<JsonNode> results = node.call("POST", "/v1/batch", batch, bearer(secret)).json().required("results")
                .valueStream().toList();
        assertThat(results).hasSize(ITEMS).allMatch(result -> result.required("status").asInt() == 201);
        return results;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void aLargerBatchFinishesAFewItemsAtATime(int limit) {
        Answer key = create(Integer.toString(limit));
        startingFrames.set(0);
        List<JsonNode> paid = allCreated(key.text("secret"), batch(MaxInFlightTest::payment));
        assertThat(startingFrames.getAndSet(0)).isGreaterThanOrEqualTo(ITEMS / limit);
        assertThat(node.balance("c")).isEqualTo(1000 - 2 * ITEMS);

        allCreated(key.text("secret"), batch(item -> item % 3 == 0
                ? payment(ITEMS + item)
                : "{'path':'/v1/refunds','key':'r" + item + "','body':{'amount':1,'payment':'"
                        + paid.get(item).requiredAt("/body/id").asString() + "'}}"));
        assertThat(startingFrames.get()).isGreaterThanOrEqualTo(ITEMS / limit);
        assertThat(node.balance("c")).isEqualTo(1000 - 2 * ITEMS);
        assertThat(node.get("/metrics").body())
                .contains("payledger_key_writes_total{key=\"" + key.text("id") + "\"} " + 2.0 * ITEMS);
    }

    @Test
    @Timeout(60)
    void aWriteBeyondTheLimitGets429AndRecordsNothingWhileOtherKeysGoOn() throws InterruptedException {
        Answer key = create("2");
        var held = new CompletableFuture<Boolean>();
        gate = held;
        try (Wire wire = new Wire(node.server().address())) {
            for (String name : List.of("first", "second", "third")) {
                wire.send(
                        Wire.request("POST", "/v1/payments", json(TestNode.payment(1)).getBytes(StandardCharsets.UTF_8),
                                bearer(key.text("secret")), "Idempotency-Key: " + name));
            }
            String refusal = "payledger_key_overloaded_total{key=\"" + key.text("id") + "\"} 1.0";
            while (!node.get("/metrics").body().contains(refusal))
                Thread.sleep(50);
            gate = CompletableFuture.completedFuture(true);
            assertThat(node.pay("another's", 10).status()).isEqualTo(201);
            held.complete(true);
            assertThat(List.of(wire.read(), wire.read(), wire.read())).map(Answer::status).containsExactly(201, 201,
                    429);
        }
        assertThat(node.get("/v1/keys?key=third").status()).isEqualTo(404);
        assertThat(node.balance("c")).isEqualTo(988);
    }

    /** Either batch is larger than the lane's least room. */
    @Test
    @Timeout(60)
    void aBatchThatWaitsForPlacesLeavesTheRoomToOtherKeys() throws InterruptedException {
        String secret = create("1").text("secret");
        var held = new CompletableFuture<Boolean>();
        gate = held;
        startingFrames.set(0);
        try (Wire wire = new Wire(node.server().address())) {
            byte[] limited = json(batch(MaxInFlightTest::largePayment)).getBytes(StandardCharsets.UTF_8);
            wire.send(Wire.request("POST", "/v1/batch", limited, bearer(secret)));
            while (startingFrames.get() == 0)
                Thread.sleep(10);
            gate = CompletableFuture.completedFuture(true);
            Answer others = node.post("/v1/batch", batch(item -> largePayment(ITEMS + item)));
            held.complete(true);
            assertThat(others.status()).isEqualTo(200);
            assertThat(wire.read().status()).isEqualTo(200);
        }
        assertThat(node.balance("c")).isEqualTo(1000 - 2 * ITEMS);
    }

    /** Sends a batch whose first item is held at its shard, while the others wait for its place. */
    private CompletableFuture<Boolean> sendHeldBatch(Wire wire, String secret) throws InterruptedException {
        var held = new CompletableFuture<Boolean>();
        gate = held;
        startingFrames.set(0);
        byte[] body = json(batch(MaxInFlightTest::payment)).getBytes(StandardCharsets.UTF_8);
        wire.send(Wire.request("POST", "/v1/batch", body, bearer(secret)));
        while (startingFrames.get() == 0)
            Thread.sleep(10);
        gate = CompletableFuture.completedFuture(true);
        return held;
    }

    private static List<Integer> statusesOf(Answer batch) {
        return batch.json().required("results").valueStream().map(result -> result.required("status").asInt()).toList();
    }

    @Test
    @Timeout(60)
    void noItemStartsOnceItsKeyIsRevoked() throws InterruptedException {
        Answer key = create("1");
        try (Wire wire = new Wire(node.server().address())) {
            CompletableFuture<Boolean> held = sendHeldBatch(wire, key.text("secret"));
            assertThat(node.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(TestNode.ROOT_KEY)).status())
                    .isEqualTo(200);
            held.complete(true);
            List<Integer> statuses = statusesOf(wire.read());
            assertThat(statuses.getFirst()).isEqualTo(201);
            assertThat(statuses.subList(1, ITEMS)).containsOnly(401);
        }
        assertThat(node.balance("c")).isEqualTo(998);
    }

    @Test
    @Timeout(60)
    void noItemStartsOnceItsCallerHasLeft() throws InterruptedException {
        String secret = create("1").text("secret");
        CompletableFuture<Boolean> held;
        try (Wire wire = new Wire(node.server().address())) {
            held = sendHeldBatch(wire, secret);
            Thread.sleep(2_100);
        }
        Thread.sleep(200);
        held.complete(true);
        String own = "{'requests':[" + payment(ITEMS) + "]}";
        while (node.call("POST", "/v1/batch", own, bearer(secret)).status() != 200)
            Thread.sleep(10);
        assertThat(node.balance("c")).as("the first item, and the batch behind it").isEqualTo(996);
    }

    @Test
    @Timeout(60)
    void aStoppingNodeAnswersABatchThatWaits() throws InterruptedException {
        String secret = create("1").text("secret");
        try (Wire wire = new Wire(node.server().address())) {
            CompletableFuture<Boolean> held = sendHeldBatch(wire, secret);
            Thread stopping = Thread.ofPlatform().start(node.server()::close);
            Thread.sleep(2_000);
            held.complete(true);
            List<Integer> statuses = statusesOf(wire.read());
            stopping.join();
            assertThat(statuses.getFirst()).isEqualTo(201);
            assertThat(statuses.subList(1, ITEMS)).containsOnly(503);
        }
    }

    private static String largePayment(int item) {
        String metadata = IntStream.range(0, 10).mapToObj(field -> "'f" + field + "':'" + "x".repeat(500) + "'")
                .collect(Collectors.joining(","));
        return "{'path':'/v1/payments','key':'p" + item + "','body':{'customer':'c','merchant':'m','amount':1,'fee':0,"
                + "'currency':'USD','metadata':{" + metadata + "}}}";
    }

    @Test
    void theLimitIsCheckedListedAndNeverChanges() {
        for (String limit : List.of("0", "-1", "100001", "1.5", "'8'", "true"))
            assertThat(create(limit).status()).as(limit).isEqualTo(400);
        String request = "{'name':'job','role':'admin','secret':'" + Secrets.newApiKey() + "','max_in_flight':";
        Answer first = node.post("/v1/api_keys", request + "100000}");
        assertThat(node.post("/v1/api_keys", request + "100000}").json()).isEqualTo(first.json());
        assertThat(node.post("/v1/api_keys", request + "9}").status()).isBetween(400, 422);
        assertThat(node.get("/v1/api_keys").json().findValues("max_in_flight")).map(JsonNode::asInt)
                .containsExactly(100_000);
    }

    @Test
    void aLimitAwaitsTheUpgrade() {
        ledger.announce(7);
        assertThat(create("5").status()).isGreaterThanOrEqualTo(400);
        assertThat(node.get("/v1/api_keys").json().findValues("max_in_flight")).isEmpty();
    }
}
