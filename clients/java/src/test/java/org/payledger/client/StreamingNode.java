package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A node on loopback that has streams. */
final class StreamingNode implements AutoCloseable {
    /** The lines that it has read, but for those that ask for routes. */
    final Queue<JsonNode> lines = new ConcurrentLinkedQueue<>();
    /** Gives a result as {@link FakeNode#applied} does, or null to leave the line unanswered. */
    volatile Function<JsonNode, @Nullable String> script = line -> FakeNode.applied(line.path("key").asString());
    /** Gives the result for each key of a batch. */
    volatile Function<String, String> batches = FakeNode::applied;
    /** Further fields of its routes. */
    volatile String routes = "\"nodes\":3,\"shards\":3";
    volatile String slots = "[]";
    /** How many streams have been opened to it. */
    final AtomicInteger streams = new AtomicInteger();
    private final FakeNode node;

    StreamingNode() throws IOException {
        this(HttpServer.create());
    }

    StreamingNode(HttpServer server) throws IOException {
        node = new FakeNode(server,
                (asked, exchange) -> FakeNode.sendResults(exchange, asked, batches), this::stream);
    }

    URI url() {
        return node.url();
    }

    private void stream(HttpExchange exchange) throws IOException {
        try (exchange) {
            streams.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            var in = new BufferedReader(new InputStreamReader(exchange.getRequestBody(), UTF_8));
            for (String text = in.readLine(); text != null; text = in.readLine()) {
                JsonNode line = Json.MAPPER.readTree(text);
                String result = answer(line);
                if (result == null) continue;
                JsonNode parts = Json.MAPPER.readTree(result);
                exchange.getResponseBody().write("{\"id\":%s,\"status\":%s,\"replayed\":false,\"body\":%s}\n"
                        .formatted(line.get("id"), parts.get("status"), parts.get("body")).getBytes(UTF_8));
                exchange.getResponseBody().flush();
            }
        }
    }

    private @Nullable String answer(JsonNode line) {
        if (line.path("path").asString().equals("/v1/routes")) {
            return "{\"status\":200,\"body\":{" + routes + ",\"slots\":" + slots + "}}";
        }
        lines.add(line);
        return script.apply(line);
    }

    @Override
    public void close() {
        node.close();
    }
}
