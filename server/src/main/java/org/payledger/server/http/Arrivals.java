package org.payledger.server.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.payledger.server.http.bytes.Unparsed;

/**
 * What a connection has received behind a request that waits, and since when. A request's wait counts from its arrival, or
 * each of a long queue would begin its own only when it had come to the front.
 */
final class Arrivals {
    /** How far a stream is read ahead, and how much of a pipeline is taken to lie in the sockets. */
    static final int AHEAD_BYTES = 4 << 20;
    private static final int PIECE_OVERHEAD_BYTES = 64;
    /** A socket that gives nothing for so long after a pause had nothing. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    @SuppressWarnings("ArrayRecordComponent") // It is never written to.
    private record Piece(byte[] bytes, long nanos) {}

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);
    private int heldBytes;
    private long fedNanos;
    /** Since when the socket has not been read to its end, and how much more is dated by that. */
    private long pausedNanos;
    private int pausedBytes;
    private boolean isPaused;
    private long resumedNanos;

    /** Notes that the socket is being read. */
    void resumed(long nowNanos) {
        if (isPaused) resumedNanos = nowNanos;
        isPaused = false;
    }

    /** Notes that what comes next will have gathered in the kernel. */
    void paused(long nowNanos) {
        if (!isPaused && nowNanos - resumedNanos > POLL_NANOS) pausedBytes = 0;
        isPaused = true;
        if (pausedBytes > 0) return;
        pausedNanos = nowNanos;
        pausedBytes = AHEAD_BYTES;
    }

    /** @param parser takes the bytes at once if it is {@code starved} */
    void add(ByteBuffer bytes, long nowNanos, Unparsed parser, boolean starved) {
        int size = bytes.remaining();
        if (!isPaused && nowNanos - resumedNanos > POLL_NANOS) pausedBytes = 0;
        resumedNanos = nowNanos;
        long nanos = pausedBytes > 0 ? pausedNanos : nowNanos;
        pausedBytes = size < Socket.READ_BYTES ? 0 : Math.max(0, pausedBytes - size);
        if (starved && heldBytes == 0) {
            parser.add(bytes);
            fedNanos = nanos;
            return;
        }
        byte[] copy = new byte[size];
        bytes.get(copy);
        pieces.add(new Piece(copy, nanos));
        heldBytes += PIECE_OVERHEAD_BYTES + size;
    }

    /** Gives the parser the next piece, if there is one. */
    boolean feed(Unparsed parser) {
        if (heldBytes == 0) return false;
        Piece next = pieces.remove();
        heldBytes -= PIECE_OVERHEAD_BYTES + next.bytes.length;
        parser.add(next.bytes, 0, next.bytes.length);
        fedNanos = next.nanos;
        return true;
    }

    /** When the bytes that the parser was last given had arrived. */
    long fedNanos() {
        return fedNanos;
    }

    void appendTo(StringBuilder text) {
        pieces.forEach(piece -> text.append(new String(piece.bytes, StandardCharsets.ISO_8859_1)));
    }

    int heldBytes() {
        return heldBytes;
    }

    void discard() {
        pieces.clear();
        heldBytes = 0;
    }
}
