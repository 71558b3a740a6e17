package org.payledger.server.http;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts connections, and counts them from then on, since that is when they take a file descriptor. Over the limit, each
 * new one makes its loop close another. Until the loops have given those descriptors back, callers wait in the kernel's backlog.
 */
final class Acceptor extends NioSelectableChannelIoHandle<ServerSocketChannel> {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    private static final int BACKLOG = 4096;
    private static final int ACCEPTS_PER_POLL = 64;

    private final ServerSocketChannel socket;
    private final IoEventLoop eventLoop;
    private final IoRegistration registration;
    private final Consumer<SocketChannel> taker;
    private final int limit;
    private final int ceiling;
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger descriptors = new AtomicInteger();

    /**
     * It accepts nothing until {@link #listen} is called.
     *
     * @param taker must see that {@link #closed} is called for each connection
     */
    Acceptor(ServerSocketChannel socket, IoEventLoop eventLoop, int limit, Consumer<SocketChannel> taker) {
        super(socket);
        this.socket = socket;
        this.eventLoop = eventLoop;
        this.limit = limit;
        this.taker = taker;
        ceiling = limit + Math.ceilDiv(limit, 16);
        registration = eventLoop.register(this).syncUninterruptibly().getNow();
    }

    static ServerSocketChannel bind(InetSocketAddress address) throws IOException {
        ServerSocketChannel socket = ServerSocketChannel.open();
        try {
            socket.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG).configureBlocking(false);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    InetSocketAddress address() {
        return (InetSocketAddress) socket.socket().getLocalSocketAddress();
    }

    int open() {
        return open.get();
    }

    boolean isOverLimit() {
        return open.get() > limit;
    }

    /** Any thread may call this and {@link #stop}. */
    void listen() {
        eventLoop.execute(() -> registration.submit(NioIoOps.ACCEPT));
    }

    /** Called on the loop that polled the connection. */
    void closed(SocketChannel channel, EventLoop poller) {
        open.decrementAndGet();
        awaitDescriptor(channel, poller);
    }

    /** A closed channel keeps its descriptor until its selector next polls, which a busy loop can put off. */
    private void awaitDescriptor(SocketChannel channel, EventLoop poller) {
        if (channel.isRegistered()) {
            poller.schedule(() -> awaitDescriptor(channel, poller), 1, TimeUnit.MILLISECONDS);
        } else if (descriptors.decrementAndGet() == ceiling - 1 && socket.isOpen()) {
            listen();
        }
    }

    void stop() {
        eventLoop.submit(() -> {
            registration.cancel();
            socket.close();
            return true;
        }).awaitUninterruptibly();
    }

    private boolean hasRoom() {
        return descriptors.get() < ceiling;
    }

    @Override
    protected void handle(ServerSocketChannel server, SelectionKey key) {
        try {
            SocketChannel accepted;
            for (int i = 0; i < ACCEPTS_PER_POLL && hasRoom() && (accepted = server.accept()) != null; i++) {
                descriptors.incrementAndGet();
                open.incrementAndGet();
                taker.accept(accepted);
            }
            if (!hasRoom()) registration.submit(NioIoOps.NONE);
        } catch (IOException e) {
            LOG.warn("Accepting no connections for a second: {}", e.toString());
            registration.submit(NioIoOps.NONE);
            eventLoop.schedule(this::listen, 1, TimeUnit.SECONDS);
        }
    }
}
