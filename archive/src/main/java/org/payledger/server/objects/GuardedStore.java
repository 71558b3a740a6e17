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
import java.util.function.Function;

/**
 * The layer through which every call reaches a directory or a bucket. A call ends with its answer, with {@link BadObject} if the
 * object is absent or cannot be read, or with another {@link IOException}, which says nothing about the object.
 *
 * <p>A call to a dead mount may never return, and cannot be interrupted. So each attempt has a thread of its own, which is left
 * behind at the deadline. That thread is a new one, so that it has its caller's priority. Once the {@link ThreadBudget} runs
 * low, an attempt begins with a {@link Probe}, so that a hang costs no more threads and a new mount is still found at once.
 */
final class GuardedStore implements ObjectStore {
    /**
     * @param silence how long a call may go without {@link Progress}
     * @param rereadAfter how much silence has a read begun again beside the earlier attempts, whose answers still count
     * @param retryFor how long a call is repeated while the store says that it is {@link Busy}
     */
    record Limits(Duration silence, Duration rereadAfter, Duration retryFor) {
        /** A node must see a fence within seconds of a mount's replacement. */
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

    private enum Kind {
        LISTING, READ,
        /** It changes the store or a local file, so that only one attempt may run. */
        CHANGE
    }

    /** @param probe takes the path of the name, if the store is a directory */
    private record Request<T>(String name, Kind kind, Function<Path, Probe> probe, Call<T> call) {}

    /** Silence is counted in these, so that a pause of this process is not held against the store. */
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
    private static final int MIN_ATTEMPTS = 4;

    private final ObjectStore store;
    private final Limits limits;
    private final ThreadBudget budget = new ThreadBudget(ThreadBudget::mountTable);

    GuardedStore(ObjectStore store, Limits limits) {
        this.store = store;
        this.limits = limits;
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        return call(name, Kind.CHANGE, Probe::writing, () -> store.create(name, bytes));
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        call(name, Kind.CHANGE, Probe::writing, () -> {
            store.upload(name, file);
            return true;
        });
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        return call(name, Kind.READ, path -> Probe.reading(path, from, mostBytes),
                () -> store.read(name, from, mostBytes));
    }

    @Override
    public void download(String name, Path file) throws IOException {
        call(name, Kind.CHANGE, path -> Probe.reading(path, 0, Integer.MAX_VALUE), () -> {
            store.download(name, file);
            return true;
        });
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        return call(folder, Kind.LISTING, path -> Probe.listing(path, after.isEmpty() && before.isEmpty()),
                () -> store.list(folder, after, before));
    }

    @Override
    public void delete(String name) throws IOException {
        call(name, Kind.CHANGE, Probe::writing, () -> {
            store.delete(name);
            return true;
        });
    }

    @Override
    public void requireFit(String folder) throws IOException {
        call(folder, Kind.CHANGE, path -> Probe.listing(path, true), () -> {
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

    private <T> T call(String name, Kind kind, Function<Path, Probe> probe, Call<T> call) throws IOException {
        try {
            long busySince = 0;
            for (int attempt = 1;; attempt++) {
                try {
                    return await(new Request<>(name, kind, probe, call));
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

    private <T> T await(Request<T> request) throws IOException, InterruptedException {
        var answer = new CompletableFuture<T>();
        try (var progress = new Progress()) {
            boolean isDue = true;
            // A read that moves a little and then hangs would otherwise be begun again for ever.
            long attemptsLeft = request.kind == Kind.CHANGE ? 1 : limits.silence.dividedBy(limits.rereadAfter) + 1;
            for (long silent = 0; silent < limits.silence.dividedBy(TICK);) {
                if (isDue && attemptsLeft > 0 && begin(request, progress, answer)) {
                    attemptsLeft--;
                    isDue = false;
                }
                try {
                    return answer.get(TICK.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    silent = progress.wasMade() ? 0 : silent + 1;
                    isDue |= silent > 0 && silent % limits.rereadAfter.dividedBy(TICK) == 0;
                }
            }
            throw new IOException(describe(request.name) + " does not answer");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) throw failure;
            if (e.getCause() instanceof RuntimeException failure) throw failure;
            if (e.getCause() instanceof Error failure) throw failure;
            throw new IllegalStateException(e);
        }
    }

    /** False if no thread can be had now. */
    private <T> boolean begin(Request<T> request, Progress progress, CompletableFuture<T> answer) {
        ThreadBudget.Permit permit = budget.take(request.kind == Kind.LISTING);
        if (permit == null) return false;
        try {
            Thread.ofPlatform().daemon().name("store-call").start(() -> attempt(request, permit, progress, answer));
            return true;
        } catch (OutOfMemoryError e) {
            budget.giveBack(permit);
            throw e;
        }
    }

    private <T> void attempt(Request<T> request, ThreadBudget.Permit permit, Progress progress,
            CompletableFuture<T> answer) {
        try {
            answer.complete(progress.during(() -> {
                if (permit.needsProbe() && store instanceof DirectoryStore directory)
                    request.probe.apply(directory.root().resolve(request.name)).run();
                return request.call.make();
            }));
        } catch (IOException | RuntimeException | Error e) {
            answer.completeExceptionally(e);
        } finally {
            budget.giveBack(permit);
        }
    }
}
