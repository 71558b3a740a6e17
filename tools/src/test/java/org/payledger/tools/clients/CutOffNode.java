package org.payledger.tools.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.payledger.client.Json.MAPPER;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Stands in for a node on the small side of a split. It passes its health check, and answers 503 to all but {@link #NEARBY}. */
final class CutOffNode implements AutoCloseable {
    /** An account that does not exist, on the one shard that it reaches. */
    static final String NEARBY = "nearby";

    private record Answer(int status, String body) {}

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicInteger streams = new AtomicInteger();

    CutOffNode() throws IOException {
        server.createContext("/v1/stream", this::serveStream);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                Answer answer = answer(exchange.getRequestURI().getPath());
                exchange.sendResponseHeaders(answer.status(), answer.body().length());
                exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
            }
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    int port() {
        return server.getAddress().getPort();
    }

    int openStreams() {
        return streams.get();
    }

    private void serveStream(HttpExchange exchange) throws IOException {
        streams.incrementAndGet();
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            var lines = new BufferedReader(new InputStreamReader(exchange.getRequestBody(), UTF_8));
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                JsonNode call = MAPPER.readTree(line);
                Answer answer = answer(call.path("path").asString());
                exchange.getResponseBody().write(("{\"id\":" + call.path("id") + ",\"status\":" + answer.status()
                        + ",\"replayed\":false,\"body\":" + answer.body() + "}\n").getBytes(UTF_8));
                exchange.getResponseBody().flush();
            }
        } finally {
            streams.decrementAndGet();
        }
    }

    private static Answer answer(String path) {
        return switch (path) {
            case "/health", "/v1/routes" -> new Answer(200, "{\"slots\":[]}");
            case "/v1/accounts/" + NEARBY -> new Answer(404, "{\"code\":\"account_not_found\",\"retryable\":false}");
            default -> new Answer(503, "{\"code\":\"unavailable\",\"retryable\":true}");
        };
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
