package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.ProtocolException;
import java.util.Arrays;

/** Cuts what a socket gives into HTTP answers. It looks at four headers, and makes no object for any. */
final class ResponseReader {
    private static final byte[] NONE = {};
    private static final byte[] VERSION = ascii("http/1.1 ");
    private static final byte[] LENGTH = ascii("content-length:");
    private static final byte[] CHUNKED = ascii("transfer-encoding: chunked");
    private static final byte[] CLOSE = ascii("connection: close");
    private static final byte[] REPLAYED = ascii("idempotent-replayed:");
    private static final int MOST_LINE_BYTES = 64 << 10;
    private static final int MOST_BODY_BYTES = 256 << 20;

    /** Takes each whole answer. */
    interface Listener {
        void answered(int status, boolean replayed, boolean keepAlive, byte[] body) throws ProtocolException;
    }

    private enum Next {
        STATUS, HEADER, BODY, CHUNK_SIZE, CHUNK, CHUNK_END, TRAILER
    }

    private Next next = Next.STATUS;
    /** The beginning of a line that has not ended. */
    private byte[] unread = NONE;
    private int status;
    private boolean replayed;
    private boolean keepAlive;
    private boolean chunked;
    private byte[] body = NONE;
    private int length;
    /** Where the body, or its present chunk, will end. */
    private int expected;

    void read(byte[] received, int count, Listener listener) throws ProtocolException {
        byte[] bytes = received;
        int end = unread.length + count;
        if (unread.length > 0) {
            bytes = Arrays.copyOf(unread, end);
            System.arraycopy(received, 0, bytes, unread.length, count);
            unread = NONE;
        }
        for (int at = 0; at < end;) {
            boolean whole;
            if (next == Next.BODY || next == Next.CHUNK) {
                int taken = Math.min(end - at, expected - length);
                System.arraycopy(bytes, at, body, length, taken);
                at += taken;
                length += taken;
                whole = length == expected && next == Next.BODY;
                if (length == expected) next = Next.CHUNK_END;
            } else {
                int lineEnd = at;
                while (lineEnd < end && bytes[lineEnd] != '\n')
                    lineEnd++;
                if (lineEnd - at > MOST_LINE_BYTES) throw new ProtocolException("a line of the answer is too long");
                if (lineEnd == end) {
                    unread = Arrays.copyOfRange(bytes, at, end);
                    return;
                }
                whole = readLine(bytes, at, lineEnd > at && bytes[lineEnd - 1] == '\r' ? lineEnd - 1 : lineEnd);
                at = lineEnd + 1;
            }
            if (whole) end(listener);
        }
    }

    /** Returns whether the line ends an answer. */
    private boolean readLine(byte[] bytes, int from, int to) throws ProtocolException {
        switch (next) {
            case STATUS -> {
                if (!begins(VERSION, bytes, from, to)) throw new ProtocolException("not an HTTP/1.1 answer");
                status = number(bytes, from + VERSION.length, to, 10);
                replayed = chunked = false;
                keepAlive = true;
                length = expected = 0;
                next = Next.HEADER;
            }
            case HEADER -> {
                if (from == to) return beginBody();
                if (begins(LENGTH, bytes, from, to)) expected = number(bytes, from + LENGTH.length, to, 10);
                chunked |= begins(CHUNKED, bytes, from, to);
                keepAlive &= !begins(CLOSE, bytes, from, to);
                replayed |= begins(REPLAYED, bytes, from, to);
            }
            case CHUNK_SIZE -> {
                expected = length + number(bytes, from, to, 16);
                if (expected > MOST_BODY_BYTES) throw new ProtocolException("the answer is too long");
                if (expected > body.length) body = Arrays.copyOf(body, Math.max(expected, 2 * body.length));
                next = expected == length ? Next.TRAILER : Next.CHUNK;
            }
            case CHUNK_END -> next = Next.CHUNK_SIZE;
            default -> {
                return from == to;
            }
        }
        return false;
    }

    private boolean beginBody() {
        next = chunked ? Next.CHUNK_SIZE : Next.BODY;
        if (!chunked) body = new byte[expected];
        return !chunked && expected == 0;
    }

    private void end(Listener listener) throws ProtocolException {
        byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
        body = NONE;
        next = Next.STATUS;
        listener.answered(status, replayed, keepAlive, whole);
    }

    /** Ignores the case of the line's letters. */
    private static boolean begins(byte[] lowerCase, byte[] bytes, int from, int to) {
        if (to - from < lowerCase.length) return false;
        for (int i = 0; i < lowerCase.length; i++) {
            if ((bytes[from + i] | ' ') != lowerCase[i]) return false;
        }
        return true;
    }

    private static int number(byte[] bytes, int from, int to, int radix) throws ProtocolException {
        int at = from;
        while (at < to && bytes[at] == ' ')
            at++;
        long value = -1;
        for (; at < to && Character.digit(bytes[at], radix) >= 0 && value <= MOST_BODY_BYTES; at++)
            value = radix * Math.max(0, value) + Character.digit(bytes[at], radix);
        if (value < 0 || value > MOST_BODY_BYTES)
            throw new ProtocolException("the answer has no usable status or length");
        return (int) value;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
