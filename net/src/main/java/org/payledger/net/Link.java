package org.payledger.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a connection share: reading messages, and gathering the messages that many threads send into one
 * write. Only {@link #send} may be called from outside the link's event loop.
 */
abstract class Link extends ByteToMessageDecoder {
    private static final int WRITE_BYTES = 256 << 10;
    /** So much is worth a write of its own. */
    private static final int PACKET_BYTES = 32 << 10;

    final EventLoop loop;
    final Pace pace = new Pace();
    /** Null until the handshake is done. */
    @Nullable
    Channel channel;
    long lastReadNanos = System.nanoTime();
    long lastWriteNanos = lastReadNanos;
    private final Queue<Message> outbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final Runnable flush = this::offer;
    private final List<Message> batch = new ArrayList<>();
    private final AtomicInteger queuedBytes = new AtomicInteger();
    private @Nullable Future<?> holdEnd;
    private boolean closed;

    Link(EventLoop loop) {
        this.loop = loop;
    }

    abstract void opened(int node);

    abstract void received(Message message);

    /** Called once for each run of sent bytes that has left this process, or never will. */
    abstract void released(int bytes);

    /** Called once, when the link is no longer of use. */
    abstract void closed(@Nullable Throwable cause);

    /** How long the queued messages may wait for others to share their packet; 0 to write them now. */
    abstract long holdNanos();

    /** Called after each write. */
    abstract void written();

    final void send(Message message) {
        outbox.add(message);
        queuedBytes.addAndGet(message.size());
        if (flushDue.compareAndSet(false, true)) execute(flush);
    }

    /** Writes the queued messages, unless they are to be held. */
    private void offer() {
        flushDue.set(false);
        if (outbox.isEmpty()) return;
        long holdNanos = closed || queuedBytes.get() >= PACKET_BYTES ? 0 : holdNanos();
        if (holdNanos <= 0) flush();
        else if (holdEnd == null) holdEnd = loop.schedule(this::flush, holdNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns false if the network has been closed. */
    final boolean execute(Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    final boolean isClosed() {
        return closed;
    }

    final void close(@Nullable Throwable cause) {
        if (closed) return;
        closed = true;
        if (channel != null) channel.close();
        flush();
        closed(cause);
    }

    private void flush() {
        if (holdEnd != null) holdEnd.cancel(false);
        holdEnd = null;
        if (closed) {
            for (Message message; (message = outbox.poll()) != null;)
                released(message.size());
        } else if (channel != null) {
            while (!outbox.isEmpty())
                writeBatch(channel);
            lastWriteNanos = System.nanoTime();
            channel.flush();
            written();
        }
    }

    private void writeBatch(Channel to) {
        int size = 0;
        for (Message message; size < WRITE_BYTES && (message = outbox.poll()) != null; size += message.size()) {
            batch.add(message);
        }
        ByteBuf out = to.alloc().ioBuffer(size);
        for (Message message : batch)
            message.writeTo(out);
        batch.clear();
        queuedBytes.addAndGet(-size);
        int written = size;
        to.write(out).addListener(_ -> released(written));
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof Handshake.Done(int node))) return;
        channel = context.channel();
        lastReadNanos = System.nanoTime();
        if (closed) {
            context.close();
        } else {
            opened(node);
            flush();
        }
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        lastReadNanos = System.nanoTime();
        for (Message message; !closed && (message = Message.readFrom(in)) != null;)
            received(message);
        if (closed) in.skipBytes(in.readableBytes());
        else if (holdEnd != null) offer();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        close(null);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause);
        context.close();
    }
}
