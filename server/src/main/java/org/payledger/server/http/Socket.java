package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A caller's socket, which Netty's event loop polls. It is no Netty channel, since with thousands of connections each of
 * a channel's dozens of objects is a cache miss for every request.
 */
final class Socket implements Transport, NioIoHandle {
    static final int READ_BYTES = 64 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(Socket.class);
    private static final int READS_PER_POLL = 16;
    /** The kernel would take megabytes of answers from each caller that does not read, and all would have to be made. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;

    private final SocketChannel channel;
    private final IoEventLoop eventLoop;
    private final ByteBuffer input;
    private final Runnable onClose;
    private @Nullable Receiver receiver;
    private @Nullable IoRegistration registration;
    private @Nullable ByteBuf unsent;
    private boolean reading = true;
    private boolean inputEnded;
    private boolean closed;

    /** @param input a direct buffer of {@link #READ_BYTES}, which all the loop's sockets share */
    Socket(SocketChannel channel, IoEventLoop eventLoop, ByteBuffer input, Runnable onClose) {
        this.channel = channel;
        this.eventLoop = eventLoop;
        this.input = input;
        this.onClose = onClose;
    }

    @Override
    public void open(Receiver receiver) {
        this.receiver = receiver;
        try {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true)
                    .setOption(StandardSocketOptions.SO_SNDBUF, SEND_BUFFER_BYTES).configureBlocking(false);
        } catch (IOException e) {
            fail(e);
            return;
        }
        // On the loop's own thread, this is done at once.
        registration = eventLoop.register(this).getNow();
        if (registration == null) close();
        listen();
    }

    @Override
    public void passTo(Receiver other) {
        receiver = other;
    }

    @Override
    public boolean write(ByteBuf bytes) {
        if (closed || unsent != null) {
            if (unsent != null) unsent.writeBytes(bytes);
            bytes.release();
            return false;
        }
        unsent = bytes;
        if (send(bytes)) return true;
        listen();
        return false;
    }

    @Override
    public void setReading(boolean wanted) {
        if (reading == wanted) return;
        reading = wanted;
        listen();
    }

    @Override
    public InetAddress caller() {
        return channel.socket().getInetAddress();
    }

    @Override
    public void endOutput() {
        try {
            channel.shutdownOutput();
        } catch (IOException e) {
            fail(e);
        }
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        if (unsent != null) unsent.release();
        unsent = null;
        if (registration != null) registration.cancel();
        try {
            channel.close();
        } catch (IOException e) {
            LOG.debug("Could not close a connection", e);
        }
        onClose.run();
        if (receiver != null) receiver.closed();
    }

    @Override
    public int heldBytes() {
        return 0;
    }

    @Override
    public SelectableChannel selectableChannel() {
        return channel;
    }

    @Override
    public void handle(IoRegistration ignored, IoEvent event) {
        NioIoOps ready = ((NioIoEvent) event).ops();
        try {
            if (ready.contains(NioIoOps.WRITE) && unsent != null && send(unsent)) {
                listen();
                Objects.requireNonNull(receiver).drained();
            }
            if (ready.contains(NioIoOps.READ)) read();
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    void fail(Exception cause) {
        if (cause instanceof IOException) {
            LOG.debug("Closing {}", channel, cause);
        } else {
            LOG.warn("Closing {}", channel, cause);
        }
        close();
    }

    /** A read that does not fill the buffer has emptied the socket, so most requests take one system call. */
    private void read() throws IOException {
        for (int reads = 0, length = READ_BYTES; length == READ_BYTES && reads < READS_PER_POLL && reading
                && !closed; reads++) {
            Receiver to = Objects.requireNonNull(receiver);
            length = channel.read(input.clear());
            if (length > 0) to.received(input.flip());
            if (length < 0) {
                inputEnded = true;
                listen();
                to.inputEnded();
            }
        }
    }

    private boolean send(ByteBuf bytes) {
        try {
            bytes.readBytes(channel, bytes.readableBytes());
        } catch (IOException e) {
            fail(e);
            return false;
        }
        if (bytes.isReadable()) return false;
        bytes.release();
        unsent = null;
        return true;
    }

    private void listen() {
        if (closed || registration == null) return;
        NioIoOps wanted = reading && !inputEnded ? NioIoOps.READ : NioIoOps.NONE;
        registration.submit(unsent == null ? wanted : wanted.with(NioIoOps.WRITE));
    }
}
