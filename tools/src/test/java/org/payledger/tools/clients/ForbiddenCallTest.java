package org.payledger.tools.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.payledger.client.LedgerClient;

class ForbiddenCallTest {
    private static final String PATH = "/v1/status";
    private static final int MOST_DROPPED = 3;

    /** The dead node comes back in the end, so that the test counts attempts and waits for no deadline. */
    @Test
    void theOnlyLiveNodesWordEndsAForbiddenCall() throws IOException {
        var isForbidden = new AtomicBoolean();
        var later = new AtomicInteger();
        HttpServer live = serve(exchange -> {
            isForbidden.set(true);
            forbid(exchange);
        });
        HttpServer dead = serve(exchange -> {
            if (isForbidden.get() && later.incrementAndGet() > MOST_DROPPED) forbid(exchange);
            else
                exchange.close();
        });
        try {
            LedgerClient client = LedgerClient.builder(List.of(urlOf(live), urlOf(dead)), "secret")
                    .timeout(Duration.ofMinutes(1)).build();
            assertThatThrownBy(() -> client.get(PATH)).hasMessageContaining("forbidden");
            assertThat(later.get()).as("attempts at the dead node after the 403").isLessThan(MOST_DROPPED);
        } finally {
            live.stop(0);
            dead.stop(0);
        }
    }

    private static HttpServer serve(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, PATH,
                handler);
        server.start();
        return server;
    }

    private static URI urlOf(HttpServer server) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static void forbid(HttpExchange exchange) throws IOException {
        byte[] body = "{\"code\":\"forbidden\",\"retryable\":false}".getBytes(UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(403, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
