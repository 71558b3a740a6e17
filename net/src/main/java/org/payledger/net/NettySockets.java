package org.payledger.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Descriptors;
import org.payledger.runtime.Loop.Workers;

/**
 * {@link Sockets} over TCP. The caller first sends one byte, in the clear, with the number of its loop and whether the
 * connection is for bulk. The listener gives the socket to its own loop of that number, before TLS and the handshake.
 */
public final class NettySockets implements Sockets {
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
    private static final int BULK_BIT = 0x80;
    /** A read that is as large as what has arrived takes it in one system call. */
    private static final int LARGEST_READ_BYTES = 1 << 20;

    private volatile Handshake.Identity self;
    private volatile @Nullable Tls tls;
    private final Provenance provenance = new Provenance();
    private final Directory directory;
    private final NettyLoops loops;
    private final ChannelFactory<Channel> sockets;
    private final Complaints complaints = new Complaints();

    public NettySockets(String cluster, int node, byte[] secret, @Nullable Tls tls, Directory directory,
            NettyLoops loops) {
        this(cluster, node, secret, tls, directory, loops, NioSocketChannel::new);
    }

    NettySockets(String cluster, int node, byte[] secret, @Nullable Tls tls, Directory directory, NettyLoops loops,
            ChannelFactory<Channel> sockets) {
        this.sockets = sockets;
        self = new Handshake.Identity(cluster, node, new SecureRandom().nextLong(), List.of(secret.clone()));
        this.tls = tls;
        this.directory = directory;
        this.loops = loops;
    }

    /**
     * Changes what later connections are made with. One thread at a time may call it.
     *
     * @param secrets those that peers may prove, of which this node proves the first
     */
    public void use(List<byte[]> secrets, @Nullable Tls next) {
        self = new Handshake.Identity(self.cluster(), self.node(), self.process(), List.copyOf(secrets));
        tls = next;
    }

    /**
     * Closes the connections on which one peer proved a secret that is no longer in use, and names that peer. To close all
     * at once would cut this node off for a moment.
     */
    public OptionalInt closeOneOutdatedPeer() {
        return provenance.closeOneOutside(self.secrets());
    }

    /** The number by which peers know this process. */
    public long process() {
        return self.process();
    }

    /**
     * Accepts peers on an address until the loops stop. Returns the port, which is of interest if the address gave 0.
     */
    public int listen(InetSocketAddress address, Acceptor acceptor) throws IOException {
        return listen(address, acceptor, Descriptors.FOR_STRANGERS);
    }

    int listen(InetSocketAddress address, Acceptor acceptor, long mostStrangers) throws IOException {
        var strangers = new Strangers(loops.all().getFirst(), mostStrangers);
        var bound = new ServerBootstrap().group(loops.all().getFirst().eventLoop())
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true).childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        configure(channel);
                        channel.pipeline().addLast(new Arrival(acceptor, strangers.add(channel)));
                    }
                }).bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen for peers on " + address.getHostString() + ":" + address.getPort()
                    + ": " + bound.cause().getMessage(), bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    @Override
    public boolean isListed(int node) {
        return directory.addressOf(node) != null;
    }

    @Override
    public CompletableFuture<Connection> dial(int loop, int node, boolean bulk) {
        NettyLoop owner = loops.all().get(loop);
        Address address = directory.addressOf(node);
        var result = new CompletableFuture<Connection>();
        if (address == null) {
            owner.execute(() -> result.completeExceptionally(new UnknownHostException("its address is unknown")));
            return result;
        }
        var attempt = new Attempt(owner, node, address, (byte) (loop % BULK_BIT | (bulk ? BULK_BIT : 0)), result);
        owner.offload(Workers.URGENT, address::resolveAll)
                .whenComplete((hosts, failure) -> {
                    if (failure == null) {
                        attempt.connect(hosts);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
        return result;
    }

    private static void configure(Channel channel) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1 << 10, 16 << 10, LARGEST_READ_BYTES));
    }

    /** One dial, which tries each address of the node's name in turn. */
    private final class Attempt {
        private final NettyLoop loop;
        private final int node;
        private final Address address;
        private final byte firstByte;
        private final CompletableFuture<Connection> result;

        Attempt(NettyLoop loop, int node, Address address, byte firstByte, CompletableFuture<Connection> result) {
            this.loop = loop;
            this.node = node;
            this.address = address;
            this.firstByte = firstByte;
            this.result = result;
        }

        void connect(List<InetSocketAddress> hosts) {
            new Bootstrap().group(loop.eventLoop()).channelFactory(sockets)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS).handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            configure(channel);
                        }
                    }).connect(hosts.getFirst()).addListener((ChannelFutureListener) connected -> {
                        if (connected.isSuccess()) {
                            greet(connected.channel());
                        } else if (hosts.size() > 1) {
                            connect(hosts.subList(1, hosts.size()));
                        } else {
                            // Netty uses a thread of its own if it could not even make the socket.
                            loop.enter(() -> result.completeExceptionally(connected.cause()));
                        }
                    });
        }

        private void greet(Channel channel) {
            channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[]{firstByte}));
            Tls current = tls;
            if (current != null) {
                // A certificate names a host without the dot that makes a name absolute.
                String name = directory.nameOf(node, address).replaceFirst("\\.$", "");
                channel.pipeline().addLast(current.connecting().newHandler(channel.alloc(), name, address.port()));
            }
            var greeted = new CompletableFuture<Connection>();
            greeted.whenComplete((connection, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(failure);
                } else if (connection.node() == node) {
                    result.complete(connection);
                } else {
                    connection.close();
                    result.completeExceptionally(
                            new DecoderException("its address is answered by node " + connection.node()));
                }
            });
            channel.pipeline().addLast(new Handshake(self, true, provenance, greeted));
        }
    }

    /** Waits for a caller's first byte, and moves its socket to the loop that the byte names. */
    private final class Arrival extends ChannelInboundHandlerAdapter {
        private final Acceptor acceptor;
        private final Runnable onGreeted;
        private boolean moving;

        Arrival(Acceptor acceptor, Runnable onGreeted) {
            this.acceptor = acceptor;
            this.onGreeted = onGreeted;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.executor().schedule(() -> {
                if (!moving) context.close();
            }, CONNECT_MILLIS * 5L, TimeUnit.MILLISECONDS);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object read) {
            ByteBuf bytes = (ByteBuf) read;
            Channel channel = context.channel();
            moving = true;
            channel.config().setAutoRead(false);
            int first = bytes.readUnsignedByte();
            int loop = first % BULK_BIT % loops.all().size();
            channel.deregister().addListener(_ -> ((EventLoop) loops.all().get(loop).eventLoop()).register(channel)
                    .addListener(registered -> {
                        if (registered.isSuccess()) {
                            greet(channel, loop, first >= BULK_BIT, bytes);
                        } else {
                            bytes.release();
                        }
                    }));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void greet(Channel channel, int loop, boolean bulk, ByteBuf rest) {
            var greeted = new CompletableFuture<Connection>();
            String peer = String.valueOf(channel.remoteAddress());
            greeted.whenComplete((connection, failure) -> {
                if (failure == null) {
                    onGreeted.run();
                    acceptor.accept(loop, bulk, connection);
                } else {
                    complaints.about(peer, failure, System.nanoTime());
                }
            });
            channel.pipeline().remove(this);
            Tls current = tls;
            if (current != null) channel.pipeline().addLast(current.accepting().newHandler(channel.alloc()));
            channel.pipeline().addLast(new Handshake(self, false, provenance, greeted)).fireChannelRead(rest)
                    .fireChannelReadComplete();
            channel.config().setAutoRead(true);
        }
    }
}
