package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A connection's requests in the order in which their answers must leave. The calls of a stream join it only once they
 * are answered, so none waits for another. At most one write is under way.
 */
final class Outbox {
    private static final int WRITE_BYTES = 128 << 10;
    /** A chunk's size is written last, so it always takes eight hex digits. */
    private static final int CHUNK_HEAD_BYTES = 10;

    private final Channel channel;
    private final Runnable written;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(2);
    private long answeredBytes;
    private int writingBytes;
    private long wroteNanos = System.nanoTime();
    private int unansweredCalls;
    /** Whether the head of a stream's response has been written. */
    private boolean streaming;
    private boolean ended;

    /** @param written called when a write that had to wait for the caller is over */
    Outbox(Channel channel, Runnable written) {
        this.channel = channel;
        this.written = written;
    }

    void add(Exchange exchange) {
        if (exchange.head instanceof Call) {
            unansweredCalls++;
        } else {
            exchanges.add(exchange);
        }
    }

    /** Notes that one of the requests now has its answer. */
    void answered(Exchange exchange) {
        answeredBytes += exchange.answeredBytes();
        if (!(exchange.head instanceof Call)) return;
        unansweredCalls--;
        exchanges.add(exchange);
    }

    /** Writes the answers at the front of the queue in one buffer, and returns whether more are ready. */
    boolean send(byte[] dateLine) {
        if (isBlocked() || ended) return false;
        int bytes = readyBytes();
        if (bytes > 0) {
            ByteBuf out = channel.alloc().ioBuffer(bytes);
            boolean chunk = streaming;
            if (chunk) out.writeZero(CHUNK_HEAD_BYTES);
            for (int left = bytes; left > 0 && !ended && streaming == chunk;) {
                Exchange exchange = exchanges.remove();
                left -= exchange.responseBytes();
                answeredBytes -= exchange.answeredBytes();
                exchange.writeResponse(out, dateLine);
                streaming |= exchange.isOpenStream();
                ended = !streaming && !exchange.keepAlive;
            }
            if (chunk) {
                out.setCharSequence(0, HexFormat.of().toHexDigits(out.readableBytes() - CHUNK_HEAD_BYTES) + "\r\n",
                        StandardCharsets.US_ASCII);
                ByteBufUtil.writeAscii(out, "\r\n");
            }
            write(out);
        }
        Exchange next = exchanges.peek();
        if (next == null || isBlocked() || ended) return false;
        if (next.awaitsContinue && next.response == null) {
            next.awaitsContinue = false;
            write(Unpooled.wrappedBuffer(Exchange.CONTINUE));
        }
        return next.response != null;
    }

    /** Ends the response of a stream, if there is one. The outbox must be empty. */
    void endStream() {
        if (!streaming || ended) return;
        ended = true;
        write(ByteBufUtil.writeAscii(channel.alloc(), "0\r\n\r\n"));
    }

    /** Whether the caller has yet to take the last write. */
    boolean isBlocked() {
        return writingBytes > 0;
    }

    /** Whether an answer that closes the connection has been written. */
    boolean hasEnded() {
        return ended;
    }

    boolean isEmpty() {
        return exchanges.isEmpty() && unansweredCalls == 0 && !isBlocked();
    }

    @Nullable
    Exchange last() {
        return exchanges.peekLast();
    }

    long heldBytes() {
        return answeredBytes + writingBytes;
    }

    /** When the last write began, or else when the connection opened. */
    long wroteNanos() {
        return wroteNanos;
    }

    void discard() {
        exchanges.clear();
        unansweredCalls = 0;
        answeredBytes = 0;
        writingBytes = 0;
        ended = true;
    }

    private int readyBytes() {
        int bytes = 0;
        for (Exchange exchange : exchanges) {
            if (exchange.response == null || bytes >= WRITE_BYTES) break;
            bytes += exchange.responseBytes();
        }
        return bytes;
    }

    private void write(ByteBuf out) {
        int bytes = out.readableBytes();
        wroteNanos = System.nanoTime();
        ChannelFuture write = channel.writeAndFlush(out);
        if (write.isSuccess()) return;
        writingBytes = bytes;
        write.addListener(_ -> {
            writingBytes = 0;
            if (!write.isSuccess()) channel.close();
            written.run();
        });
    }
}
