package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class LoadClientTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final EventLoopGroup loops = LoadClient.newLoops(1);
    private final AtomicInteger refusals = new AtomicInteger();
    private final HttpServer echo = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    LoadClientTest() throws IOException {
        echo.createContext("/", this::answer);
        echo.start();
    }

    private void answer(HttpExchange exchange) throws IOException {
        String text = exchange.getRequestHeaders().getFirst("Authorization") + " "
                + exchange.getRequestHeaders().getFirst("Idempotency-Key") + " "
                + new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        exchange.sendResponseHeaders(refusals.getAndDecrement() > 0 ? 503 : 201, 0);
        exchange.getResponseBody().write(text.getBytes(UTF_8));
        exchange.close();
    }

    @AfterEach
    void stop() {
        echo.stop(0);
        loops.shutdownGracefully(0, 1, SECONDS);
    }

    private static URI url(int port) {
        return URI.create("http://127.0.0.1:" + port);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void givesEachRequestItsOwnAnswer(int pipeline) {
        LoadSettings settings = LoadSettings.of(List.of(url(echo.getAddress().getPort())), "secret").withConnections(4,
                pipeline);
        try (LoadClient client = new LoadClient(loops.next(), settings)) {
            List<CompletableFuture<Response>> answers = IntStream.range(0, 60)
                    .mapToObj(i -> client.call(Request.keyed("/", "k" + i, "x".repeat(i * 500).getBytes(UTF_8)),
                            PATIENCE))
                    .toList();
            for (int i = 0; i < answers.size(); i++) {
                assertThat(answers.get(i).join().text()).isEqualTo("Bearer secret k" + i + " " + "x".repeat(i * 500));
            }
        }
    }

    @Test
    void takesNodesInTurnButKeepsAGroupTogether() {
        int port = echo.getAddress().getPort();
        echo.createContext("/host", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(String.valueOf(exchange.getRequestHeaders().get("Host")).getBytes(UTF_8));
            exchange.close();
        });
        LoadSettings settings = LoadSettings.of(List.of(url(port), URI.create("http://localhost:" + port)), null);
        try (LoadClient client = new LoadClient(loops.next(), settings)) {
            List<CompletableFuture<Response>> answers = new ArrayList<>();
            Runnable four = () -> IntStream.range(0, 4)
                    .forEach(_ -> answers.add(client.call(Request.get("/host"), PATIENCE)));
            client.loop().submit(() -> {
                client.toOneNode(four);
                four.run();
            }).syncUninterruptibly();
            List<String> hosts = answers.stream().map(answer -> answer.join().text()).toList();
            assertThat(Set.copyOf(hosts.subList(0, 4))).hasSize(1);
            assertThat(Set.copyOf(hosts.subList(4, 8))).hasSize(2);
        }
    }

    @Test
    void takesNoOfferOnceItIsClosed() {
        var client = new LoadClient(loops.next(), LoadSettings.of(List.of(url(echo.getAddress().getPort())), null));
        client.close();
        assertThat(client.loop().submit(() -> client.offer(() -> Request.get("/"), System.nanoTime(), _ -> {}))
                .syncUninterruptibly().getNow()).isFalse();
    }

    @Test
    void retriesPastASilentNodeAndARefusal() throws IOException {
        refusals.set(1);
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                LoadClient client = new LoadClient(loops.next(),
                        LoadSettings.of(List.of(url(silent.getLocalPort()), url(echo.getAddress().getPort())), null)
                                .withTimeout(Duration.ofMillis(500)))) {
            Response response = client.call(Request.get("/"), PATIENCE).join();
            assertThat(response.status()).isEqualTo(201);
            assertThat(response.attempts()).isGreaterThanOrEqualTo(3);
        }
    }

    @Test
    void failsOnItsLoopWhenNoSocketCanBeMade() {
        LoadSettings settings = LoadSettings.of(List.of(url(echo.getAddress().getPort())), null);
        try (LoadClient client = new LoadClient(loops.next(), settings, () -> {
            throw new IOException("Too many open files");
        })) {
            var answer = new CompletableFuture<String>();
            client.send(Request.get("/"), response -> answer.complete(client.loop().inEventLoop() + " " + response));
            assertThat(answer.join()).startsWith("true no answer:").endsWith("Too many open files");
        }
    }

    @Test
    void reportsNoAnswerFromAStoppedNode() {
        URI stopped = url(echo.getAddress().getPort());
        echo.stop(0);
        try (LoadClient client = new LoadClient(loops.next(), LoadSettings.of(List.of(stopped), null))) {
            assertThat(client.call(Request.get("/"), Duration.ZERO).join().status()).isEqualTo(Response.NO_ANSWER);
        }
    }
}
