package org.payledger.client;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.payledger.client.ClientBuilder;
import org.payledger.client.LedgerClient;
import org.payledger.simulator.Scheduler;

/** Runs a client on simulated time. It is in the client's package, since nothing else may give a client its surroundings. */
public final class SimulatedSurroundings implements Surroundings {
    /** Whatever is at the other end of a URL. It may never answer. */
    @FunctionalInterface
    public interface Server {
        void serve(URI target, byte[] body, BiConsumer<Integer, byte[]> answer);
    }

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Server server;

    private SimulatedSurroundings(Scheduler scheduler, Server server) {
        this.scheduler = scheduler;
        this.server = server;
        random = scheduler.random().split();
    }

    public static LedgerClient build(ClientBuilder builder, Scheduler scheduler, Server server) {
        return builder.build(new SimulatedSurroundings(scheduler, server));
    }

    @Override
    public long nanoTime() {
        return scheduler.nowNanos();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        scheduler.after(random.nextLong(10_000), task);
    }

    /** Nothing blocks in a simulation. */
    @Override
    public void executeBlocking(Runnable task) {
        task.run();
    }

    @Override
    public Future<?> after(Duration delay, Runnable task) {
        var due = new CompletableFuture<Boolean>();
        scheduler.after(delay, () -> {
            if (due.complete(true)) task.run();
        });
        return due;
    }

    @Override
    public CompletableFuture<Answer> send(URI target, Request request) {
        var answer = new CompletableFuture<Answer>();
        execute(() -> server.serve(target, request.body(),
                (status, body) -> execute(
                        () -> answer.complete(new Answer(status, status == 429 ? "1" : "", false, body)))));
        return answer;
    }

    @Override
    public @Nullable SSLContext streamTls() {
        return null;
    }
}
