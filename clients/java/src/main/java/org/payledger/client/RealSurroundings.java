package org.payledger.client;

import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Real clocks, threads and HTTP. The threads are daemons, and end when idle. */
final class RealSurroundings implements Surroundings {
    private static final int WORKERS = 2;
    /** The JDK looks names up on these, which can block, so they are apart from the workers. */
    private static final int HTTP_THREADS = 8;

    private final HttpClient http;
    private final Addresses addresses;
    private final ExecutorService workers = pool(WORKERS);
    private final ExecutorService blocking = Executors.newCachedThreadPool(RealSurroundings::daemon);
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, RealSurroundings::daemon);

    /** @param secure whether any URL has TLS */
    RealSurroundings(boolean secure, @Nullable SSLContext tls, Duration connectTimeout) {
        ExecutorService httpThreads = pool(HTTP_THREADS);
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
                .executor(httpThreads)
                .connectTimeout(connectTimeout);
        // The JDK would otherwise load its authorities and its ciphers, which is a fifth of a short command's time.
        if (!secure) builder.sslContext(new NoTls()).sslParameters(new SSLParameters());
        http = (tls == null ? builder : builder.sslContext(tls)).build();
        addresses = new Addresses(httpThreads, blocking, http::sslContext);
        timer.setRemoveOnCancelPolicy(true);
        timer.setKeepAliveTime(1, TimeUnit.MINUTES);
        timer.allowCoreThreadTimeOut(true);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public void execute(Runnable task) {
        workers.execute(task);
    }

    @Override
    public void executeBlocking(Runnable task) {
        blocking.execute(task);
    }

    @Override
    public Future<?> after(Duration delay, Runnable task) {
        return timer.schedule(() -> workers.execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public CompletableFuture<Answer> send(URI target, Request request) {
        HttpRequest.Builder sent = HttpRequest.newBuilder(target).method(request.method(),
                HttpRequest.BodyPublishers.ofByteArray(request.body()));
        if (request.body().length > 0) sent.header("Content-Type", "application/json");
        request.headers().forEach(sent::header);
        return addresses.send(target, request, () -> exchange(sent.build()));
    }

    /** The JDK completes its own future on the common pool, which the application may keep full. So an answer goes around it. */
    private CompletableFuture<Answer> exchange(HttpRequest request) {
        var answer = new CompletableFuture<Answer>();
        CompletableFuture<?> sent = http.sendAsync(request, head -> BodySubscribers.mapping(
                BodySubscribers.ofByteArray(),
                body -> answer.complete(
                        new Answer(head.statusCode(), head.headers().firstValue("Retry-After").orElse(""),
                                head.headers().allValues("Idempotent-Recorded").contains("true"), body))));
        sent.whenComplete((response, failure) -> {
            if (failure != null) answer.completeExceptionally(failure);
        });
        answer.whenComplete((given, failure) -> {
            if (answer.isCancelled()) sent.cancel(true);
        });
        return answer;
    }

    @Override
    public void avoidOldConnections(URI url) {
        addresses.avoidOldConnections(url);
    }

    @Override
    public @Nullable InetAddress streamAddress(URI url) {
        return addresses.forStream(url);
    }

    @Override
    public SSLContext streamTls() {
        return http.sslContext();
    }

    private static final class NoTls extends SSLContext {
        NoTls() {
            super(null, null, "none");
        }
    }

    private static ExecutorService pool(int threads) {
        var pool = new ThreadPoolExecutor(threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(),
                RealSurroundings::daemon);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "payledger-client");
        thread.setDaemon(true);
        return thread;
    }
}
