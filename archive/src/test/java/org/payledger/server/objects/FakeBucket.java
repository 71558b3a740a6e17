package org.payledger.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** A bucket on loopback with the habits of some real servers. Each of its objects holds the one byte {@code x}. */
final class FakeBucket implements AutoCloseable {
    final Set<String> keys = ConcurrentHashMap.newKeySet();
    final Set<String> listedAsCold = ConcurrentHashMap.newKeySet();
    final Set<String> frozen = ConcurrentHashMap.newKeySet();
    /** Deleted keys whose folders are still listed. */
    final Set<String> deleteMarkers = ConcurrentHashMap.newKeySet();
    final AtomicInteger requestsToThrottle = new AtomicInteger();
    final ObjectStore store;
    volatile Comparator<String> order = Comparator.naturalOrder();
    volatile boolean obeysConditions = true;

    private final HttpServer server;

    FakeBucket() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        store = new GuardedStore(new S3Store("bucket", "",
                client -> client.endpointOverride(endpoint).forcePathStyle(true).region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")))),
                GuardedStore.Limits.BUCKET);
    }

    @Override
    public void close() {
        store.close();
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
        if (requestsToThrottle.getAndDecrement() > 0) {
            refuse(exchange, 503, "SlowDown");
        } else if (exchange.getRequestMethod().equals("PUT")) {
            exchange.getResponseHeaders().add("ETag", "\"tag\"");
            if (keys.add(key) || !obeysConditions) answer(exchange, 200, "");
            else
                refuse(exchange, 412, "PreconditionFailed");
        } else if (key.isEmpty()) {
            answer(exchange, 200, listing(exchange.getRequestURI().getQuery()));
        } else if (frozen.contains(key)) {
            refuse(exchange, 403, "InvalidObjectState");
        } else if (keys.contains(key)) {
            answer(exchange, 206, "x");
        } else {
            refuse(exchange, 404, "NoSuchKey");
        }
    }

    private String listing(String query) {
        Map<String, String> asked = new HashMap<>();
        query.replace('&', '\n').lines().map(pair -> pair.split("=", 2))
                .forEach(pair -> asked.put(pair[0], pair.length > 1 ? pair[1] : ""));
        String prefix = asked.getOrDefault("prefix", "");
        String after = asked.get("start-after");
        return Stream.concat(keys.stream(), deleteMarkers.stream()).filter(key -> key.startsWith(prefix))
                .map(key -> prefix + key.substring(prefix.length()).replaceFirst("/.*", "/")).distinct()
                .filter(name -> name.endsWith("/") || keys.contains(name))
                .filter(name -> after == null || order.compare(name, after) > 0).sorted(order).map(this::row)
                .collect(Collectors.joining("", "<ListBucketResult><IsTruncated>false</IsTruncated>",
                        "</ListBucketResult>"));
    }

    private String row(String name) {
        if (name.endsWith("/")) return "<CommonPrefixes><Prefix>" + name + "</Prefix></CommonPrefixes>";
        return "<Contents><Key>" + name + "</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified>"
                + (listedAsCold.contains(name) ? "<StorageClass>GLACIER</StorageClass>" : "") + "</Contents>";
    }

    private static void refuse(HttpExchange exchange, int status, String code) throws IOException {
        answer(exchange, status, "<Error><Code>" + code + "</Code></Error>");
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
