package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A processor's API on loopback. It demands {@link #API_KEY}. Its function returns a body, a status, or both. It speaks
 * HTTP itself, since the JDK's server always sends the real time as its {@code Date}. Bodies are sent in Latin-1.
 */
public final class FakeProcessor implements AutoCloseable {
    public static final String API_KEY = "rk_test_key";
    public static final String ACCOUNT = "Stripe-Account";

    /** How many requests have come. */
    public final AtomicInteger requests = new AtomicInteger();
    /** The time that its answers state, if any. */
    public volatile @Nullable InstantSource clock;
    /** The {@code Retry-After} of its answers, if any. */
    public volatile @Nullable String retryAfter;

    private final ServerSocket server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    private final Function<QueryStringDecoder, String> answers;

    public FakeProcessor(Function<QueryStringDecoder, String> answers) throws IOException {
        this.answers = answers;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket socket = server.accept();
                    Thread.startVirtualThread(() -> serve(socket));
                }
            } catch (IOException _) {
                // It was closed.
            }
        });
    }

    private void serve(Socket socket) {
        try (socket) {
            List<String> head = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).lines()
                    .takeWhile(line -> !line.isEmpty()).toList();
            if (head.isEmpty()) return;
            requests.incrementAndGet();
            String answer = head.contains("Authorization: Bearer " + API_KEY)
                    ? answers.apply(query(head))
                    : "401";
            String status = answer.matches("(?s)\\d{3}( .*)?") ? answer.substring(0, 3) : "";
            String body = answer.equals(status) ? "{}" : answer.substring(status.length());
            InstantSource time = clock;
            socket.getOutputStream()
                    .write(("HTTP/1.1 " + (status.isEmpty() ? "200" : status) + " -\r\nConnection: close\r\n"
                            + (time == null ? "" : "Date: " + DateFormatter.format(Date.from(time.instant())) + "\r\n")
                            + (retryAfter == null ? "" : "Retry-After: " + retryAfter + "\r\n") + "\r\n"
                            + body).getBytes(ISO_8859_1));
        } catch (IOException | UncheckedIOException _) {
            // The caller has gone.
        }
    }

    /** Stripe's header for a connected account becomes a parameter of the same name. */
    private static QueryStringDecoder query(List<String> head) {
        String target = head.getFirst().split(" ", -1)[1];
        return new QueryStringDecoder(head.stream().filter(line -> line.startsWith(ACCOUNT + ": ")).findFirst()
                .map(line -> target + (target.contains("?") ? "&" : "?") + line.replace(": ", "=")).orElse(target));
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
        return URI.create("http://127.0.0.1:" + server.getLocalPort());
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
