package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A node on loopback that answers as its test tells it to, and remembers what it was asked. */
final class FakeNode implements AutoCloseable {
    record Asked(String target, Map<String, List<String>> headers, JsonNode body, long nanos) {
        List<String> keys() {
            return body.path("requests").valueStream().map(item -> item.path("key").asString()).toList();
        }
    }

    /** Writes an answer, or leaves the exchange unanswered to drop the connection. */
    interface Script {
        void answer(Asked asked, HttpExchange exchange) throws IOException, InterruptedException;
    }

    final List<Asked> asked = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    FakeNode(Script script) throws IOException {
        this(HttpServer.create(), script);
    }

    FakeNode(HttpServer server, Script script) throws IOException {
        this(server, script, exchange -> {
            exchange.sendResponseHeaders(404, -1);
            exchange.close();
        });
    }

    FakeNode(HttpServer server, Script script, HttpHandler streams) throws IOException {
        this.server = server;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            try (exchange) {
                Asked request = new Asked(exchange.getRequestURI().toString(), exchange.getRequestHeaders(),
                        Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes()), System.nanoTime());
                asked.add(request);
                script.answer(request, exchange);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        server.createContext("/v1/stream", streams);
        server.start();
    }

    URI url() {
        return URI.create((server instanceof HttpsServer ? "https" : "http") + "://localhost:"
                + server.getAddress().getPort());
    }

    static void send(HttpExchange exchange, int status, String body) throws IOException {
        byte[] bytes = body.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
    }

    /** Answers a batch, with the result that {@code item} gives for each key. */
    static void sendResults(HttpExchange exchange, Asked asked, Function<String, String> item) throws IOException {
        send(exchange, 200, asked.keys().stream().map(item).collect(Collectors.joining(",", "{\"results\":[", "]}")));
    }

    /** A transfer whose id is its key, so that a test can tell whose answer it got. */
    static String applied(String key) {
        return """
                {"status":201,"replayed":false,"body":{"id":"%s","from":"a","to":"b","amount":1,"currency":"USD",
                "created":"2027-01-05T14:00:00.000001Z","field_of_a_later_version":1}}""".formatted(key);
    }

    static String failed(int status, String code) {
        return "{\"status\":" + status + ",\"body\":" + problem(status, code) + "}";
    }

    static String problem(int status, String code) {
        return "{\"code\":\"" + code + "\",\"retryable\":" + (status == 429 || status == 503) + "}";
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
