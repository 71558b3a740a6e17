package org.payledger.client;

import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Makes single attempts over HTTP. */
final class Transport {
    private static final Request HEALTH = Request.of("GET", "/health", Map.of(), new byte[0], body -> true, false);
    private static final Pattern LAST_SLASHES = Pattern.compile("/+$");
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,4}");

    private static final int MOST_SCOUTS = 8;
    private static final int SMALL_BYTES = 1 << 10;
    private static final int MOST_OWN_COPIES = 4;
    private static final Duration LEAST_SILENCE = Duration.ofMillis(250);
    private static final Duration SILENCE_POLL = Duration.ofMillis(50);

    private final Nodes nodes;
    private final Duration silence;
    private final Duration attemptTimeout;
    private final Surroundings surroundings;
    private final Resends resends;
    private final Endings endings;
    private final Deadlines deadlines = new Deadlines(this);

    Transport(List<URI> urls, Surroundings surroundings, Duration attemptTimeout) {
        silence = Collections.max(List.of(LEAST_SILENCE, attemptTimeout.dividedBy(16)));
        nodes = new Nodes(urls, silence, surroundings);
        this.attemptTimeout = attemptTimeout;
        this.surroundings = surroundings;
        resends = new Resends(surroundings);
        endings = new Endings(surroundings);
    }

    Surroundings surroundings() {
        return surroundings;
    }

    Nodes nodes() {
        return nodes;
    }

    Deadlines deadlines() {
        return deadlines;
    }

    Resends resends() {
        return resends;
    }

    Endings endings() {
        return endings;
    }

    SSLContext tls() {
        return Objects.requireNonNull(surroundings.streamTls());
    }

    /** How long a node may answer nothing before its calls are sent to another too. */
    Duration silence() {
        return silence;
    }

    /** A request that has failed before gets longer, so that one which is merely slow can finish. */
    long attemptNanos(int failedAttempts) {
        return attemptTimeout.toNanos() << Math.min(failedAttempts, 2);
    }

    /** Resolving the path against the URL would drop the URL's own path, by which a gateway may pick the cluster. */
    static URI locate(URI node, String path) {
        return URI.create(LAST_SLASHES.matcher(node.toString()).replaceFirst("") + path);
    }

    void execute(Runnable task) {
        surroundings.execute(task);
    }

    void executeBlocking(Runnable task) {
        surroundings.executeBlocking(task);
    }

    /** Asks a failed node for its health, if one is due. */
    void probe() {
        nodes.beginProbe().ifPresent(failed -> send(failed, HEALTH.path(), HEALTH, 0));
    }

    Future<?> after(Duration delay, Runnable task) {
        return surroundings.after(delay, task);
    }

    /**
     * Sends a request to one node. The future always completes normally.
     *
     * @param avoided the nodes that have rejected it
     */
    CompletableFuture<Reply> attempt(Request request, int failedAttempts, Set<URI> avoided) {
        return attempt(request, failedAttempts, avoided, 0);
    }

    /** The same for a batch of writes. A small one may be copied to the same URL, since its answer is small too. */
    CompletableFuture<Reply> attemptBatch(Request request, int failedAttempts, Set<URI> avoided) {
        return attempt(request, failedAttempts, avoided, request.body().length <= SMALL_BYTES ? MOST_OWN_COPIES : 0);
    }

    private CompletableFuture<Reply> attempt(Request request, int failedAttempts, Set<URI> avoided, int ownCopies) {
        String path = URI.create(request.path()).toString();
        Function<URI, CompletableFuture<Reply>> sender = node -> send(node, path, request, failedAttempts);
        CompletableFuture<Reply> reply = request.repeatable()
                ? new Race(nodes.begin(avoided), avoided, ownCopies, sender).start()
                : scout(avoided).thenCompose(ready -> sender.apply(nodes.beginAtLatest(avoided)));
        probe();
        return reply;
    }

    /**
     * Completes once some node has just answered, or none seems about to. A request that cannot be copied would otherwise
     * wait for each silent node in turn, and operators give such force requests just when nodes are down.
     */
    private CompletableFuture<Boolean> scout(Set<URI> avoided) {
        int scouts = Math.min(MOST_SCOUTS, nodes.count() - avoided.size());
        if (scouts < 2 || nodes.hasJustAnswered(avoided)) return CompletableFuture.completedFuture(true);
        var found = new CompletableFuture<Boolean>();
        var left = new AtomicInteger(scouts);
        Future<?> patience = after(attemptTimeout.dividedBy(2), () -> found.complete(false));
        for (URI node : nodes.beginAtSeveral(scouts, avoided)) {
            send(node, HEALTH.path(), HEALTH, 0).thenAccept(reply -> {
                if (reply.succeeded() || left.decrementAndGet() == 0) found.complete(reply.succeeded());
            });
        }
        return found.whenComplete((healthy, failure) -> patience.cancel(false));
    }

    private CompletableFuture<Reply> send(URI node, String path, Request request, int failedAttempts) {
        CompletableFuture<Surroundings.Answer> response = surroundings.send(locate(node, path), request);
        Future<?> timeout = after(Duration.ofNanos(attemptNanos(failedAttempts)),
                () -> response.cancel(true));
        return response.handleAsync((answer, failure) -> {
            timeout.cancel(false);
            Reply reply = failure == null ? read(node, request, answer) : noAnswer(node, failure);
            nodes.end(reply, failure == null ? retryAfter(answer) : Duration.ZERO);
            return reply;
        }, surroundings);
    }

    private static Duration retryAfter(Surroundings.Answer answer) {
        return Duration
                .ofSeconds(SECONDS.matcher(answer.retryAfter()).matches() ? Long.parseLong(answer.retryAfter()) : 0);
    }

    private static Reply read(URI node, Request request, Surroundings.Answer answer) {
        try {
            return Reply.of(node, answer.status(), request.parser().apply(answer.body()), false, request.isAnswer())
                    .marked(answer.markedRecorded());
        } catch (JacksonException e) {
            return Reply.foreign(node, answer.status());
        }
    }

    private static Reply noAnswer(URI node, Throwable failure) {
        Throwable cause = failure instanceof CompletionException && failure.getCause() != null
                ? failure.getCause()
                : failure;
        if (cause instanceof SSLHandshakeException) {
            return Reply.none(node, "tls_failed", node + ": " + cause.getMessage() + "; is the cluster's CA trusted?");
        }
        if (cause instanceof ConnectException) return Reply.none(node, "unreachable", "cannot connect to " + node);
        if (cause instanceof CancellationException)
            return Reply.late(node);
        return Reply.none(node, "unreachable", node + ": " + cause);
    }

    /** One attempt, and a copy of it if its node falls silent. The first answer wins, and the other runs its course. */
    private final class Race {
        private final URI first;
        private final Set<URI> avoided;
        private final int ownCopies;
        private final Function<URI, CompletableFuture<Reply>> sender;
        private final CompletableFuture<Reply> result = new CompletableFuture<>();
        private @Nullable Future<?> watch;
        private int sent = 1;
        private int ended;

        /** @param ownCopies how many may go to the same URL, if there is no other */
        Race(URI first, Set<URI> avoided, int ownCopies, Function<URI, CompletableFuture<Reply>> sender) {
            this.ownCopies = ownCopies;
            this.first = first;
            this.avoided = avoided;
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
                second = resends.available() == 0
                        ? null
                        : nodes.beginInsteadOf(first, avoided)
                                .or(() -> sent <= ownCopies ? nodes.beginAgainIfAlone() : Optional.empty())
                                .orElse(null);
                if (second == null) {
                    watch = after(SILENCE_POLL, this::copyIfSilent);
                    return;
                }
                sent++;
                resends.spend(1);
                if (second.equals(first) && sent <= ownCopies)
                    watch = after(silence.multipliedBy(2), this::copyIfSilent);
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
            result.complete(copied ? reply.asCopied() : reply);
        }
    }
}
