package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection's requests in the order in which their answers must leave. The calls of a stream join it only once they
 * are answered, so none waits for another. An answer whose turn has come goes straight into the buffer of the next
 * write. At most one write is under way. A request with an answer in parts stays first until the last has been written.
 *
 * <p>
 * A busy stream's answers take turns with its calls. So they make no more packets than the caller chooses to, and each
 * carries TCP's acknowledgement.
 */
final class Outbox {
    private static final int WRITE_BYTES = 128 << 10;
    /** A chunk's size is written last, so it always takes eight hex digits. */
    private static final int CHUNK_HEAD_BYTES = 10;
    /** How long after a write a stream's answers wait at most for the caller. More cores afford more packets. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(8)
            / Runtime.getRuntime().availableProcessors();
    private static final int FULL_PACKET_BYTES = 60_000;
    private static final int NO_CHUNK = -1;

    private final Transport transport;
    private final Connection connection;
    private @Nullable Exchange first;
    private @Nullable Exchange last;
    private @Nullable ByteBuf next;
    private int nextBytes;
    private int chunkStart = NO_CHUNK;
    private int lastWriteBytes;
    private long answeredBytes;
    private int writingBytes;
    private long wroteNanos;
    private int unansweredCalls;
    /** What is left of the first request's answer, until its next part is asked for. */
    private Response.@Nullable Rest rest;
    private long restBytes;
    /** Whether the head of a stream's response has been written. */
    private boolean streaming;
    /** Whether that response is in chunks. */
    private boolean chunked;
    private boolean ended;
    private boolean heardSinceWrite;
    private boolean turnTimed;

    Outbox(Transport transport, Connection connection) {
        this.transport = transport;
        this.connection = connection;
        wroteNanos = connection.loop.nanoTime();
    }

    void add(Exchange exchange) {
        if (exchange.isCall) {
            unansweredCalls++;
        } else {
            append(exchange);
        }
    }

    /** Takes the answer to one of the requests, or its next part, which the writer has loaded. */
    void answer(Exchange exchange, AnswerWriter writer) {
        if (exchange.isCall && !exchange.isBegun) {
            unansweredCalls--;
            append(exchange);
        }
        if (exchange.equals(first) && hasRoom()) {
            writeFirst(exchange, writer);
        } else {
            exchange.response = writer.keep();
            answeredBytes += exchange.answeredBytes();
        }
    }

    /** Sends the answers whose turn has come in one write, and returns whether more are ready. */
    boolean send(AnswerWriter writer) {
        for (Exchange ready; (ready = first) != null && ready.response != null && hasRoom();) {
            writer.load(ready, ready.response);
            answeredBytes -= ready.answeredBytes();
            writeFirst(ready, writer);
        }
        if (first != null && first.awaitsContinue && !first.answered && !first.seeksKey() && hasRoom()) {
            first.awaitsContinue = false;
            reserve(AnswerWriter.CONTINUE.length).writeBytes(AnswerWriter.CONTINUE);
        }
        if (next != null && !awaitsTurn()) flush(next);
        if (first != null && rest != null && next == null && !isBlocked()) askForPart(first, rest);
        return first != null && first.response != null && hasRoom();
    }

    private void askForPart(Exchange exchange, Response.Rest left) {
        rest = null;
        new NextPart(exchange, left).lineUp();
    }

    /** Notes that the caller has sent something, and returns whether answers have been waiting for that. */
    boolean heard() {
        heardSinceWrite = true;
        return next != null;
    }

    /** Ends the response of a stream, if there is one. The outbox must be empty. */
    void endStream() {
        if (!streaming || ended) return;
        ended = true;
        if (chunked) flush(reserve(AnswerWriter.LAST_CHUNK.length).writeBytes(AnswerWriter.LAST_CHUNK));
        else if (connection.isHttp2()) flush(reserve(0));
    }

    void drained() {
        writingBytes = 0;
    }

    /** Whether the caller has yet to take the last write. */
    boolean isBlocked() {
        return writingBytes > 0;
    }

    /** Whether an answer that closes the connection has been sent. */
    boolean hasEnded() {
        return ended && next == null;
    }

    boolean isEmpty() {
        return first == null && unansweredCalls == 0 && next == null && !isBlocked();
    }

    @Nullable
    Exchange last() {
        return last;
    }

    long heldBytes() {
        return answeredBytes + nextBytes + writingBytes + restBytes;
    }

    /** When the last write began, or else when the connection opened. */
    long wroteNanos() {
        return wroteNanos;
    }

    void discard() {
        if (next != null) next.release();
        next = null;
        first = last = null;
        rest = null;
        restBytes = answeredBytes = unansweredCalls = nextBytes = writingBytes = 0;
        ended = true;
    }

    /** Answers wait only while more are to come, and the head of a stream never does. */
    private boolean awaitsTurn() {
        if (heardSinceWrite || unansweredCalls == 0 || chunkStart != 0 || nextBytes >= FULL_PACKET_BYTES) return false;
        long leftNanos = wroteNanos + TURN_NANOS - connection.loop.nowNanos();
        if (leftNanos > 0 && !turnTimed) {
            turnTimed = true;
            connection.loop.eventLoop().schedule(() -> {
                turnTimed = false;
                connection.proceedSoon();
            }, leftNanos, TimeUnit.NANOSECONDS);
        }
        return leftNanos > 0;
    }

    private boolean hasRoom() {
        return nextBytes < WRITE_BYTES && !isBlocked() && !ended;
    }

    private void append(Exchange exchange) {
        if (last == null) {
            first = exchange;
        } else {
            last.later = exchange;
        }
        last = exchange;
    }

    private void writeFirst(Exchange exchange, AnswerWriter writer) {
        rest = exchange.wantsNoBody ? null : writer.rest();
        restBytes = rest == null ? 0 : rest.heldBytes();
        exchange.response = null;
        if (rest == null) {
            first = exchange.later;
            // A dead request that has been promoted would keep all later ones from the young collector.
            exchange.later = null;
            if (first == null) last = null;
        }
        if (!exchange.isBegun && !exchange.isCall && transport instanceof Http2Request request)
            request.beginAnswer(writer.http2Head(connection.loop.nowNanos()));
        int bytes = writer.prepare(exchange, connection.loop.nowNanos());
        if (chunked && chunkStart == NO_CHUNK) {
            ByteBuf out = reserve(CHUNK_HEAD_BYTES + bytes + 2);
            chunkStart = out.writerIndex();
            out.writeZero(CHUNK_HEAD_BYTES);
        }
        ByteBuf out = reserve(bytes);
        writer.write(exchange, out);
        nextBytes = out.writerIndex();
        streaming |= writer.opensStream();
        chunked |= writer.opensStream() && exchange.takesChunks();
        exchange.isBegun = true;
        ended = !streaming && !exchange.keepAlive && rest == null;
    }

    private ByteBuf reserve(int bytes) {
        if (next == null) next = ByteBufAllocator.DEFAULT.directBuffer(Math.max(bytes, lastWriteBytes));
        return next;
    }

    private void flush(ByteBuf out) {
        if (chunkStart != NO_CHUNK) {
            int size = out.writerIndex() - chunkStart - CHUNK_HEAD_BYTES;
            out.setCharSequence(chunkStart, HexFormat.of().toHexDigits(size) + "\r\n", StandardCharsets.US_ASCII);
            ByteBufUtil.writeAscii(out, "\r\n");
            chunkStart = NO_CHUNK;
        }
        int bytes = out.readableBytes();
        lastWriteBytes = Math.min(bytes, WRITE_BYTES);
        next = null;
        nextBytes = 0;
        heardSinceWrite = false;
        wroteNanos = connection.loop.nowNanos();
        writingBytes = bytes;
        if (ended ? transport.writeLast(out) : transport.write(out)) writingBytes = 0;
    }
}
