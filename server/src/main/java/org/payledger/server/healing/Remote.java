package org.payledger.server.healing;

import io.netty.handler.codec.DateFormatter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;

/** A processor's API at a configured address. It follows no redirects. Any thread may use it. */
public final class Remote implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_BODY_BYTES = 16 << 20;

    /** @param date the processor's own time, if it says */
    public record Answer(byte[] body, @Nullable Instant date) {}

    private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT).build();
    private final String base;
    private final String host;
    private final @Nullable String apiKey;
    private final Throttle throttle;

    /** @param spacing the least time between two requests */
    public Remote(URI url, @Nullable String apiKey, Duration spacing) {
        base = url.toString().replaceFirst("/$", "");
        // Messages name only the host, since a path may hold a secret.
        host = url.getHost();
        this.apiKey = apiKey;
        throttle = new Throttle(spacing);
    }

    /**
     * The answer if it is a 200, or else a {@link Problem}, which is retryable unless asking again cannot help.
     * {@code headers} alternate names and values. The result completes on a thread of its own.
     */
    public CompletableFuture<Answer> get(String path, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
        if (apiKey != null) request.header("Authorization", "Bearer " + apiKey);
        if (headers.length > 0) request.headers(headers);
        return CompletableFuture.supplyAsync(() -> answer(exchange(request.build())), Thread::startVirtualThread);
    }

    private HttpResponse<byte[]> exchange(HttpRequest request) {
        try {
            if (!throttle.awaitTurn()) throw Problem.overloaded("requests to " + host + " are held to its rate limit");
            CompletableFuture<HttpResponse<byte[]>> exchange = client.sendAsync(request,
                    HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_BODY_BYTES));
            try {
                // A request's own timeout would not cover a body that stalls.
                return exchange.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } finally {
                exchange.cancel(true);
            }
        } catch (ExecutionException | TimeoutException | InterruptedException e) {
            throw Problem.unavailable("no answer from " + host + ": " + (e.getCause() == null ? e : e.getCause()));
        }
    }

    private Answer answer(HttpResponse<byte[]> response) {
        int status = response.statusCode();
        if (status == 200) {
            throttle.accepted();
            return new Answer(response.body(), response.headers().firstValue("Date").map(DateFormatter::parseHttpDate)
                    .map(Date::toInstant).orElse(null));
        }
        if (status == 429) {
            throttle.refused(response.headers().firstValue("Retry-After").filter(text -> text.matches("\\d{1,9}"))
                    .map(text -> Duration.ofSeconds(Long.parseLong(text))).orElse(Duration.ZERO));
        }
        String detail = host + " answered " + status;
        // A 401 passes once the operator has mended the key.
        throw status == 400 || status == 403 || status == 404 || status == 410
                ? Problem.invalid(detail)
                : Problem.unavailable(detail);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
