package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Netty's HTTP/2 for a socket that is no Netty channel: bytes go in, and the frames that are due come out in one buffer. Netty
 * checks the protocol, and keeps the streams' states, the windows and the tables of headers. Only one thread may use it.
 */
public final class Http2Codec {
    /** Bodies wait in their streams once this much is ready for the socket. */
    private static final int WRITE_BYTES = 128 << 10;
    /** Each stream has a window of its own. One that they shared would let a stalled stream stop the others. */
    private static final int SHARED_WINDOW_BYTES = 1 << 30;

    private final Http2ConnectionHandler handler;
    private final EmbeddedChannel channel;
    private final ChannelHandlerContext context;
    private @Nullable ByteBuf frames;
    private int lastBytes;

    /** A client's end. Its builder has the settings and the listener. */
    public Http2Codec(Http2ConnectionHandlerBuilder builder) {
        this(false, connection -> builder.connection(connection).decoupleCloseAndGoAway(true).build());
    }

    Http2Codec(Http2Rules server) {
        this(true, server::handlerOf);
    }

    private Http2Codec(boolean isServer, Function<Http2Connection, Http2ConnectionHandler> handlers) {
        var connection = new DefaultHttp2Connection(isServer);
        // Priorities mean nothing here, and their tree costs more than a small answer does.
        connection.remote().flowController(
                new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        handler = handlers.apply(connection);
        handler.gracefulShutdownTimeoutMillis(-1);
        channel = new EmbeddedChannel() {
            @Override
            public boolean isWritable() {
                return bytesBeforeUnwritable() > 0;
            }

            @Override
            public long bytesBeforeUnwritable() {
                return Math.max(0, WRITE_BYTES - heldBytes());
            }
        };
        channel.pipeline().addLast(new Gatherer(), handler);
        context = channel.pipeline().lastContext();
        try {
            connection.local().flowController().incrementWindowSize(connection.connectionStream(), SHARED_WINDOW_BYTES);
        } catch (Http2Exception e) {
            throw new IllegalStateException("a new connection's window cannot overflow", e);
        }
    }

    public Http2Connection connection() {
        return handler.connection();
    }

    public Http2ConnectionEncoder encoder() {
        return handler.encoder();
    }

    /** What the encoder's methods need. */
    public ChannelHandlerContext context() {
        return context;
    }

    /** Takes over the bytes, and tells the listener of each whole frame. */
    public void read(ByteBuf bytes) {
        channel.pipeline().fireChannelRead(bytes);
    }

    /** The frames that may be sent now, or null. Once they have gone, there may be more. */
    public @Nullable ByteBuf takeFrames() {
        if (isOpen()) handler.flush(context);
        channel.runPendingTasks();
        ByteBuf ready = frames;
        if (ready != null) lastBytes = Math.min(WRITE_BYTES, ready.readableBytes());
        frames = null;
        return ready;
    }

    public int heldBytes() {
        return frames == null ? 0 : frames.readableBytes();
    }

    /** False once the peer has broken the protocol. The last frames then say how. */
    public boolean isOpen() {
        return channel.isOpen();
    }

    /** Closes every stream. It may not be called from the listener. */
    public void close() {
        channel.close();
        ByteBuf unsent = takeFrames();
        if (unsent != null) unsent.release();
    }

    private final class Gatherer extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext ignored, Object message, ChannelPromise written) {
            ByteBuf part = (ByteBuf) message;
            if (frames == null) frames = ByteBufAllocator.DEFAULT.directBuffer(lastBytes + part.readableBytes());
            frames.writeBytes(part, part.readerIndex(), part.readableBytes());
            part.release();
            written.trySuccess();
        }

        @Override
        public void flush(ChannelHandlerContext ignored) {
            // The owner takes the frames when its socket has room.
        }
    }
}
