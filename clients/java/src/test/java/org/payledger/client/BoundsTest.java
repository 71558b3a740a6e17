package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.client.FakeNode.applied;
import static org.payledger.client.FakeNode.failed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Problem;
import org.payledger.client.model.Transfer;
import tools.jackson.databind.JsonNode;

/** A client's threads, resends and queues are bounded. Where a bound grows with time, a test allows for the time it took. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundsTest {
    private static final NewTransfer TRANSFER = new NewTransfer("a", "b", 1, "USD");
    private static final int MOST_CALLBACKS = 256;

    private final StreamingNode node = new StreamingNode();
    private final ClientBuilder builder = LedgerClient.builder(List.of(node.url()), "secret")
            .attemptTimeout(Duration.ofSeconds(60)).timeout(Duration.ofSeconds(80));
    private final CompletableFuture<Boolean> answering = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();

    BoundsTest() throws IOException {}

    @AfterEach
    void release() {
        answering.complete(true);
        released.complete(true);
        node.close();
    }

    private LedgerClient streamingClient() {
        LedgerClient client = builder.build();
        while (node.lines.isEmpty())
            client.transfer("opening", TRANSFER).join().orThrow();
        node.lines.clear();
        node.script = line -> answering.join() ? applied(key(line)) : null;
        return client;
    }

    private static List<CompletableFuture<Outcome<Transfer>>> transfers(LedgerClient client, int count) {
        return IntStream.range(0, count).mapToObj(i -> client.transfer("k" + i, TRANSFER)).toList();
    }

    private static String key(JsonNode line) {
        return line.path("key").asString();
    }

    private int secondsSoFar() {
        return 1 + (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    }

    @Test
    void blockedCallbacksTakeBoundedThreadsAndCallsStillEnd() throws InterruptedException {
        LedgerClient client = streamingClient();
        var blocked = new AtomicInteger();
        var full = new CountDownLatch(MOST_CALLBACKS);
        var callbacks = transfers(client, 2_000).stream().map(call -> call.thenApply(outcome -> {
            blocked.incrementAndGet();
            full.countDown();
            released.join();
            return outcome;
        })).toList();
        answering.complete(true);
        full.await();

        assertThat(client.transfer("answered", TRANSFER).join()).isInstanceOf(Outcome.Applied.class);
        node.script = line -> key(line).equals("unanswered") ? null : applied(key(line));
        assertThat(client.withTimeout(Duration.ofSeconds(1)).transfer("unanswered", TRANSFER).join())
                .isInstanceOf(Outcome.Unknown.class);
        assertThat(blocked.get()).isLessThanOrEqualTo(MOST_CALLBACKS + secondsSoFar());

        released.complete(true);
        assertThat(callbacks).allMatch(callback -> callback.join() instanceof Outcome.Applied);
    }

    @Test
    void callbacksThatKeepTheCoresBusyGetNoMoreThreads() throws InterruptedException {
        var transport = new Transport(List.of(node.url()), new RealSurroundings(false, null, Duration.ofSeconds(1)),
                Duration.ofSeconds(1));
        // Each thread seems to use every core, whatever else this machine runs.
        int cores = Runtime.getRuntime().availableProcessors();
        var endings = new Endings(transport.surroundings(), thread -> 10L * cores * (System.nanoTime() - startNanos));
        var begun = new AtomicInteger();
        for (int i = 0; i < 1_000; i++) {
            var call = new Call<>(transport, Duration.ofSeconds(80), Shape.ANY, () -> {});
            call.outcome().thenRun(begun::incrementAndGet).thenRun(released::join);
            call.decide(new Outcome.Unknown<>(new Problem(0, "timeout", "")));
            endings.add(call);
        }
        Thread.sleep(1_000);
        assertThat(begun.get()).isLessThanOrEqualTo(MOST_CALLBACKS / 8 + secondsSoFar());
    }

    @Test
    void moreCallbacksThanThreadsMayEachWaitForAFutureMadeFromALaterCall() {
        LedgerClient client = streamingClient();
        var callbacks = transfers(client, 600).stream().map(call -> call.thenRun(
                () -> CompletableFuture.allOf(client.transfer("nested", TRANSFER)).join())).toList();
        answering.complete(true);
        assertThat(CompletableFuture.allOf(callbacks.toArray(CompletableFuture[]::new)))
                .succeedsWithin(Duration.ofSeconds(80));
    }

    @Test
    void aNodeThatTurnsEverythingAwayGetsBoundedResendsAndThenEveryCall() throws InterruptedException {
        LedgerClient client = streamingClient();
        node.script = line -> failed(429, "overloaded");
        var calls = transfers(client, 8_000);
        Thread.sleep(3_000);
        assertThat(node.lines.size()).isLessThanOrEqualTo(calls.size() + 10_000 + 1_000 * secondsSoFar());

        node.script = line -> applied(key(line));
        assertThat(calls).allMatch(call -> call.join() instanceof Outcome.Applied);
    }

    @Test
    void aWritesRetryDoesNotWaitBehindThoseOfLookUps() {
        Duration minute = Duration.ofMinutes(1);
        var transport = new Transport(List.of(node.url()), new RealSurroundings(false, null, minute), minute);
        Resends resends = transport.resends();
        // In debt for days, so that nothing leaves until all are in line.
        resends.spend(1 << 30);
        var lookUps = new AtomicInteger();
        for (int i = 0; i < 1_000; i++)
            resends.retry(new Call<>(transport, minute, Shape.ANY, () -> {}, true), lookUps::incrementAndGet);
        var before = new CompletableFuture<Integer>();
        resends.retry(new Call<>(transport, minute, Shape.ID, () -> {}), () -> before.complete(lookUps.get()));
        resends.earn(1 << 30);
        assertThat(before.join()).isLessThan(2);
    }

    @Test
    void aBacklogWaitsOutRefusalsAndThenGoesOldestFirst() throws InterruptedException {
        LedgerClient client = streamingClient();
        node.script = line -> failed(503, "unavailable");
        var calls = transfers(client, 40_000);
        Thread.sleep(2_000);
        assertThat(node.lines.stream().map(BoundsTest::key).distinct().count())
                .isLessThanOrEqualTo(3L * Window.LEAST * (1 + 2 * secondsSoFar()));

        node.lines.clear();
        node.script = line -> applied(key(line));
        assertThat(calls).allMatch(call -> call.join() instanceof Outcome.Applied);
        List<Integer> order = node.lines.stream().map(line -> Integer.parseInt(key(line).substring(1))).toList();
        assertThat(order.subList(0, 1_000)).allMatch(number -> number < 30_000);
    }

    @Test
    void aQuietNodeIsSilentLaterWhileCallsHaveLongWaitedForRoom() throws InterruptedException {
        Duration attemptTimeout = Duration.ofSeconds(4);
        var transport = new Transport(List.of(node.url()), new RealSurroundings(false, null, attemptTimeout),
                attemptTimeout);
        var stream = new org.payledger.client.Stream(node.url(), transport, () -> {}, () -> {}, () -> {});
        node.script = line -> null;
        stream.start("Bearer secret");
        while (!stream.hasOpened())
            Thread.sleep(10);
        stream.add(errand(transport, 1));
        while (stream.quietNanos() < transport.silence().toNanos() || node.lines.isEmpty())
            Thread.sleep(10);
        stream.watch(attemptTimeout.toNanos());
        assertThat(stream.isSilent() && stream.quietNanos() < attemptTimeout.toNanos() / 2).isFalse();
        stream.watch(0);
        assertThat(stream.isSilent()).isTrue();
    }

    @Test
    void callsThatAreMadeWhileNoNodeListensAreNotEachTried() throws InterruptedException {
        LedgerClient client = streamingClient();
        node.close();
        assertThat(client.withTimeout(Duration.ofSeconds(1)).transfer("first", TRANSFER).join())
                .isInstanceOf(Outcome.Unknown.class);
        var calls = transfers(client.withTimeout(Duration.ofSeconds(2)), 5_000);
        assertThat(calls).allMatch(call -> call.join() instanceof Outcome.Unknown);
        assertThat(client.resends()).isLessThanOrEqualTo(50L * secondsSoFar());
    }

    @Test
    void theOldestCallIsTriedWhileNoNodeListensEvenIfItIsALookUp() {
        LedgerClient client = streamingClient();
        node.close();
        assertThat(client.withTimeout(Duration.ofSeconds(1)).transfer("first", TRANSFER).join())
                .isInstanceOf(Outcome.Unknown.class);
        assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(3)).account("a"))
                .hasMessageStartingWith("unreachable");
    }

    @Test
    void anAttemptThatItsNodeHasNotReachedDoesNotTimeOut() throws InterruptedException {
        Duration attemptTimeout = Duration.ofMillis(1);
        var transport = new Transport(List.of(node.url()), new RealSurroundings(false, null, attemptTimeout),
                attemptTimeout);
        var attempts = new Attempts();
        Attempts.Lines passedOver = writeOneCall(transport, attempts);
        Attempts.Lines answered = writeOneCall(transport, attempts);
        writeOneCall(transport, attempts);

        attempts.take(answered.firstId());
        Thread.sleep(10);
        assertThat(attempts.takeLate(transport)).extracting(Attempts.Attempt::errand)
                .containsExactly(passedOver.errands()[0]);
    }

    @Test
    void aBacklogIsWrittenOnlyAsFastAsItsNodeReachesIt() {
        Duration attemptTimeout = Duration.ofMinutes(1);
        var transport = new Transport(List.of(node.url()), new RealSurroundings(false, null, attemptTimeout),
                attemptTimeout);
        var attempts = new Attempts();
        for (int i = 0; i < 20 * Attempts.MOST_IN_PACKET; i++)
            addCall(transport, attempts, 1000);
        Supplier<List<Attempts.Lines>> writeAll = () -> Stream
                .generate(() -> attempts.nextPacket(System.nanoTime(), Integer.MAX_VALUE)).takeWhile(Objects::nonNull)
                .toList();

        List<Attempts.Lines> first = writeAll.get();
        assertThat(first).hasSize(3);
        attempts.take(first.get(1).firstId());
        assertThat(writeAll.get()).hasSize(2);
    }

    private static Attempts.Lines writeOneCall(Transport transport, Attempts attempts) {
        addCall(transport, attempts, 1);
        return Objects.requireNonNull(attempts.nextPacket(System.nanoTime(), Integer.MAX_VALUE));
    }

    private static void addCall(Transport transport, Attempts attempts, int bytes) {
        attempts.add(errand(transport, bytes));
    }

    private static Errand errand(Transport transport, int bytes) {
        var call = new Call<>(transport, Duration.ofMinutes(1), Shape.ID, () -> {});
        return new Errand(new Streams(transport, transport.nodes().urls(), ""), call, bytes, () -> {}) {
            @Override
            void writeFields(JsonText line) {
                line.ascii("\"path\":\"/v1/transfers\"}");
            }

            @Override
            int target() {
                return Targets.ANY;
            }

            @Override
            void sendWithoutStream() {}
        };
    }

    @Test
    void pendingLookUpsAreBounded() {
        builder.maxPending(2);
        LedgerClient client = streamingClient();
        node.script = line -> answering.join() ? failed(404, "account_not_found") : null;
        var pending = List.of(client.accountAsync("a"), client.accountAsync("b"));
        assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(1)).account("c"))
                .hasMessageStartingWith("overloaded")
                .isInstanceOfSatisfying(LedgerException.class, e -> assertThat(e.retryable()).isTrue());
        answering.complete(true);
        assertThat(pending).allMatch(account -> account.join().isEmpty());
        assertThat(client.account("c")).isEmpty();
    }
}
