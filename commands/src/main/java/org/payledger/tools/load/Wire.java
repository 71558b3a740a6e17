package org.payledger.tools.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import io.netty.handler.codec.CodecException;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnresolvedAddressException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A socket on an event loop, with TLS if asked for. It is not a Netty channel, because thousands take turns with one small
 * request each, and a channel's pipeline and buffers would be out of the processor's cache at every turn.
 */
abstract class Wire implements NioIoHandle {
    private static final NioIoOps READ_AND_WRITE = NioIoOps.READ.with(NioIoOps.WRITE);

    private final SocketChannel socket;
    /** Shared by the loop's sockets, so it holds nothing between reads. */
    private final ByteBuffer input;
    /** Only turns bytes into TLS records and back. */
    private final @Nullable EmbeddedChannel tls;
    private @Nullable IoRegistration registration;
    /** What the socket had no room for. */
    private @Nullable ArrayDeque<ByteBuffer> unwritten;

    Wire(SocketChannel socket, ByteBuffer input, @Nullable SslHandler tls) {
        this.socket = socket;
        this.input = input;
        this.tls = tls == null ? null : new EmbeddedChannel(tls);
    }

    abstract void connected();

    /** The bytes are not its to keep. */
    abstract void received(byte[] bytes, int length) throws IOException;

    /** Must call {@link #close}. */
    abstract void broken(String reason);

    final void connect(IoEventLoop loop, SocketAddress address) {
        try {
            socket.configureBlocking(false);
            socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
            // On the loop itself this is done at once.
            registration = loop.register(this).syncUninterruptibly().getNow();
            if (socket.connect(address)) begin();
            else
                await(NioIoOps.CONNECT);
        } catch (IOException | UnresolvedAddressException e) {
            broken(e.toString());
        }
    }

    /** The caller may reuse the bytes. */
    final void send(ByteBuffer bytes) throws IOException {
        if (tls == null) {
            write(bytes);
        } else {
            tls.writeAndFlush(Unpooled.copiedBuffer(bytes));
            writeRecords(tls);
        }
    }

    @Override
    public final void handle(IoRegistration registered, IoEvent event) {
        NioIoOps ready = ((NioIoEvent) event).ops();
        try {
            if (ready.contains(NioIoOps.CONNECT) && socket.finishConnect()) begin();
            if (ready.contains(NioIoOps.READ)) read();
            if (ready.contains(NioIoOps.WRITE) && socket.isOpen()) writeRest();
        } catch (IOException | CodecException e) {
            broken(e.toString());
        }
    }

    @Override
    public final SelectableChannel selectableChannel() {
        return socket;
    }

    @Override
    public final void close() {
        if (registration != null) registration.cancel();
        try {
            socket.close();
            if (tls != null) tls.finishAndReleaseAll();
        } catch (Exception _) {
            // Netty throws here, unchecked, if the handshake had not ended. The socket is of no further use either way.
        }
    }

    private void begin() throws IOException {
        await(NioIoOps.READ);
        if (tls != null) writeRecords(tls);
        connected();
    }

    private void await(NioIoOps ops) {
        if (registration != null) registration.submit(ops);
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated on the heap, and is no slice.
    private void read() throws IOException {
        int length = socket.read(input.clear());
        if (length < 0) throw new EOFException("the connection closed");
        if (tls == null) {
            received(input.array(), length);
            return;
        }
        tls.writeInbound(Unpooled.copiedBuffer(input.flip()));
        writeRecords(tls);
        for (ByteBuf plain = tls.readInbound(); plain != null; plain = tls.readInbound()) {
            byte[] bytes = new byte[plain.readableBytes()];
            plain.readBytes(bytes).release();
            received(bytes, bytes.length);
        }
    }

    private void writeRecords(EmbeddedChannel from) throws IOException {
        for (ByteBuf records = from.readOutbound(); records != null; records = from.readOutbound()) {
            try {
                if (records.isReadable()) write(records.nioBuffer());
            } finally {
                records.release();
            }
        }
    }

    private void write(ByteBuffer bytes) throws IOException {
        if (unwritten == null) {
            socket.write(bytes);
            if (!bytes.hasRemaining()) return;
            unwritten = new ArrayDeque<>();
            await(READ_AND_WRITE);
        }
        unwritten.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
    }

    private void writeRest() throws IOException {
        for (; unwritten != null && !unwritten.isEmpty(); unwritten.remove()) {
            socket.write(unwritten.element());
            if (unwritten.element().hasRemaining()) return;
        }
        unwritten = null;
        await(NioIoOps.READ);
    }
}
