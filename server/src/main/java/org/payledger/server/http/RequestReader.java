package org.payledger.server.http;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Unparsed;
import org.payledger.server.http.bytes.Words;

/**
 * Cuts a connection's bytes into heads and the pieces of their bodies, one at a time and only when asked, so the rest
 * waits as bytes. Once it has thrown a {@link Problem}, nothing more can be read.
 */
final class RequestReader extends Unparsed {
    /** Takes a piece of a body, whose bytes will not change. */
    interface Sink {
        void take(byte[] bytes, int from, int length);
    }

    private enum Next {
        HEAD, BODY, CHUNK_SIZE, CHUNK, CHUNK_END, TRAILER
    }

    /** One more digit would overflow a size that is this large. */
    private static final long FULL_SIZE = 1L << 59;

    private Next next = Next.HEAD;
    /** What is left of the body or the chunk, or how much of the trailers has been skipped. */
    private long count;
    /** How many whole lines of a head have arrived, how long they are, and how long the first is. */
    private int lines;
    private int linesBytes;
    private int firstLineBytes;

    /** The next head, or null if it is not whole. */
    @Nullable
    MessageHead nextHead() {
        while (findLineFeed()) {
            int length = lineLength(start + linesBytes);
            searched++;
            if (length == 0 && lines > 0) return takeHead();
            if (length == 0) {
                // Some clients send an empty line after a body.
                skipTo(searched);
            } else {
                linesBytes = searched - start;
                if (lines++ == 0) firstLineBytes = linesBytes;
                checkHeadSize(linesBytes);
            }
        }
        checkHeadSize(unparsedBytes());
        return null;
    }

    /** Takes one step through a body, which may yield a piece. False if it needs more bytes first. */
    boolean nextPiece(Sink sink) {
        if (next == Next.BODY || next == Next.CHUNK) {
            int length = (int) Math.min(count, unparsedBytes());
            if (length == 0) return false;
            byte[] piece = bytes;
            int from = start;
            skipTo(from + length);
            count -= length;
            if (count == 0) next = next == Next.BODY ? Next.HEAD : Next.CHUNK_END;
            sink.take(piece, from, length);
            return true;
        }
        boolean whole = findLineFeed();
        if (count + (searched - start) > Limits.HEADER_BYTES) throw tooLarge();
        if (whole) takeFramingLine();
        return whole;
    }

    /** Whether a head has been given, and its body has not ended. */
    boolean isInBody() {
        return next != Next.HEAD;
    }

    /** Whether some of a request has arrived, and not all of it has been given. */
    boolean isMidRequest() {
        return isInBody() || unparsedBytes() > 0;
    }

    private MessageHead takeHead() {
        MessageHead head = new MessageHead(bytes, start, searched);
        long length = head.bodyLength();
        skipTo(searched);
        lines = linesBytes = firstLineBytes = 0;
        count = Math.max(0, length);
        next = length == MessageHead.CHUNKED ? Next.CHUNK_SIZE : length > 0 ? Next.BODY : Next.HEAD;
        return head;
    }

    private void takeFramingLine() {
        int length = lineLength(start);
        if (Words.control(bytes, start) != start + length) throw MessageHead.malformed();
        if (next == Next.CHUNK_SIZE) {
            count = chunkSize();
            next = count > 0 ? Next.CHUNK : Next.TRAILER;
        } else if (next == Next.CHUNK_END) {
            if (length > 0) throw MessageHead.malformed();
            next = Next.CHUNK_SIZE;
        } else {
            count += length + 2;
            if (length == 0) next = Next.HEAD;
        }
        skipTo(searched + 1);
    }

    /** A chunk's extensions mean nothing here. */
    private long chunkSize() {
        long size = 0;
        int at = start;
        for (; HexFormat.isHexDigit(bytes[at]) && size < FULL_SIZE; at++) {
            size = size << 4 | HexFormat.fromHexDigit(bytes[at]);
        }
        if (at == start) throw MessageHead.malformed();
        while (bytes[at] == ' ' || bytes[at] == '\t') {
            at++;
        }
        if (bytes[at] != '\r' && bytes[at] != ';') throw MessageHead.malformed();
        return size;
    }

    /** The length of the line whose line feed has been found, without its CRLF. */
    private int lineLength(int from) {
        if (searched == from || bytes[searched - 1] != '\r') throw MessageHead.malformed();
        return searched - 1 - from;
    }

    private void checkHeadSize(int size) {
        int first = lines == 0 ? size : firstLineBytes;
        if (first > Limits.REQUEST_LINE_BYTES + 2 || size - first > Limits.HEADER_BYTES + 2 * lines
                || lines > Limits.HEADER_FIELDS + 1) {
            throw tooLarge();
        }
    }

    static Problem tooLarge() {
        return Problem.tooLarge("the request line may have " + Limits.REQUEST_LINE_BYTES + " bytes, and the headers "
                + Limits.HEADER_BYTES + " bytes in " + Limits.HEADER_FIELDS + " fields");
    }
}
