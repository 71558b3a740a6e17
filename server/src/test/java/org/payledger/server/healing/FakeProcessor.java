package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A processor's API on loopback. It demands {@link #API_KEY}, and answers 503 when its function returns null. */
public final class FakeProcessor implements AutoCloseable {
    public static final String API_KEY = "rk_test_key";

    private final HttpServer server;

    public FakeProcessor(Function<QueryStringDecoder, @Nullable String> answers) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100, "/", exchange -> {
            boolean allowed = ("Bearer " + API_KEY).equals(exchange.getRequestHeaders().getFirst("Authorization"));
            String answer = allowed ? answers.apply(new QueryStringDecoder(exchange.getRequestURI())) : null;
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(answer == null ? 503 : 200, 0);
            exchange.getResponseBody().write(Objects.requireNonNullElse(answer, "{}").getBytes(UTF_8));
            exchange.close();
        });
        server.start();
    }

    public static String parameter(QueryStringDecoder query, String name, String absent) {
        var values = query.parameters().get(name);
        return values == null ? absent : values.getFirst();
    }

    /** Waits for as long as the test's own timeout allows. */
    public static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
