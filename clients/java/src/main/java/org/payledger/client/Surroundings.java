package org.payledger.client;

import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The time, chance, threads and network that a client's retries depend on, so that a simulation can supply its own. */
interface Surroundings extends Executor {
    /**
     * @param retryAfter that header's value, or empty
     * @param markedRecorded whether it has {@code Idempotent-Recorded}
     */
    record Answer(int status, String retryAfter, boolean markedRecorded, byte[] body) {}

    long nanoTime();

    RandomGenerator random();

    /** Runs a task that may block, as no other may. Each gets a thread, so the caller must bound how many there are. */
    void executeBlocking(Runnable task);

    Future<?> after(Duration delay, Runnable task);

    /** Makes one exchange. Cancelling the future abandons it. */
    CompletableFuture<Answer> send(URI target, Request request);

    /** What streams are secured with. They have sockets and threads of their own, so a simulation has none, and gives null. */
    @Nullable
    SSLContext streamTls();

    /** Says that the connections which it has kept to a URL may lead to a silent node. */
    default void avoidOldConnections(URI url) {}

    /** The address for a new stream, or null for its name's first. It may block. */
    default @Nullable InetAddress streamAddress(URI url) {
        return null;
    }
}
