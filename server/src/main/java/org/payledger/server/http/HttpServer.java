package org.payledger.server.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.fairness.Usage;

/** A listening socket and its connections. It borrows the event loops, and leaves them running when it closes. */
public final class HttpServer implements AutoCloseable {
    /**
     * Where and how to listen.
     *
     * @param loops NIO event loops, over which the connections are spread, as far as the memory goes
     * @param tls gives that of each new connection, and is null for plain text
     */
    public record Listener(InetSocketAddress address, EventLoopGroup loops, @Nullable Supplier<SslContext> tls,
            Limits limits) {}

    static final int LINGER_MILLIS = 500;
    static final int DRAIN_MILLIS = 5_000;
    private static final int CORES_PER_HANDSHAKE_THREAD = 4;
    /** A loop must be able to hold a few of the largest requests, so a small heap has few loops, however many cores. */
    private static final long LEAST_MEMORY_BYTES = 3L * Limits.LARGE_BODY_BYTES;

    private final Listener listener;
    private final Router router;
    private final List<Loop> loops = new ArrayList<>();
    private final ExecutorService handshakes = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_HANDSHAKE_THREAD),
            Thread.ofPlatform().name("handshake-", 0).daemon().factory());
    private final Map<Loop, TlsSocket.Shared> sharedByTls = new ConcurrentHashMap<>();
    private final Acceptor acceptor;
    private final List<Future<?>> sweepers = new ArrayList<>();
    private final Placement placement;
    private final Usage usage;

    /** Binds the address, or throws the reason why it could not. */
    public HttpServer(Listener listener, Routes routes, Function<EventLoop, Gateway> gateways,
            Authenticator authenticator, PrometheusMeterRegistry registry) throws IOException {
        this(listener, routes, gateways, authenticator, registry, System::nanoTime);
    }

    /** @param clock by which its requests wait and time out */
    HttpServer(Listener listener, Routes routes, Function<EventLoop, Gateway> gateways, Authenticator authenticator,
            PrometheusMeterRegistry registry, LongSupplier clock) throws IOException {
        this.listener = listener;
        this.router = new Router(routes, registry);
        usage = new Usage(registry);
        Limits limits = listener.limits();
        List<IoEventLoop> workers = StreamSupport.stream(listener.loops().spliterator(), false)
                .limit(Math.max(1, limits.memoryBytes() / LEAST_MEMORY_BYTES)).map(IoEventLoop.class::cast).toList();
        long memoryBytes = Math.max(LEAST_MEMORY_BYTES, limits.memoryBytes() / workers.size());
        for (IoEventLoop worker : workers) {
            loops.add(new Loop(worker, gateways.apply(worker), new Guard(authenticator), usage, memoryBytes,
                    limits.roomBytes(), clock));
        }
        placement = new Placement(
                loops.stream().map(loop -> new Placement.Load(loop::requestsStarted, loop::multiplexed)).toList());
        acceptor = new Acceptor(Acceptor.bind(listener.address()), workers.getLast(), limits.connections(),
                this::handOver);
        Gauge.builder("payledger.http.connections", acceptor, Acceptor::open).description("Open client connections")
                .register(registry);
        Gauge.builder("payledger.http.in.flight", loops, HttpServer::inFlightBytes).baseUnit("bytes")
                .description("Memory charged to requests and to answers that have not left").register(registry);
        acceptor.listen();
        sweepers.add(workers.getLast().scheduleWithFixedDelay(placement::review, Placement.REVIEW_MILLIS,
                Placement.REVIEW_MILLIS, TimeUnit.MILLISECONDS));
        long periodNanos = limits.headTimeout().toNanos() / 10;
        for (Loop loop : loops) {
            sweepers.add(loop.eventLoop().scheduleWithFixedDelay(() -> closeStalled(loop), periodNanos, periodNanos,
                    TimeUnit.NANOSECONDS));
            sweepers.add(loop.eventLoop().scheduleWithFixedDelay(loop.shares()::sweep, 1, 1, TimeUnit.MINUTES));
        }
    }

    public InetSocketAddress address() {
        return acceptor.address();
    }

    public Usage usage() {
        return usage;
    }

    /** Cuts each stream, and ends each other connection after its next answer, so that its caller connects anew, perhaps to another node. */
    public void releaseCallers() {
        forEachConnection(Occupant::release);
    }

    /** Stops listening, gives the requests in flight a few seconds to finish, and closes every connection. It blocks. */
    @Override
    public void close() {
        sweepers.forEach(sweeper -> sweeper.cancel(false));
        acceptor.stop();
        // Closing a connection between two requests could cut the second off, so the next answer closes it.
        askEachToClose(Occupant::closeAfterNext, LINGER_MILLIS);
        loops.forEach(Loop::stop);
        askEachToClose(Occupant::drain, DRAIN_MILLIS);
        askEachToClose(Occupant::close, DRAIN_MILLIS);
        handshakes.shutdownNow();
    }

    private void handOver(SocketChannel channel) {
        offer(channel, placement.nextLoop(), loops.size() > 1 ? loops.size() : 0);
    }

    /** Over the limit, a connection goes round the loops until one closes a quiet one for it, or it is back at the first. */
    private void offer(SocketChannel channel, int place, int movesLeft) {
        Loop loop = loops.get(place);
        loop.eventLoop().execute(() -> {
            boolean hasRoom = !acceptor.isOverLimit() || loop.occupancy().closeQuiet(loop.nanoTime());
            if (hasRoom || movesLeft == 0) {
                accept(channel, place, hasRoom || loop.occupancy().evictStranger());
            } else {
                int next = (place + 1) % loops.size();
                placement.moved(place, next);
                offer(channel, next, movesLeft - 1);
            }
        });
    }

    private void accept(SocketChannel channel, int place, boolean hasRoom) {
        Loop loop = loops.get(place);
        Socket socket = new Socket(channel, loop.eventLoop(), loop.input(), () -> {
            placement.closed(place);
            acceptor.closed(channel, loop.eventLoop());
        });
        Connection connection = new Connection(listener.tls() == null
                ? socket
                : new TlsSocket(socket, listener.tls().get().newEngine(ByteBufAllocator.DEFAULT),
                        sharedByTls.computeIfAbsent(loop, _ -> new TlsSocket.Shared(loop.eventLoop(), handshakes))),
                loop, router, loop.occupancy());
        if (!hasRoom) {
            connection.turnAway(
                    Problem.overloaded("this node has " + listener.limits().connections() + " connections open"));
        }
        connection.open();
    }

    private void closeStalled(Loop loop) {
        long now = loop.nanoTime();
        loop.occupancy().all().forEach(connection -> connection.closeIfStalled(listener.limits(), now));
    }

    private void askEachToClose(Consumer<Occupant> request, int patienceMillis) {
        if (acceptor.open() == 0) return;
        forEachConnection(request);
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMillis);
        while (acceptor.open() > 0 && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
    }

    private void forEachConnection(Consumer<Occupant> request) {
        loops.forEach(loop -> loop.eventLoop().execute(() -> loop.occupancy().all().forEach(request)));
    }

    private static double inFlightBytes(List<Loop> loops) {
        return loops.stream().mapToLong(Loop::inFlightBytes).sum();
    }
}
