package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.client.FakeNode.applied;
import static org.payledger.client.FakeNode.failed;
import static org.payledger.client.FakeNode.problem;
import static org.payledger.client.FakeNode.send;
import static org.payledger.client.FakeNode.sendResults;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Problem;

class WritesTest {
    private static final NewTransfer TRANSFER = new NewTransfer("a", "b", 1, "USD");

    private static ClientBuilder client(FakeNode... nodes) {
        return LedgerClient.builder(Stream.of(nodes).map(FakeNode::url).toList(), "secret");
    }

    @Test
    void retriesWithTheSameKeyAndBodyUntilAnswered() throws IOException {
        AtomicInteger attempts = new AtomicInteger();
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            switch (attempts.incrementAndGet()) {
                case 1 -> exchange.close();
                case 2 -> send(exchange, 503, problem(503, "unavailable"));
                case 3 -> sendResults(exchange, asked, key -> failed(429, "overloaded"));
                default -> sendResults(exchange, asked, FakeNode::applied);
            }
        })) {
            assertThat(client(node).build().transfer("k", TRANSFER).join().orThrow().id()).isEqualTo("k");
            assertThat(node.asked).hasSize(4).extracting(FakeNode.Asked::body).containsOnly(node.asked.get(0).body());
            assertThat(node.asked.get(0).headers()).containsEntry("Authorization", List.of("Bearer secret"));
        }
    }

    @Test
    void aRefusalIsFinal() throws IOException {
        try (FakeNode node = new FakeNode(
                (asked, exchange) -> sendResults(exchange, asked, key -> failed(402, "insufficient_funds")))) {
            assertThat(client(node).build().transfer("k", TRANSFER).join())
                    .isEqualTo(new Outcome.Refused<>(new Problem(402, "insufficient_funds", "")));
            assertThat(node.asked).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            404 | <html>Not Found</html>
            400 | {"message": "a proxy's own error"}
            500 | {"code": "internal", "retryable": false}
            200 | {"results": []}
            200 | {"results": [{"status": 201, "body": {"amount": "not a transfer"}}]}
            """)
    void anAnswerThatIsNotTheLedgersVerdictIsUnknown(int status, String body) throws IOException {
        try (FakeNode node = new FakeNode((asked, exchange) -> send(exchange, status, body))) {
            assertThat(client(node).timeout(Duration.ofMillis(300)).build().transfer("k", TRANSFER).join())
                    .isInstanceOf(Outcome.Unknown.class);
        }
    }

    @Test
    void aNodeThatIsDownDoesNotHideTheReasonThatAnotherGave() {
        URI node = URI.create("http://localhost");
        var reason = new Reply(node, 503, Json.MAPPER.readTree(problem(503, "unavailable")), false, false, false);
        var call = new Call<>(
                new Transport(List.of(node), new RealSurroundings(false, null, Duration.ofSeconds(1)),
                        Duration.ofSeconds(1)),
                Duration.ofSeconds(1),
                Shape.ANY, () -> {});
        call.settle(reason, false, () -> {});
        call.settle(Reply.none(node, "unreachable", "cannot connect"), false, () -> {});
        assertThat(call.outcome().join()).isEqualTo(new Outcome.Unknown<>(reason.problem()));
    }

    @Test
    void waitsAsLongAsRetryAfterSays() throws IOException {
        AtomicInteger attempts = new AtomicInteger();
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            exchange.getResponseHeaders().add("Retry-After", "1");
            if (attempts.incrementAndGet() == 1) send(exchange, 429, problem(429, "overloaded"));
            else
                sendResults(exchange, asked, FakeNode::applied);
        })) {
            client(node).build().transfer("k", TRANSFER).join().orThrow();
            assertThat(node.asked.get(1).nanos() - node.asked.get(0).nanos()).isGreaterThan(1_000_000_000L);
        }
    }

    @Test
    void aLongRetryAfterEndsOnceTheNodeServesAgain() throws IOException, InterruptedException {
        CountDownLatch refused = new CountDownLatch(1);
        AtomicInteger attempts = new AtomicInteger();
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            int attempt = attempts.incrementAndGet();
            refused.countDown();
            if (attempt == 1) exchange.getResponseHeaders().add("Retry-After", "3600");
            if (attempt == 1 || attempt == 3) send(exchange, 503, problem(503, "unavailable"));
            else
                sendResults(exchange, asked, FakeNode::applied);
        })) {
            LedgerClient client = client(node).connections(1).build();
            client.transfer("during", TRANSFER);
            refused.await();
            client.transfer("after", TRANSFER).join().orThrow();
            assertThat(client.transfer("retried", TRANSFER).join().orThrow().id()).isEqualTo("retried");
        }
    }

    @Test
    void aCallbackMayWaitForALaterAnswerOfItsBatch() throws IOException {
        CountDownLatch queued = new CountDownLatch(1);
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            queued.await();
            sendResults(exchange, asked, FakeNode::applied);
        })) {
            LedgerClient client = client(node).connections(1).timeout(Duration.ofSeconds(10)).build();
            var writes = IntStream.range(0, 20).mapToObj(i -> client.transfer("k" + i, TRANSFER)).toList();
            var waiting = writes.get(5).thenApply(earlier -> writes.get(19).join());
            queued.countDown();
            assertThat(waiting.join()).isInstanceOf(Outcome.Applied.class);
        }
    }

    @Test
    void aTimeoutMayBeEndless() throws IOException {
        Duration endless = ChronoUnit.FOREVER.getDuration();
        try (FakeNode node = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            LedgerClient client = client(node).timeout(endless).attemptTimeout(endless).build();
            assertThat(client.transfer("a", TRANSFER).join().orThrow().id()).isEqualTo("a");
            assertThat(client.withTimeout(endless).transfer("b", TRANSFER).join().orThrow().id()).isEqualTo("b");
        }
    }

    @Test
    void leavesADeadNodeAndOneThatStallsInMidAnswer() throws IOException {
        FakeNode dead = new FakeNode((asked, exchange) -> {});
        try (FakeNode stalled = new FakeNode((asked, exchange) -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().flush();
            new CountDownLatch(1).await();
        }); FakeNode healthy = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            LedgerClient client = client(dead, stalled, healthy).attemptTimeout(Duration.ofMillis(400)).build();
            dead.close();
            for (int i = 0; i < 9; i++)
                client.transfer("k" + i, TRANSFER).join().orThrow();
            assertThat(stalled.asked).flatExtracting(FakeNode.Asked::keys).hasSize(1);
        }
    }

    @Test
    @Timeout(30)
    void aWriteThatANodeStallsOnIsSentToAnotherBeforeItsAttemptEnds() throws IOException {
        AtomicInteger attempts = new AtomicInteger();
        FakeNode.Script stallsOnce = (asked, exchange) -> {
            if (attempts.incrementAndGet() == 2) new CountDownLatch(1).await();
            sendResults(exchange, asked, FakeNode::applied);
        };
        try (FakeNode one = new FakeNode(stallsOnce); FakeNode other = new FakeNode(stallsOnce)) {
            LedgerClient client = client(one, other).attemptTimeout(Duration.ofSeconds(10)).connections(1).build();
            client.transfer("first", TRANSFER).join().orThrow();
            LedgerClient hurried = client.withTimeout(Duration.ofSeconds(9));
            for (int i = 0; i < 5; i++)
                hurried.transfer("k" + i, TRANSFER).join().orThrow();
            assertThat(
                    Stream.of(one, other).map(node -> node.asked.stream().flatMap(it -> it.keys().stream()).toList()))
                    .containsExactlyInAnyOrder(List.of("k0"), List.of("first", "k0", "k1", "k2", "k3", "k4"));
        }
    }

    @Test
    @Timeout(30)
    void badCredentialsForACopyDoNotRefuseAWriteThatASilentNodeHas() throws IOException {
        AtomicInteger attempts = new AtomicInteger();
        FakeNode.Script stallsThenRejects = (asked, exchange) -> {
            if (attempts.incrementAndGet() == 1) new CountDownLatch(1).await();
            send(exchange, 401, problem(401, "unauthorized"));
        };
        try (FakeNode one = new FakeNode(stallsThenRejects); FakeNode other = new FakeNode(stallsThenRejects)) {
            assertThat(client(one, other).build().transfer("k", TRANSFER).join())
                    .isEqualTo(new Outcome.Unknown<>(new Problem(401, "unauthorized", "")));
        }
    }

    @Test
    @Timeout(30)
    void anOrderThatIsNotSafeToCopyWaitsOnNoSilentNode() throws IOException {
        try (FakeNode silent = new FakeNode((asked, exchange) -> new CountDownLatch(1).await());
                FakeNode live = new FakeNode((asked, exchange) -> send(exchange, 200, "{\"members\":[]}"))) {
            List<URI> urls = Stream
                    .concat(IntStream.range(0, 7).mapToObj(i -> silent.url().resolve("/" + i)), Stream.of(live.url()))
                    .toList();
            LedgerClient client = LedgerClient.builder(urls, "secret").attemptTimeout(Duration.ofSeconds(20))
                    .timeout(Duration.ofSeconds(10)).build();
            for (int i = 0; i < 3; i++)
                client.delete("/v1/cluster/nodes/" + i, "members");
            assertThat(silent.asked).allMatch(asked -> asked.target().endsWith("/health"));
        }
    }

    @Test
    @Timeout(30)
    void returnsToANodeOnceItIsHealthy() throws IOException {
        AtomicBoolean healthy = new AtomicBoolean();
        try (FakeNode flaky = new FakeNode((asked, exchange) -> {
            if (asked.target().equals("/health")) healthy.set(true);
            if (healthy.get()) sendResults(exchange, asked, FakeNode::applied);
        }); FakeNode steady = new FakeNode((asked, exchange) -> sendResults(exchange, asked, FakeNode::applied))) {
            LedgerClient client = client(flaky, steady).build();
            while (flaky.asked.size() < 3)
                client.transfer("k", TRANSFER).join().orThrow();
            assertThat(flaky.asked).extracting(FakeNode.Asked::target).containsExactly("/v1/batch", "/health",
                    "/v1/batch");
        }
    }

    @Test
    void writesThatWaitShareABatchAndEachGetsItsOwnAnswer() throws IOException {
        CountDownLatch open = new CountDownLatch(1);
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            open.await();
            sendResults(exchange, asked, FakeNode::applied);
        })) {
            LedgerClient client = client(node).connections(1).build();
            var outcomes = IntStream.range(0, 1_501).mapToObj(i -> client.transfer("k" + i, TRANSFER)).toList();
            open.countDown();
            for (int i = 0; i < outcomes.size(); i++) {
                assertThat(outcomes.get(i).join().orThrow().id()).isEqualTo("k" + i);
            }
            assertThat(node.asked).extracting(asked -> asked.keys().size()).containsExactly(1, 1_000, 500);
        }
    }

    @Test
    void anItemThatSpoilsItsBatchIsRejectedAlone() throws IOException {
        CountDownLatch open = new CountDownLatch(1);
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            open.await();
            if (asked.keys().contains("bad")) send(exchange, 413, problem(413, "too_large"));
            else
                sendResults(exchange, asked, FakeNode::applied);
        })) {
            LedgerClient client = client(node).connections(1).build();
            var outcomes = Stream.of("first", "a", "bad", "b").map(key -> client.transfer(key, TRANSFER)).toList();
            open.countDown();
            assertThat(outcomes).extracting(outcome -> outcome.join().getClass().getSimpleName())
                    .containsExactly("Applied", "Applied", "Unknown", "Applied");
        }
    }

    @Test
    void aWritePastItsDeadlineIsUnknownAndIsNotSentLater() throws IOException {
        CountDownLatch open = new CountDownLatch(1);
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            open.await();
            sendResults(exchange, asked, FakeNode::applied);
        })) {
            LedgerClient client = client(node).connections(1).build();
            var first = client.transfer("first", TRANSFER);
            assertThat(client.withTimeout(Duration.ofMillis(50)).transfer("late", TRANSFER).join())
                    .isInstanceOf(Outcome.Unknown.class);
            open.countDown();
            first.join().orThrow();
            client.transfer("next", TRANSFER).join().orThrow();
            assertThat(node.asked).flatExtracting(FakeNode.Asked::keys).containsExactly("first", "next");
        }
    }

    @Test
    void pendingWritesAreBoundedAndCancellingOneFreesItsPlace() throws IOException {
        CountDownLatch open = new CountDownLatch(1);
        try (FakeNode node = new FakeNode((asked, exchange) -> {
            open.await();
            sendResults(exchange, asked, key -> applied(key));
        })) {
            LedgerClient client = client(node).connections(1).maxPending(2).build();
            client.transfer("first", TRANSFER);
            var cancelled = client.transfer("cancelled", TRANSFER);
            assertThatThrownBy(() -> client.transfer("over", TRANSFER).join().orThrow())
                    .hasMessageStartingWith("overloaded");
            cancelled.cancel(false);
            var next = client.transfer("next", TRANSFER);
            open.countDown();
            next.join().orThrow();
            assertThat(node.asked).flatExtracting(FakeNode.Asked::keys).containsExactly("first", "next");
        }
    }
}
