package org.payledger.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} over a socket whose handshake is done. */
final class SocketConnection extends ByteToMessageDecoder implements Connection {
    private static final long PROGRESS_NANOS = MILLISECONDS.toNanos(100);

    private final Channel channel;
    private final NettyLoop loop;
    private final boolean loopback;
    private final int node;
    private final long process;
    private final int releasesBehind;
    private final List<Message> early = new ArrayList<>();
    private @Nullable Listener listener;
    private @Nullable Throwable failure;
    private boolean closed;
    private long wroteNanos;

    SocketConnection(Channel channel, int node, long process, int releasesBehind) {
        this.releasesBehind = releasesBehind;
        this.channel = channel;
        this.node = node;
        this.process = process;
        loop = NettyLoop.of(channel.eventLoop());
        loopback = channel.remoteAddress() instanceof InetSocketAddress remote
                && remote.getAddress().isLoopbackAddress();
        if (!loopback) loop.noteRemotePeer();
        wroteNanos = loop.nanoTime();
    }

    @Override
    public int node() {
        return node;
    }

    @Override
    public long process() {
        return process;
    }

    @Override
    public int releasesBehind() {
        return releasesBehind;
    }

    @Override
    public boolean isLoopback() {
        return loopback;
    }

    @Override
    public void start(Listener next) {
        listener = next;
        early.forEach(this::deliver);
        early.clear();
        channel.closeFuture().addListener(_ -> loop.execute(() -> {
            if (!closed) next.closed(failure);
        }));
    }

    @Override
    public void write(List<Message> messages, Runnable released) {
        int size = 0;
        for (Message message : messages)
            size += message.size();
        ByteBuf out = channel.alloc().ioBuffer(size);
        for (Message message : messages)
            message.writeTo(out);
        wroteNanos = loop.nanoTime();
        channel.writeAndFlush(out).addListener(_ -> released.run());
    }

    @Override
    public void close() {
        closed = true;
        channel.close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (listener != null && !closed) listener.heard();
        for (Message message; (message = Message.readFrom(in)) != null;)
            deliver(message);
    }

    /** The peer's pings wait behind a large message, so progress on that message is answered as a ping would be. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (actualReadableBytes() > 0 && loop.nanoTime() - wroteNanos > PROGRESS_NANOS) {
            write(List.of(Message.PONG), () -> {});
        }
        super.channelReadComplete(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (failure == null) failure = cause;
        context.close();
    }

    private void deliver(Message message) {
        Listener reader = listener;
        if (closed || failure != null) return;
        if (reader == null) {
            early.add(message);
        } else {
            NettyLoop.runLogged(() -> reader.received(message));
        }
    }
}
