package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that has just restarted may pass its health check while it still refuses streams. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RefusedStreamsTest {
    /** Three probes fail in so long. A client whose own calls keep failing sends none, so the node must not wait for them. */
    private static final Duration OUTAGE = Duration.ofMillis(3_500);
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final AtomicBoolean hasRestarted = new AtomicBoolean();
    private volatile long restartedNanos;
    private final AtomicBoolean hasGivenStream = new AtomicBoolean();
    private final CountDownLatch mayGiveStream = new CountDownLatch(1);
    private final BlockingQueue<Sent> sent = new LinkedBlockingQueue<>();
    private final BlockingQueue<Runnable> ticks = new LinkedBlockingQueue<>();

    private record Sent(URI target, CompletableFuture<Surroundings.Answer> answer) {
        void complete(int status) {
            answer.complete(new Surroundings.Answer(status, "", false, "{}".getBytes(UTF_8)));
        }
    }

    @Test
    void lookUpsThatWaitedOutAnOutageGoWithoutAStream() throws IOException {
        try (var node = new FakeNode(HttpServer.create(), this::answer, this::stream)) {
            LedgerClient client = LedgerClient.builder(List.of(node.url()), "secret").timeout(Duration.ofSeconds(20))
                    .build();
            while (!hasRestarted.get()) {
                var reads = IntStream.range(0, 20)
                        .mapToObj(i -> CompletableFuture.supplyAsync(() -> client.account("a" + i),
                                task -> new Thread(task).start()))
                        .toList();
                assertThat(reads).allSatisfy(read -> assertThat(read.join()).isEmpty());
            }
        }
    }

    /** The backlog would only hand it back, and so it must not go round between the two. */
    @Test
    void aLookUpThatWaitedForAConnectionTakesTheFirstFreeOneThoughThereIsABacklog() throws Exception {
        try (var node = new FakeNode(HttpServer.create(), this::answer, this::onlyOneStream)) {
            Transport transport = steppedTransport(node);
            var dispatcher = new Dispatcher(transport, "Bearer secret", null, 1, 10_000);
            List<Call<?>> calls = new ArrayList<>(lookUps(dispatcher, 300));
            assertThat(sent).hasSize(256);
            calls.addAll(loseTheStream(transport, dispatcher));
            calls.addAll(lookUps(dispatcher, 20));

            List<Sent> held = takeAll(sent);
            held.get(0).complete(200);
            assertThat(sent.poll(20, TimeUnit.SECONDS)).as("a request before the next tick").isNotNull()
                    .satisfies(held::add);

            held.forEach(request -> request.complete(200));
            while (!calls.stream().allMatch(Call::isSettled)) {
                tick();
                takeAll(sent).forEach(request -> request.complete(200));
            }
        }
    }

    @Test
    void aProbeEndsTheOutageThoughNoStreamOpens() throws Exception {
        try (var node = new FakeNode(HttpServer.create(), this::answer, this::onlyOneStream)) {
            Transport transport = steppedTransport(node);
            var dispatcher = new Dispatcher(transport, "Bearer secret", null, 1, 10_000);
            List<Call<?>> calls = new ArrayList<>(lookUps(dispatcher, 8));
            calls.addAll(loseTheStream(transport, dispatcher));
            calls.forEach(call -> call.outcome().cancel(false));
            takeAll(sent).forEach(request -> request.complete(503));
            while (sent.isEmpty())
                tick();
            Sent probe = sent.remove();
            assertThat(probe.target()).hasPath("/health");

            lookUps(dispatcher, 20);
            assertThat(sent).as("requests in the outage").isEmpty();
            probe.complete(200);
            while (transport.nodes().hasLatestFailed())
                Thread.sleep(1);
            tick();
            assertThat(sent).hasSize(20);
        }
    }

    /** Its plain requests wait in {@link #sent} for the test's answers, and its ticks for {@link #tick}. */
    private Transport steppedTransport(FakeNode node) {
        var real = new RealSurroundings(false, null, MINUTE);
        var stepped = (Surroundings) Proxy.newProxyInstance(Surroundings.class.getClassLoader(),
                new Class<?>[]{Surroundings.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("send")) {
                        var request = new Sent((URI) arguments[0], new CompletableFuture<>());
                        sent.add(request);
                        return request.answer();
                    }
                    if (!method.getName().equals("after") || !arguments[0].equals(Streams.TICK))
                        return method.invoke(real, arguments);
                    ticks.add((Runnable) arguments[1]);
                    return new CompletableFuture<>();
                });
        return new Transport(List.of(node.url()), stepped, MINUTE);
    }

    private void tick() throws InterruptedException {
        Thread.sleep(5);
        ticks.take().run();
    }

    private static <T> List<T> takeAll(BlockingQueue<T> queue) {
        List<T> taken = new ArrayList<>();
        queue.drainTo(taken);
        return taken;
    }

    private static List<Call<?>> lookUps(Dispatcher dispatcher, int count) {
        return IntStream.range(0, count)
                .<Call<?>>mapToObj(i -> dispatcher.lookUp("/v1/accounts/a" + i, () -> 0, MINUTE, Shape.ANY)).toList();
    }

    /** Returns the calls that it took to begin an outage. */
    private List<Call<?>> loseTheStream(Transport transport, Dispatcher dispatcher) throws InterruptedException {
        mayGiveStream.countDown();
        List<Call<?>> calls = new ArrayList<>();
        while (!transport.nodes().hasLatestFailed()) {
            tick();
            calls.addAll(lookUps(dispatcher, 1));
        }
        return calls;
    }

    private void onlyOneStream(HttpExchange exchange) throws IOException {
        try {
            mayGiveStream.await();
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
        if (hasGivenStream.getAndSet(true)) throw new IOException("the connection is dropped");
        stream(exchange);
    }

    private void answer(FakeNode.Asked asked, HttpExchange exchange) throws IOException {
        boolean isProbe = asked.target().startsWith("/health");
        if (hasRestarted.get() && System.nanoTime() - restartedNanos < OUTAGE.toNanos())
            FakeNode.send(exchange, 503, FakeNode.problem(503, "unavailable"));
        else if (isProbe) FakeNode.send(exchange, 200, "{}");
        else
            FakeNode.send(exchange, 404, FakeNode.problem(404, "account_not_found"));
    }

    /** A stream opens, and ends at its first call. None opens after that. */
    private void stream(HttpExchange exchange) throws IOException {
        if (hasRestarted.get()) {
            exchange.sendResponseHeaders(503, 0);
            exchange.getResponseBody().flush();
        } else {
            exchange.sendResponseHeaders(200, 0);
            var lines = new BufferedReader(new InputStreamReader(exchange.getRequestBody(), UTF_8));
            lines.readLine();
            exchange.getResponseBody()
                    .write("{\"id\":0,\"status\":200,\"replayed\":false,\"body\":{\"slots\":[]}}\n".getBytes(UTF_8));
            exchange.getResponseBody().flush();
            if (lines.readLine() != null && !hasRestarted.get()) {
                restartedNanos = System.nanoTime();
                hasRestarted.set(true);
            }
        }
        // Closing the exchange would wait for the end of the request.
        throw new IOException("the connection is dropped");
    }
}
