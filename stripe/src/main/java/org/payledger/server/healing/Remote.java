package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;

/** A processor's API at a configured address. It follows no redirects. Any thread may use it. */
public final class Remote implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_BODY_BYTES = 16 << 20;
    private static final int LONGEST_DATE = 64;

    /** @param date the processor's own time, if it says */
    public record Answer(byte[] body, @Nullable Instant date) {}

    final Throttle throttle;

    private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT).build();
    private final String base;
    private final String host;
    private volatile @Nullable String apiKey;
    private final Duration timeout;

    /** @param spacing the least time between two requests */
    public Remote(URI url, @Nullable String apiKey, Duration spacing) {
        this(url, apiKey, spacing, TIMEOUT);
    }

    Remote(URI url, @Nullable String apiKey, Duration spacing, Duration timeout) {
        this.timeout = timeout;
        base = baseOf(url);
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
        String key = apiKey;
        if (key != null) request.header("Authorization", "Bearer " + key);
        if (headers.length > 0) request.headers(headers);
        return CompletableFuture.supplyAsync(() -> exchange(request.build()), Thread::startVirtualThread);
    }

    /** Sends this key from now on, if it is meant for the address that is in use. */
    public void useKey(URI url, @Nullable String key) {
        if (baseOf(url).equals(base)) apiKey = key;
    }

    private static String baseOf(URI url) {
        return url.toString().replaceFirst("/$", "");
    }

    /** Whether a request failed because its answer is too large to read. */
    public static boolean isTooLarge(Problem problem) {
        return problem.status() == HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE.code();
    }

    /** The answer's body, if a request failed with a 404. */
    public static Optional<String> bodyOf404(Problem problem) {
        return note(problem, FileNotFoundException.class).map(Throwable::getMessage);
    }

    /** The answer's body, if a request failed with a 403. */
    public static Optional<String> bodyOf403(Problem problem) {
        return note(problem, AccessDeniedException.class).map(Throwable::getMessage);
    }

    /** Whether a request failed because its answer took too long, which a smaller one might not. */
    static boolean isTooSlow(Problem problem) {
        return note(problem, TimeoutException.class).isPresent();
    }

    /** It is kept as suppressed, since a future's {@code get()} would give a cause in place of the problem. */
    private static Optional<Throwable> note(Problem problem, Class<? extends Exception> type) {
        return Stream.of(problem.getSuppressed()).filter(type::isInstance).findFirst();
    }

    private Answer exchange(HttpRequest request) {
        try {
            if (!throttle.awaitTurn()) throw Problem.overloaded("requests to " + host + " are held to its rate limit");
            var body = new ByteArrayOutputStream();
            var tooLarge = new CompletableFuture<Boolean>();
            CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(request,
                    HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk -> {
                        if (body.size() <= MAX_BODY_BYTES) chunk.ifPresent(body::writeBytes);
                        if (body.size() > MAX_BODY_BYTES) tooLarge.complete(true);
                    }));
            try {
                // A request's own timeout would not cover a body that stalls.
                CompletableFuture.anyOf(tooLarge, exchange).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
                if (tooLarge.isDone()) {
                    throw Problem.tooLarge(host + " answered with over " + (MAX_BODY_BYTES >> 20) + " MiB");
                }
                return answer(exchange.get(), body.toByteArray());
            } finally {
                exchange.cancel(true);
            }
        } catch (ExecutionException | TimeoutException | InterruptedException e) {
            Problem problem = Problem
                    .unavailable("no answer from " + host + ": " + (e.getCause() == null ? e : e.getCause()));
            if (e instanceof TimeoutException) problem.addSuppressed(e);
            throw problem;
        }
    }

    private Answer answer(HttpResponse<?> response, byte[] body) {
        int status = response.statusCode();
        Optional<Instant> date = response.headers().firstValue("Date").flatMap(Remote::date);
        if (status == 200) {
            throttle.accepted();
            return new Answer(body, date.orElse(null));
        }
        Optional<Duration> asked = response.headers().firstValue("Retry-After")
                .flatMap(text -> retryAfter(text, date.orElseGet(Instant::now)));
        if (status == 429 || asked.isPresent()) throttle.refused(asked.orElse(Duration.ZERO));
        String detail = host + " answered " + status;
        // A 401 passes once the operator has mended the key.
        Problem problem = status == 400 || status == 403 || status == 404 || status == 410
                ? Problem.invalid(detail)
                : Problem.unavailable(detail);
        if (status == 403) problem.addSuppressed(new AccessDeniedException(new String(body, UTF_8)));
        if (status == 404) problem.addSuppressed(new FileNotFoundException(new String(body, UTF_8)));
        throw problem;
    }

    /** The header is a number of seconds, or a date by the processor's clock. */
    private static Optional<Duration> retryAfter(String text, Instant now) {
        if (!text.matches("\\d+")) return date(text).map(until -> Duration.between(now, until));
        return Optional.of(Duration.ofSeconds((long) Double.parseDouble(text)));
    }

    private static Optional<Instant> date(String text) {
        // Netty throws for a text that is far too long to be a date.
        return Optional.of(text).filter(date -> date.length() <= LONGEST_DATE).map(DateFormatter::parseHttpDate)
                .map(Date::toInstant);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
