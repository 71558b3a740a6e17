package org.payledger.server.healing;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;

/** A processor's API at a configured address. It follows no redirects. Any thread may use it. */
public final class Remote implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_BODY_BYTES = 16 << 20;

    private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT).build();
    private final String base;
    private final @Nullable String apiKey;

    public Remote(URI url, @Nullable String apiKey) {
        base = url.toString().replaceFirst("/$", "");
        this.apiKey = apiKey;
    }

    /** The body of a 200, or else a retryable {@link Problem}. {@code headers} alternate names and values. */
    public CompletableFuture<byte[]> get(String path, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
        if (apiKey != null) request.header("Authorization", "Bearer " + apiKey);
        if (headers.length > 0) request.headers(headers);
        CompletableFuture<HttpResponse<byte[]>> exchange = client.sendAsync(request.build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_BODY_BYTES));
        // A request's own timeout would not cover a body that stalls.
        return exchange.copy().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).handle((response, failure) -> {
            if (failure != null) {
                exchange.cancel(true);
                throw Problem.unavailable("no answer from " + base + ": "
                        + (failure.getCause() == null ? failure : failure.getCause()));
            }
            if (response.statusCode() != 200) throw Problem.unavailable(base + " answered " + response.statusCode());
            return response.body();
        });
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
