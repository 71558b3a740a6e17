package org.payledger.client;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Makes single attempts over HTTP, and owns the client's threads. They are daemons, and end when idle. */
final class Transport {
    private static final URI HEALTH = URI.create("/health");
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,4}");

    private static final Duration LEAST_SILENCE = Duration.ofMillis(250);
    private static final Duration SILENCE_POLL = Duration.ofMillis(50);

    private final Nodes nodes;
    private final Duration silence;
    private final Duration attemptTimeout;
    private final HttpClient http;
    private final ExecutorService workers = Executors.newCachedThreadPool(Transport::daemon);
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, Transport::daemon);

    Transport(List<URI> urls, @Nullable SSLContext tls, Duration attemptTimeout) {
        silence = Collections.max(List.of(LEAST_SILENCE, attemptTimeout.dividedBy(16)));
        nodes = new Nodes(urls, silence);
        this.attemptTimeout = attemptTimeout;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(workers)
                .connectTimeout(attemptTimeout);
        http = (tls == null ? builder : builder.sslContext(tls)).build();
        timer.setRemoveOnCancelPolicy(true);
        timer.setKeepAliveTime(1, TimeUnit.MINUTES);
        timer.allowCoreThreadTimeOut(true);
    }

    /** Runs a task later. Not on the timer's thread, since a task may run a caller's callbacks. */
    Future<?> after(Duration delay, Runnable task) {
        return timer.schedule(() -> workers.execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /**
     * Sends a request to one node. The future always completes normally. A request that has failed before gets
     * longer, so that one which is merely slow can finish.
     *
     * @param repeatable whether to send it to a second node too, if the first falls silent
     */
    CompletableFuture<Reply> attempt(String method, String path, Map<String, String> headers, byte[] body,
            int failedAttempts, boolean repeatable) {
        URI target = URI.create(path);
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (body.length > 0) request.header("Content-Type", "application/json");
        headers.forEach(request::header);
        Function<URI, CompletableFuture<Reply>> sender = node -> send(node, target, request.copy(), failedAttempts);
        URI node = nodes.begin();
        CompletableFuture<Reply> reply = repeatable ? new Race(node, sender).start() : sender.apply(node);
        nodes.beginProbe().ifPresent(failed -> send(failed, HEALTH, HttpRequest.newBuilder(), 0));
        return reply;
    }

    private CompletableFuture<Reply> send(URI node, URI target, HttpRequest.Builder request, int failedAttempts) {
        CompletableFuture<HttpResponse<byte[]>> response = http.sendAsync(request.uri(node.resolve(target)).build(),
                HttpResponse.BodyHandlers.ofByteArray());
        // HttpRequest's own timeout ends with the headers, and a node can stall after them.
        Future<?> timeout = after(attemptTimeout.multipliedBy(1L << Math.min(failedAttempts, 2)),
                () -> response.cancel(true));
        return response.handleAsync((answer, failure) -> {
            timeout.cancel(false);
            Reply reply = failure == null ? read(node, answer) : noAnswer(node, failure);
            nodes.end(node, reply);
            return reply;
        }, workers);
    }

    private static Reply read(URI node, HttpResponse<byte[]> answer) {
        try {
            long pause = answer.headers().firstValue("Retry-After").filter(SECONDS.asMatchPredicate())
                    .map(Long::parseLong).orElse(0L);
            return new Reply(answer.statusCode(), Json.MAPPER.readTree(answer.body()), false,
                    Duration.ofSeconds(pause));
        } catch (JacksonException e) {
            return Reply.none("unreadable_answer", node + " answered " + answer.statusCode() + " without JSON");
        }
    }

    private static Reply noAnswer(URI node, Throwable failure) {
        Throwable cause = failure instanceof CompletionException && failure.getCause() != null
                ? failure.getCause()
                : failure;
        if (cause instanceof SSLHandshakeException) {
            return Reply.none("tls_failed", node + ": " + cause.getMessage() + "; is the cluster's CA trusted?");
        }
        if (cause instanceof ConnectException) return Reply.none("unreachable", "cannot connect to " + node);
        if (cause instanceof CancellationException) return Reply.none("timeout", node + " did not answer in time");
        return Reply.none("unreachable", node + ": " + cause);
    }

    /** One attempt, and a copy of it if its node falls silent. The first answer wins, and the other runs its course. */
    private final class Race {
        private final URI first;
        private final Function<URI, CompletableFuture<Reply>> sender;
        private final CompletableFuture<Reply> result = new CompletableFuture<>();
        private @Nullable Future<?> watch;
        private int sent = 1;
        private int ended;

        Race(URI first, Function<URI, CompletableFuture<Reply>> sender) {
            this.first = first;
            this.sender = sender;
        }

        CompletableFuture<Reply> start() {
            synchronized (this) {
                watch = after(silence, this::copyIfSilent);
            }
            sender.apply(first).thenAccept(this::end);
            return result;
        }

        private void copyIfSilent() {
            URI second;
            synchronized (this) {
                if (ended > 0) return;
                second = nodes.beginInsteadOf(first).orElse(null);
                if (second == null) {
                    watch = after(SILENCE_POLL, this::copyIfSilent);
                    return;
                }
                sent++;
            }
            sender.apply(second).thenAccept(this::end);
        }

        private void end(Reply reply) {
            boolean copied;
            synchronized (this) {
                if (watch != null) watch.cancel(false);
                if (++ended < sent && !reply.answered()) return;
                copied = sent > 1;
            }
            // The other copy may have gone through before the key was revoked, so this is no refusal.
            result.complete(copied && reply.rejectsCredentials()
                    ? Reply.none(reply.problem().code(), reply.problem().detail())
                    : reply);
        }
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "payledger-client");
        thread.setDaemon(true);
        return thread;
    }
}
