package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.payledger.server.api.MemoryLedger;

/** A server on one event loop, with a few routes whose answers the test can hold back. */
abstract class ServerFixture {
    static final String WAIT = "GET /wait HTTP/1.1\r\nHost: t\r\n\r\n";
    static final String READER = "Authorization: Bearer reader";
    static final String ADMIN = "Authorization: Bearer admin";

    final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final BlockingQueue<CompletableFuture<Response>> waiting = new LinkedBlockingQueue<>();
    final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    final MemoryLedger ledger = new MemoryLedger(1);
    final AtomicInteger filesServed = new AtomicInteger();
    /** That of the servers which are started from now on. */
    LongSupplier clock = System::nanoTime;
    private final List<Wire> wires = new ArrayList<>();
    private final List<HttpServer> servers = new ArrayList<>();

    HttpServer start(Limits limits) {
        Map<String, Permission> keys = Map.of("reader", Permission.READ, "admin", Permission.ADMIN);
        return start(limits, loops, key -> keys.getOrDefault(key, Permission.PUBLIC));
    }

    HttpServer start(Limits limits, EventLoopGroup group, Authenticator keys) {
        Response file = new Response(200, "text/plain", new byte[1 << 20]);
        Routes routes = new Routes()
                .postLarge("/large", Permission.PUBLIC, Logged.NO, _ -> text("done").now())
                .post("/echo", Permission.PUBLIC, Logged.NO,
                        request -> new Response(200, "text/plain", request.body()).now())
                .get("/names/{id}/text", Permission.PUBLIC, request -> text(request.parameter()).now())
                .get("/file", Permission.PUBLIC, _ -> {
                    filesServed.incrementAndGet();
                    return file.now();
                })
                .get("/write", Permission.WRITE, _ -> text("done").now())
                .post("/upload", Permission.WRITE, Logged.NO, _ -> text("done").now())
                .get("/wait", Permission.PUBLIC, this::hold)
                .get("/health", Permission.PUBLIC, this::hold)
                .post("/slow", Permission.WRITE, Logged.NO, this::hold)
                .post("/v1/slow", Permission.WRITE, Logged.NO, this::hold)
                .postLarge("/event", Permission.PUBLIC, Logged.NO, request -> {
                    request.expectLengths(4);
                    return hold(request);
                })
                .stream("/v1/stream", Permission.READ)
                .list("/page", this::hold);
        try {
            servers.add(new HttpServer(
                    new HttpServer.Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), group, null,
                            limits),
                    routes, ledger::gateway, keys, registry, clock));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return servers.getLast();
    }

    private CompletableFuture<Response> hold(Request request) {
        requests.add(request);
        CompletableFuture<Response> answer = new CompletableFuture<>();
        waiting.add(answer);
        return answer;
    }

    Wire connect(HttpServer server) {
        wires.add(new Wire(server.address()));
        return wires.getLast();
    }

    Wire connect() {
        return connect(start(Limits.DEFAULT));
    }

    double inFlightBytes() {
        return registry.get("payledger.http.in.flight").gauge().value();
    }

    double connections() {
        return registry.get("payledger.http.connections").gauge().value();
    }

    static Response text(String text) {
        return new Response(200, "text/plain", text.getBytes(UTF_8));
    }

    /** The test's own timeout ends the wait. */
    static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (Thread.currentThread().isInterrupted()) throw new AssertionError("the condition never held");
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    @AfterEach
    void stop() {
        waiting.forEach(answer -> answer.complete(text("over")));
        wires.forEach(Wire::close);
        servers.forEach(HttpServer::close);
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
