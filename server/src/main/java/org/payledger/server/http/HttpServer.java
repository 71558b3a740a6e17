package org.payledger.server.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;

/** A listening socket and its connections. It borrows the event loops, and leaves them running when it closes. */
public final class HttpServer implements AutoCloseable {
    /**
     * Where and how to listen.
     *
     * @param acceptor accepts connections; busy workers would starve it, so it should have its own thread
     * @param channelType the server channel that suits the groups' transport
     * @param tls null for plain text
     */
    public record Listener(InetSocketAddress address, EventLoopGroup acceptor, EventLoopGroup workers,
            Class<? extends ServerSocketChannel> channelType, @Nullable SslContext tls, Limits limits) {}

    private static final int LINGER_MILLIS = 500;
    private static final int DRAIN_SECONDS = 5;
    private static final int BACKLOG = 4096;

    private final Listener listener;
    private final Router router;
    private final Authenticator authenticator;
    private final IdentityHashMap<EventExecutor, Loop> loops = new IdentityHashMap<>();
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Handshakes handshakes = new Handshakes();
    private final Channel socket;
    private final Future<?> sweeper;

    /** Binds the address, or throws the reason why it could not. */
    public HttpServer(Listener listener, Routes routes, Function<EventLoop, Gateway> gateways,
            Authenticator authenticator, MeterRegistry registry) {
        this.listener = listener;
        this.router = new Router(routes, registry);
        this.authenticator = authenticator;
        RecentKeys recentKeys = new RecentKeys();
        for (EventExecutor executor : listener.workers()) {
            EventLoop loop = (EventLoop) executor;
            loops.put(loop, new Loop(loop, gateways.apply(loop), listener.limits().inFlightBytes(), recentKeys));
        }
        Gauge.builder("payledger.http.connections", connections, ChannelGroup::size)
                .description("Open client connections").register(registry);
        Gauge.builder("payledger.http.in.flight", loops, HttpServer::inFlightBytes).baseUnit("bytes")
                .description("Memory charged to unanswered requests").register(registry);
        socket = new ServerBootstrap().group(listener.acceptor(), listener.workers()).channel(listener.channelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(listener.address()).syncUninterruptibly().channel();
        long periodNanos = listener.limits().receiveTimeout().toNanos() / 6;
        sweeper = listener.acceptor().scheduleWithFixedDelay(
                () -> onEachConnection(connection -> connection.closeIfStalled(System.nanoTime())),
                periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) socket.localAddress();
    }

    /** Stops listening, gives the requests in flight a few seconds to finish, and closes every connection. */
    @Override
    public void close() {
        sweeper.cancel(false);
        socket.close().awaitUninterruptibly();
        // Closing a connection between two requests could cut the second off, so the next answer closes it.
        onEachConnection(Connection::closeAfterNext);
        connections.newCloseFuture().awaitUninterruptibly(LINGER_MILLIS);
        onEachConnection(Connection::drain);
        connections.newCloseFuture().awaitUninterruptibly(DRAIN_SECONDS, TimeUnit.SECONDS);
        connections.close().awaitUninterruptibly(DRAIN_SECONDS, TimeUnit.SECONDS);
        handshakes.close();
    }

    private void accept(SocketChannel channel) {
        Limits limits = listener.limits();
        Loop loop = Objects.requireNonNull(loops.get(channel.eventLoop()));
        Connection connection = new Connection(channel, loop, router, new Guard(authenticator), limits);
        if (listener.tls() != null) channel.pipeline().addLast(handshakes.newHandler(listener.tls(), channel));
        channel.pipeline().addLast(new HttpRequestDecoder(new HttpDecoderConfig()
                .setMaxInitialLineLength(Limits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(Limits.HEADER_BYTES)
                .setMaxChunkSize(Limits.LARGE_BODY_BYTES)), connection);
        if (connections.size() < limits.connections()) {
            connections.add(channel);
        } else {
            connection.turnAway(Problem.overloaded("this node has " + limits.connections() + " connections open"));
        }
    }

    private void onEachConnection(Consumer<Connection> action) {
        for (Channel channel : connections) {
            channel.eventLoop().execute(() -> {
                Connection connection = channel.pipeline().get(Connection.class);
                if (connection != null) action.accept(connection);
            });
        }
    }

    private static double inFlightBytes(Map<EventExecutor, Loop> loops) {
        return loops.values().stream().mapToLong(Loop::inFlightBytes).sum();
    }
}
