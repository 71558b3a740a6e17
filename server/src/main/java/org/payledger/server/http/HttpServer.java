package org.payledger.server.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;

/** A listening socket and its connections. It borrows the event loops, and leaves them running when it closes. */
public final class HttpServer implements AutoCloseable {
    /**
     * Where and how to listen.
     *
     * @param acceptor accepts connections; it may be the same group as the workers
     * @param channelType the server channel that suits the groups' transport
     * @param tls null for plain text
     */
    public record Listener(InetSocketAddress address, EventLoopGroup acceptor, EventLoopGroup workers,
            Class<? extends ServerSocketChannel> channelType, @Nullable SslContext tls, Limits limits) {}

    private static final int LINGER_MILLIS = 500;
    private static final int DRAIN_MILLIS = 5_000;
    private static final int BACKLOG = 4096;
    /** The kernel would take megabytes of answers from each caller that does not read, and all would have to be made. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;
    /** However little memory there is, a loop must be able to hold a few of the largest requests. */
    private static final long LEAST_MEMORY_BYTES = 3L * Limits.LARGE_BODY_BYTES;

    private final Listener listener;
    private final Router router;
    private final IdentityHashMap<EventExecutor, Loop> loops = new IdentityHashMap<>();
    private final Handshakes handshakes = new Handshakes();
    private final Acceptor acceptor;
    private final Channel socket;
    private final List<Future<?>> sweepers = new ArrayList<>();

    /** Binds the address, or throws the reason why it could not. */
    public HttpServer(Listener listener, Routes routes, Function<EventLoop, Gateway> gateways,
            Authenticator authenticator, MeterRegistry registry) {
        this.listener = listener;
        this.router = new Router(routes, registry);
        Limits limits = listener.limits();
        acceptor = new Acceptor(limits.connections());
        List<EventLoop> workers = new ArrayList<>();
        listener.workers().forEach(worker -> workers.add((EventLoop) worker));
        long memoryBytes = Math.max(LEAST_MEMORY_BYTES, limits.memoryBytes() / workers.size());
        for (EventLoop worker : workers) {
            loops.put(worker, new Loop(worker, gateways.apply(worker), new Guard(authenticator), memoryBytes,
                    limits.roomBytes()));
        }
        Gauge.builder("payledger.http.connections", acceptor, Acceptor::open).description("Open client connections")
                .register(registry);
        Gauge.builder("payledger.http.in.flight", loops, HttpServer::inFlightBytes).baseUnit("bytes")
                .description("Memory charged to requests and to answers that have not left").register(registry);
        socket = new ServerBootstrap().group(listener.acceptor(), listener.workers()).channel(listener.channelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .handler(acceptor)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(listener.address()).syncUninterruptibly().channel();
        long periodNanos = limits.headTimeout().toNanos() / 10;
        for (Loop loop : loops.values()) {
            sweepers.add(loop.eventLoop().scheduleWithFixedDelay(() -> closeStalled(loop), periodNanos, periodNanos,
                    TimeUnit.NANOSECONDS));
        }
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) socket.localAddress();
    }

    /** Stops listening, gives the requests in flight a few seconds to finish, and closes every connection. It blocks. */
    @Override
    public void close() {
        sweepers.forEach(sweeper -> sweeper.cancel(false));
        socket.close().awaitUninterruptibly();
        // Closing a connection between two requests could cut the second off, so the next answer closes it.
        askEachToClose(Connection::closeAfterNext, LINGER_MILLIS);
        askEachToClose(Connection::drain, DRAIN_MILLIS);
        askEachToClose(Connection::close, DRAIN_MILLIS);
        handshakes.close();
    }

    private void accept(SocketChannel channel) {
        Loop loop = Objects.requireNonNull(loops.get(channel.eventLoop()));
        Connection connection = new Connection(channel, loop, router);
        if (acceptor.isOverLimit() && !loop.occupancy().closeOne(System.nanoTime())) {
            connection.turnAway(
                    Problem.overloaded("this node has " + listener.limits().connections() + " connections open"));
        }
        if (listener.tls() != null) channel.pipeline().addLast(handshakes.newHandler(listener.tls(), channel));
        channel.pipeline().addLast(connection);
    }

    private void closeStalled(Loop loop) {
        long now = System.nanoTime();
        loop.occupancy().all().forEach(connection -> connection.closeIfStalled(listener.limits(), now));
    }

    private void askEachToClose(Consumer<Connection> request, int patienceMillis) {
        if (acceptor.open() == 0) return;
        loops.values().forEach(loop -> loop.eventLoop().execute(() -> loop.occupancy().all().forEach(request)));
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMillis);
        while (acceptor.open() > 0 && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
    }

    private static double inFlightBytes(Map<EventExecutor, Loop> loops) {
        return loops.values().stream().mapToLong(Loop::inFlightBytes).sum();
    }
}
