package org.payledger.server.objects;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The layer through which every call reaches a directory or a bucket. A call ends with its answer, with {@link BadObject} if the
 * object is absent or cannot be read, or with another {@link IOException}, which says nothing about the object.
 *
 * <p>A call to a dead mount may never return, and cannot be interrupted. So each attempt has a thread of its own, which is left
 * behind at the deadline. That thread is a new one, so that it has its caller's priority.
 */
final class GuardedStore implements ObjectStore {
    /**
     * @param silence how long a call may go without {@link Progress}
     * @param rereadAfter how much silence has a read begun again beside the earlier attempts, whose answers still count
     * @param retryFor how long a call is repeated while the store says that it is {@link Busy}
     */
    record Limits(Duration silence, Duration rereadAfter, Duration retryFor) {
        /** A node must see a claim within seconds of a mount's replacement. */
        static final Limits DIRECTORY = new Limits(Duration.ofSeconds(30), Duration.ofSeconds(4), Duration.ZERO);
        /** A silent connection fails by itself, long before this. */
        static final Limits BUCKET = new Limits(Duration.ofMinutes(5), Duration.ofMinutes(5), Duration.ofSeconds(15));
    }

    /** The store has answered that the request should be made again later. */
    static final class Busy extends IOException {
        Busy(String message, Throwable cause) {
            super(message, cause);
        }
    }

    private interface Call<T> {
        T make() throws IOException;
    }

    /** Silence is counted in these, so that a pause of this process is not held against the store. */
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final int MIN_ATTEMPTS = 4;
    /** Beyond this many attempts in a row with no end, each spaces the next ones out, which leaves 3,000 threads after a day. */
    private static final int FREE_ATTEMPTS = 256;
    private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ObjectStore store;
    private final Limits limits;
    private int unanswered;
    private long attemptedNanos;

    GuardedStore(ObjectStore store, Limits limits) {
        this.store = store;
        this.limits = limits;
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        return call(name, false, () -> store.create(name, bytes));
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        call(name, false, () -> {
            store.upload(name, file);
            return true;
        });
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        return call(name, true, () -> store.read(name, from, mostBytes));
    }

    @Override
    public void download(String name, Path file) throws IOException {
        call(name, false, () -> {
            store.download(name, file);
            return true;
        });
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        return call(folder, true, () -> store.list(folder, after, before));
    }

    @Override
    public void delete(String name) throws IOException {
        call(name, false, () -> {
            store.delete(name);
            return true;
        });
    }

    @Override
    public void requireFit(String folder) throws IOException {
        call(folder, false, () -> {
            store.requireFit(folder);
            return true;
        });
    }

    @Override
    public String describe(String name) {
        return store.describe(name);
    }

    @Override
    public void close() {
        store.close();
    }

    /** @param isHarmless whether it changes nothing, so that several attempts may run at once */
    private <T> T call(String name, boolean isHarmless, Call<T> call) throws IOException {
        try {
            long busySince = 0;
            for (int attempt = 1;; attempt++) {
                try {
                    return await(name, isHarmless, call);
                } catch (Busy e) {
                    if (attempt == 1) busySince = System.nanoTime();
                    if (attempt >= MIN_ATTEMPTS && System.nanoTime() - busySince >= limits.retryFor.toNanos()) throw e;
                    Thread.sleep(RETRY_PAUSE);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(describe(name) + ": interrupted");
        }
    }

    private <T> T await(String name, boolean isHarmless, Call<T> call) throws IOException, InterruptedException {
        var answer = new CompletableFuture<T>();
        try (var progress = new Progress()) {
            boolean isDue = true;
            for (long silent = 0; silent < limits.silence.dividedBy(TICK);) {
                if (isDue && mayAttempt()) {
                    Thread.ofPlatform().daemon().name("store-call").start(() -> attempt(call, progress, answer));
                    isDue = false;
                }
                try {
                    return answer.get(TICK.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    silent = progress.wasMade() ? 0 : silent + 1;
                    isDue |= isHarmless && silent > 0 && silent % limits.rereadAfter.dividedBy(TICK) == 0;
                }
            }
            throw new IOException(describe(name) + " does not answer");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) throw failure;
            if (e.getCause() instanceof RuntimeException failure) throw failure;
            if (e.getCause() instanceof Error failure) throw failure;
            throw new IllegalStateException(e);
        }
    }

    private <T> void attempt(Call<T> call, Progress progress, CompletableFuture<T> answer) {
        try {
            answer.complete(progress.during(call::make));
        } catch (IOException | RuntimeException | Error e) {
            answer.completeExceptionally(e);
        }
        synchronized (this) {
            unanswered = 0;
        }
    }

    private synchronized boolean mayAttempt() {
        long now = System.nanoTime();
        if (unanswered >= FREE_ATTEMPTS && now - attemptedNanos < unanswered * SPACING_NANOS) return false;
        unanswered++;
        attemptedNanos = now;
        return true;
    }
}
