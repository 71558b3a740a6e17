package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.client.FakeNode.applied;
import static org.payledger.client.FakeNode.failed;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Notification;
import org.payledger.client.model.Problem;
import org.payledger.client.model.Transfer;
import tools.jackson.databind.JsonNode;

/** An attempt here has 20 s, and a call 15, so a test that waits for a stalled attempt to end fails. */
@Timeout(60)
@Tag("slow")
class StreamsTest {
    private static final NewTransfer TRANSFER = new NewTransfer("a", "b", 1, "USD");
    private static final String SECRET = "whsec_" + Base64.getEncoder().encodeToString(new byte[24]);

    private final List<StreamingNode> nodes = List.of(new StreamingNode(), new StreamingNode(), new StreamingNode());
    private final LedgerClient client = LedgerClient.builder(nodes.stream().map(StreamingNode::url).toList(), "secret")
            .webhookSecret(SECRET).attemptTimeout(Duration.ofSeconds(20)).timeout(Duration.ofSeconds(15)).build();

    StreamsTest() throws IOException {}

    @AfterEach
    void closeNodes() {
        nodes.forEach(StreamingNode::close);
    }

    private void openStreams() {
        for (int round = 0; nodes.stream().anyMatch(node -> node.lines.isEmpty()); round++) {
            transferAll("opening-" + round + "-", 10);
        }
        nodes.forEach(node -> node.lines.clear());
    }

    private void transferAll(String prefix, int count) {
        var outcomes = IntStream.range(0, count).mapToObj(i -> client.transfer(prefix + i, TRANSFER)).toList();
        for (int i = 0; i < count; i++)
            assertThat(outcomes.get(i).join().orThrow().id()).isEqualTo(prefix + i);
    }

    private static String key(JsonNode line) {
        return line.path("key").asString();
    }

    @Test
    void streamsAreStillTendedAfterATickCouldNotStartAThread() throws InterruptedException {
        var real = new RealSurroundings(false, null, Duration.ofSeconds(20));
        var failed = new AtomicBoolean();
        var failingOnce = (Surroundings) Proxy.newProxyInstance(Surroundings.class.getClassLoader(),
                new Class<?>[]{Surroundings.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("executeBlocking") && isInTick() && !failed.getAndSet(true))
                        throw new RejectedExecutionException("there is no thread to be had");
                    return method.invoke(real, arguments);
                });
        StreamingNode node = nodes.get(0);
        LedgerClient starved = LedgerClient.builder(List.of(node.url()), "secret").build(failingOnce);
        for (int i = 0; node.lines.isEmpty(); i++) {
            starved.transfer("k" + i, TRANSFER).join().orThrow();
            Thread.sleep(10);
        }
        assertThat(failed).isTrue();
    }

    @Test
    void callsThatKeepGetting503FromOneUrlStayOnStreams() {
        StreamingNode node = nodes.get(0);
        LedgerClient lone = LedgerClient.builder(List.of(node.url()), "secret").attemptTimeout(Duration.ofMinutes(10))
                .build();
        for (int i = 0; node.lines.isEmpty(); i++)
            lone.transfer("k" + i, TRANSFER).join().orThrow();
        var attempts = new AtomicInteger();
        node.script = line -> attempts.incrementAndGet() < 6 ? failed(503, "unavailable") : applied(key(line));
        lone.transfer("far", TRANSFER).join().orThrow();
        assertThat(attempts).as("plain requests would take the room of other calls").hasValue(6);
    }

    private static boolean isInTick() {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("tick")));
    }

    @Test
    void callsThatAreNotAnsweredDelayNoOthers() {
        openStreams();
        nodes.forEach(node -> node.script = line -> key(line).startsWith("stalled") ? null : applied(key(line)));
        var stalled = IntStream.range(0, 100).mapToObj(i -> client.transfer("stalled" + i, TRANSFER)).toList();
        transferAll("k", 500);
        assertThat(stalled).noneMatch(CompletableFuture::isDone).allMatch(call -> call.cancel(false));
    }

    @Test
    void theCallsOfANodeThatFallsSilentOrDiesGoToAnother() {
        openStreams();
        nodes.get(0).script = line -> null;
        nodes.get(1).script = line -> {
            nodes.get(1).close();
            return null;
        };
        transferAll("k", 300);
        assertThat(nodes).allMatch(node -> !node.lines.isEmpty());
        assertThat(client.resends()).isPositive();
    }

    @Test
    void aNodeThatCallsItselfSlowGetsCallsOnlyIfNoOtherAnswers() {
        openStreams();
        nodes.get(0).routes = "\"nodes\":3,\"shards\":3,\"slow\":true";
        transferUntil(client, () -> nodes.get(0).lines.isEmpty());
        nodes.get(1).close();
        nodes.get(2).close();
        transferAll("last", 300);
    }

    @Test
    void callsFollowTheLeadingRegionAndGoToFarNodesOnlyIfNoOtherAnswers() {
        openStreams();
        for (StreamingNode near : List.of(nodes.get(0), nodes.get(1))) {
            nodes.forEach(node -> node.routes = "\"nodes\":1,\"shards\":3,\"far\":" + !node.equals(near));
            transferUntil(client, () -> near.lines.size() == 1_000);
        }
        // A far node has no calls, and must still be found to have become near.
        nodes.get(0).routes = nodes.get(1).routes;
        transferUntil(client, () -> nodes.get(0).lines.size() > 0 && nodes.get(2).lines.isEmpty());
        nodes.get(0).close();
        nodes.get(1).script = line -> null;
        transferAll("last", 300);
    }

    @Test
    void ofFarNodesThoseOfTheNextRegionComeFirst() {
        openStreams();
        nodes.forEach(node -> node.routes = "\"nodes\":1,\"far\":true,\"successor\":" + node.equals(nodes.get(1)));
        transferUntil(client, () -> nodes.get(1).lines.size() == 1_000);
    }

    @Test
    void aStreamThatWasIdleForLongIsNotClosedAsSoonAsItFallsSilent() throws InterruptedException {
        var hasty = LedgerClient.builder(List.of(nodes.get(0).url()), "secret").attemptTimeout(Duration.ofSeconds(3))
                .timeout(Duration.ofSeconds(15)).build();
        transferUntil(hasty, () -> nodes.get(0).streams.get() >= 3);
        Thread.sleep(3_500);
        var first = new AtomicBoolean(true);
        nodes.get(0).script = line -> {
            if (!first.getAndSet(false)) return null;
            LockSupport.parkNanos(Duration.ofMillis(600).toNanos());
            return applied("the first attempt");
        };
        assertThat(hasty.transfer("late", TRANSFER).join().orThrow().id()).isEqualTo("the first attempt");
    }

    @Test
    void aBacklogOpensAStreamForEachThreadOfANode() {
        nodes.forEach(node -> node.routes = "\"nodes\":3,\"shards\":3,\"threads\":2");
        openStreams();
        nodes.forEach(node -> node.script = line -> key(line).startsWith("stalled") ? null : applied(key(line)));
        var stalled = IntStream.range(0, 7000).mapToObj(i -> client.transfer("stalled" + i, TRANSFER)).toList();
        while (stalled.stream().noneMatch(CompletableFuture::isDone)
                && nodes.stream().anyMatch(node -> node.streams.get() < 2)) {
            transferAll("k", 10);
        }
        assertThat(stalled).noneMatch(CompletableFuture::isDone).allMatch(call -> call.cancel(false));
    }

    @Test
    void aNodeGetsNoMoreStreamsThanItHasThreads() {
        assertThat(Streams.earned(1_000_000, 100_000, 3, 1)).isEqualTo(3);
        assertThat(Streams.earned(1_000_000, 0, 3, 5)).isEqualTo(15);
        assertThat(Streams.earned(250_000, 0, 3, 5)).isEqualTo(6);
    }

    @Test
    void onlyARecordedRefusalIsOne() {
        openStreams();
        Map<String, String> results = Map.of("poor", failed(402, "insufficient_funds"), "revoked",
                failed(401, "unauthorized"));
        nodes.forEach(node -> node.script = line -> results.get(key(line)));
        assertThat(client.transfer("poor", TRANSFER).join())
                .isEqualTo(new Outcome.Refused<>(new Problem(402, "insufficient_funds", "")));
        assertThat(client.transfer("revoked", TRANSFER).join())
                .isEqualTo(new Outcome.Unknown<>(new Problem(401, "unauthorized", "")));
        assertThat(nodes).allMatch(node -> node.lines.stream().anyMatch(line -> key(line).equals("revoked")));
    }

    @Test
    void aYesThatIsNotTheLedgersIsNoAnswer() {
        openStreams();
        nodes.forEach(node -> node.script = line -> "{\"status\":201,\"body\":{\"amount\":1}}");
        assertThat(client.withTimeout(Duration.ofMillis(300)).transfer("k", TRANSFER).join())
                .isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void aCallGoesToItsLeaderAndPastItIfThatCannotAnswer() {
        for (int i = 0; i < 3; i++) {
            nodes.get(i).slots = "[{\"from\":%d,\"to\":%d,\"shard\":%d}]".formatted(6000 * i, 6000 * (i + 1), i);
        }
        openStreams();
        transferAll("k", 300);
        assertThat(nodes.get(1).lines).extracting(StreamsTest::key).containsAll(IntStream.range(0, 300)
                .mapToObj(i -> "k" + i).filter(key -> Targets.key(key) / 6000 == 1).toList());
        nodes.get(1).script = line -> failed(503, "unavailable");
        transferAll("again", 300);
    }

    @Test
    void aBusyClientSendsEachCallToItsGatewayThoughItWasNotGivenItAndFollowsAChange() {
        LedgerClient busy = LedgerClient.builder(List.of(nodes.get(0).url()), "secret").build();
        nameGateways(1, 1, 2);
        transferUntil(busy, () -> nodes.get(0).lines.isEmpty() && getsOnly(1, 0) && getsOnly(2, 1));
        nameGateways(2, 2, 0);
        transferUntil(busy, () -> nodes.get(1).lines.isEmpty() && getsOnly(2, 0) && getsOnly(0, 1));
        nodes.get(2).close();
        transferUntil(busy, () -> nodes.get(2).lines.isEmpty());
    }

    @Test
    void aBacklogDoesNotTakeAClientFromTheGatewaysOfALargeCluster() {
        LedgerClient busy = LedgerClient.builder(List.of(nodes.get(0).url()), "secret")
                .attemptTimeout(Duration.ofMinutes(10)).timeout(Duration.ofMinutes(10)).build();
        nameGateways(1, 1, 2);
        nodes.forEach(node -> node.routes = node.routes.replace("\"version\"", "\"nodes\":19,\"version\""));
        transferUntil(busy, () -> nodes.get(0).lines.isEmpty());
        nodes.forEach(node -> node.script = line -> key(line).startsWith("stalled") ? null : applied(key(line)));
        var stalled = IntStream.range(0, 4_500).mapToObj(i -> busy.transfer("stalled" + i, TRANSFER)).toList();
        for (int round = 0; round < 5; round++)
            transferUntil(busy, () -> nodes.get(0).lines.isEmpty());
        stalled.forEach(call -> call.cancel(false));
    }

    @Test
    void aGatewaysAddressThatAnswersForAnotherClusterGetsNoCall() {
        LedgerClient busy = LedgerClient.builder(List.of(nodes.get(0).url()), "secret").build();
        nameGateways(1, 1, 2);
        nodes.get(2).routes = nodes.get(2).routes.replace("ours", "theirs");
        for (int round = 0; round < 5; round++) {
            transferUntil(busy, () -> {
                assertThat(nodes.get(2).lines).isEmpty();
                return !nodes.get(1).lines.isEmpty() && nodes.get(2).streams.get() > 0;
            });
        }
    }

    /** Two nodes get a half of the slots each. */
    private void nameGateways(int version, int low, int high) {
        nodes.forEach(node -> node.routes = """
                "cluster":"ours","version":%d,"url":"%s","gateways":[
                {"url":"%s","slots":[{"from":0,"to":8192,"shard":0}]},
                {"url":"%s","slots":[{"from":8192,"to":16384,"shard":1}]}]"""
                .formatted(version, node.url(), nodes.get(low).url(), nodes.get(high).url()));
    }

    private boolean getsOnly(int node, int half) {
        return nodes.get(node).lines.stream().allMatch(line -> Targets.key(key(line)) / 8192 == half);
    }

    /** A round counts only if all its calls went on streams. The test's timeout ends this if it never comes to pass. */
    private void transferUntil(LedgerClient busy, BooleanSupplier done) {
        do {
            nodes.forEach(node -> node.lines.clear());
            IntStream.range(0, 1_000).mapToObj(i -> busy.transfer("k" + i, TRANSFER)).toList()
                    .forEach(outcome -> outcome.join().orThrow());
            assertThat(Thread.interrupted()).isFalse();
        } while (nodes.stream().mapToInt(node -> node.lines.size()).sum() < 1_000 || !done.getAsBoolean());
    }

    @Test
    void theLeaderOfAnOnlyShardDoesNotGetEveryCall() {
        nodes.get(0).slots = "[{\"from\":0,\"to\":16384,\"shard\":0}]";
        openStreams();
        transferAll("k", 600);
        assertThat(nodes).allMatch(node -> node.lines.size() >= 20);
    }

    @Test
    void aCallbackMayReadAndANotificationIsSigned() {
        openStreams();
        nodes.forEach(node -> node.script = line -> switch (line.path("path").asString()) {
            case "/v1/transfers" -> applied(key(line));
            case "/v1/notifications" -> "{\"status\":200,\"body\":{\"status\":\"applied\"}}";
            default -> failed(404, "account_not_found");
        });
        assertThat(client.transfer("k", TRANSFER).thenApply(outcome -> client.account("a")).join()).isEmpty();
        client.report(Notification.succeeded("evt_\"é\n", "pay_1")).join().orThrow();
        JsonNode line = nodes.stream().flatMap(node -> node.lines.stream()).filter(it -> it.has("headers")).findAny()
                .orElseThrow();
        assertThat(line.get("headers")).isEqualTo(Json.MAPPER.valueToTree(new WebhookSigner(SECRET).headers(
                line.at("/headers/webhook-id").asString(),
                Long.parseLong(line.at("/headers/webhook-timestamp").asString()),
                line.get("body").asString().getBytes(UTF_8))));
    }

    @Test
    void callbacksThatBlockOnABusyStreamDelayNoLaterAnswers() throws InterruptedException {
        openStreams();
        var attached = new CompletableFuture<Boolean>();
        nodes.forEach(node -> node.script = line -> key(line).startsWith("stalled") || !attached.join()
                ? null
                : applied(key(line)));
        var stalled = IntStream.range(0, 600).mapToObj(i -> client.transfer("stalled" + i, TRANSFER)).toList();
        var blocked = new CountDownLatch(1);
        var released = new CompletableFuture<Boolean>();
        client.transfer("blocking", TRANSFER).thenRun(() -> {
            blocked.countDown();
            released.join();
        });
        attached.complete(true);
        blocked.await();
        transferAll("k", 300);
        released.complete(true);
        assertThat(stalled).noneMatch(CompletableFuture::isDone).allMatch(call -> call.cancel(false));
    }

    @Test
    void callbacksThatWaitForTheOtherAnswersOfTheirPacketAllEnd() {
        openStreams();
        var attached = new CompletableFuture<Boolean>();
        nodes.forEach(node -> node.script = line -> attached.join() ? applied(key(line)) : null);
        var calls = IntStream.range(0, 200).mapToObj(i -> client.transfer("k" + i, TRANSFER)).toList();
        var unanswered = new CountDownLatch(calls.size());
        var all = new CompletableFuture<Boolean>();
        calls.forEach(call -> call.thenRun(() -> {
            unanswered.countDown();
            if (unanswered.getCount() == 0) all.complete(true);
            all.join();
        }));
        attached.complete(true);
        try {
            assertThat(all).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            all.complete(false);
        }
    }

    @Test
    void aListenerThatThrowsLosesNoAnswer() {
        openStreams();
        Set<String> asked = ConcurrentHashMap.newKeySet();
        nodes.forEach(node -> node.script = line -> asked.add(line.at("/body/id").asString())
                ? failed(429, "overloaded")
                : applied("id"));
        var outcomes = IntStream.range(0, 20)
                .mapToObj(i -> client.createAccountForId(NewAccount.merchant("m" + i, "USD"), () -> {
                    throw new IllegalStateException("a caller's own bug");
                })).toList();
        assertThat(CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new)))
                .succeedsWithin(Duration.ofSeconds(10));
        assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Applied);
    }

    @Test
    void aCallThatNoStreamAnswersEndsAtItsDeadline() {
        openStreams();
        nodes.forEach(node -> node.script = line -> null);
        assertThat(client.withTimeout(Duration.ofMillis(600)).transfer("k", TRANSFER).join())
                .isEqualTo(new Outcome.Unknown<>(new Problem(0, "timeout", "no answer within 600 ms")));
    }

    @Test
    void manyThreadsEachGetTheirOwnAnswers() {
        openStreams();
        IntStream.range(0, 8).mapToObj(thread -> CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 10; round++)
                transferAll(thread + "-" + round + "-", 1 + 5 * round);
        }, task -> new Thread(task).start())).toList().forEach(CompletableFuture::join);
        assertThat(nodes.stream().flatMap(node -> node.lines.stream()).map(StreamsTest::key)).doesNotHaveDuplicates();
    }

    @Test
    void aGatewayThatHoldsAnswersBackGetsBatches() throws IOException {
        CountDownLatch asked = new CountDownLatch(1);
        try (var gateway = new FakeNode(HttpServer.create(),
                (batch, exchange) -> FakeNode.sendResults(exchange, batch, FakeNode::applied), exchange -> {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().flush();
                    asked.countDown();
                    exchange.getRequestBody().readAllBytes();
                })) {
            LedgerClient behind = LedgerClient.builder(List.of(gateway.url()), "secret")
                    .attemptTimeout(Duration.ofSeconds(20)).timeout(Duration.ofSeconds(15)).build();
            for (int after = 0; after < 10; after += asked.getCount() == 0 ? 1 : 0) {
                assertThat(behind.transfer("k", TRANSFER).join().orThrow()).extracting(Transfer::id).isEqualTo("k");
            }
        }
    }
}
