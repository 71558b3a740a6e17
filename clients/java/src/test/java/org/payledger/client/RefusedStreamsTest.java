package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that has just restarted may pass its health check while it still refuses streams. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RefusedStreamsTest {
    /** Three probes fail in so long. A client whose own calls keep failing sends none, so the node must not wait for them. */
    private static final Duration OUTAGE = Duration.ofMillis(3_500);

    private final AtomicBoolean hasRestarted = new AtomicBoolean();
    private volatile long restartedNanos;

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
