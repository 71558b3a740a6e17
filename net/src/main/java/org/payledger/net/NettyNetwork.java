package org.payledger.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.net.CallFailed.Reason;

/** A {@link Network} over TCP. A connection is opened by the first call that needs it, and closed when long idle. */
public final class NettyNetwork implements Network, AutoCloseable {
    /** Says where a node listens now, or null if there is no such node. It is asked before each connection. */
    @FunctionalInterface
    public interface Directory {
        @Nullable
        Address addressOf(int node);

        /** The host that the node's certificate must name, which differs if it is reached by a detour. */
        default String nameOf(int node, Address dialled) {
            return dialled.host();
        }
    }

    private static final int CONNECT_MILLIS = 1_000;
    private static final int LANES = Lane.values().length;

    private final int self;
    private final byte[] secret;
    private final @Nullable Tls tls;
    private final Directory directory;
    private final EventLoopGroup loops;
    private final Services services = new Services();
    private final Complaints complaints = new Complaints();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Map<Long, Outbound> links = new ConcurrentHashMap<>();

    /** Makes a network that can call out. Peers can call in once it {@linkplain #listen listens}. */
    public NettyNetwork(int self, byte[] secret, @Nullable Tls tls, Directory directory, int threads) {
        this(self, secret, tls, directory, threads, () -> Duration.ZERO);
    }

    /** Makes a network whose threads, when busy, poll at most {@code gather} apart. */
    public NettyNetwork(int self, byte[] secret, @Nullable Tls tls, Directory directory, int threads,
            Supplier<Duration> gather) {
        this.self = self;
        this.secret = secret.clone();
        this.tls = tls;
        this.directory = directory;
        loops = new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory("net", true),
                Gathering.loops(gather));
    }

    /** Accepts peers on an address, and returns the port, which is of interest if the address gave 0. */
    public int listen(InetSocketAddress address) throws IOException {
        var bound = new ServerBootstrap().group(loops).channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(2 << 20, 8 << 20))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) channel.pipeline().addLast(tls.accepting().newHandler(channel.alloc()));
                        channel.pipeline().addLast(new Handshake(self, secret, false),
                                new Inbound(channel, services, complaints));
                    }
                }).bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen for peers on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** One of the network's threads, for work that only passes messages on and never blocks. */
    public EventLoop thread() {
        return (EventLoop) loops.iterator().next();
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void serve(Service service, Handler handler) {
        services.set(service, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeoutMillis) {
        if (request.length > MAX_PAYLOAD_BYTES) {
            return CompletableFuture
                    .failedFuture(
                            new CallFailed(Reason.REFUSED, "a request of " + request.length + " bytes is too large"));
        }
        if (node == self) return callSelf(service, request, timeoutMillis);
        long key = (long) node * LANES + lane.ordinal();
        Outbound link = links.get(key);
        if (link == null || link.isSpent()) {
            link = links.compute(key, (_, old) -> old == null || old.isSpent() ? dial(node, lane) : old);
        }
        return link.call(service, request, timeoutMillis);
    }

    private CompletableFuture<byte[]> callSelf(Service service, byte[] request, long timeoutMillis) {
        var answer = new CompletableFuture<byte[]>();
        EventLoop loop = thread();
        try {
            var timeout = loop.schedule(() -> {
                answer.completeExceptionally(new CallFailed(Reason.TIMED_OUT, "this node did not answer in time"));
            }, timeoutMillis, TimeUnit.MILLISECONDS);
            answer.whenComplete((_, _) -> timeout.cancel(false));
            loop.execute(() -> services.handle(service.ordinal(), self, request, new Responder() {
                @Override
                public void reply(byte[] reply) {
                    answer.complete(reply);
                }

                @Override
                public void refuse(String why) {
                    answer.completeExceptionally(new CallFailed(Reason.REFUSED, why));
                }
            }));
        } catch (RejectedExecutionException e) {
            answer.completeExceptionally(new CallFailed(Reason.UNREACHABLE, "this node is stopping"));
        }
        return answer;
    }

    private Outbound dial(int node, Lane lane) {
        var link = new Outbound(loops.next(), node, lane, unsentBytes, complaints);
        // Looking a name up may block, which an event loop must not.
        Thread.startVirtualThread(() -> {
            Address address = directory.addressOf(node);
            InetSocketAddress resolved = address == null ? null : address.resolve();
            if (address == null || resolved == null || resolved.isUnresolved()) {
                link.execute(() -> link.close(new UnknownHostException("its address (" + address + ") is unknown")));
            } else {
                link.execute(() -> connect(link, directory.nameOf(node, address), resolved));
            }
        });
        return link;
    }

    private void connect(Outbound link, String name, InetSocketAddress resolved) {
        new Bootstrap().group(link.loop).channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS).handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(
                                    tls.connecting().newHandler(channel.alloc(), name, resolved.getPort()));
                        }
                        channel.pipeline().addLast(new Handshake(self, secret, true), link);
                    }
                }).connect(resolved).addListener(connected -> {
                    if (!connected.isSuccess()) link.close(connected.cause());
                });
    }

    @Override
    public void close() {
        links.values().forEach(link -> link.execute(() -> link.close(null)));
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
