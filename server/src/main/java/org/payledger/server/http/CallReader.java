package org.payledger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts the body of a stream into lines, each of which is a {@link Call}. It holds one piece of the body at a time. */
final class CallReader {
    private static final byte[] EMPTY = {};

    /** The headers of the stream, which its calls share. */
    final @Nullable String authorization;
    final String preferences;

    private byte[] bytes = EMPTY;
    /** Where the next line starts, how far it is known to have no end, and where the bytes end. */
    private int start;
    private int searched;
    private int end;
    /** Whether the line has outgrown the limit, so that its bytes are dropped as they come. */
    private boolean overlong;
    private boolean complete;

    CallReader(Head opening) {
        authorization = opening.header(HttpHeaderNames.AUTHORIZATION);
        preferences = opening.listHeader(Request.PREFER);
    }

    /** Takes the next piece of the body. Call it only when {@link #hasCall} is false. */
    void add(ByteBuf piece, boolean last) {
        int kept = end - start;
        int length = piece.readableBytes();
        if (end + length > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, start, start + 2 * kept + length);
            searched -= start;
            start = 0;
            end = kept;
        }
        piece.getBytes(piece.readerIndex(), bytes, end, length);
        end += length;
        complete = last;
    }

    /** Whether a whole line has arrived. The body's last needs no line break, and empty ones are skipped. */
    boolean hasCall() {
        while (true) {
            while (searched < end && bytes[searched] != '\n') {
                searched++;
            }
            if (searched - start > Limits.CALL_BYTES) overlong = true;
            if (overlong) start = searched;
            boolean empty = !overlong && (searched == start || (searched == start + 1 && bytes[start] == '\r'));
            if (searched < end ? !empty : complete && !empty) return true;
            if (searched == end) break;
            start = ++searched;
        }
        if (start == end) {
            bytes = EMPTY;
            start = searched = end = 0;
        }
        return false;
    }

    /** Moves past the line that {@link #hasCall} found, and reads it into a call, or throws what is wrong with it. */
    void read(Call call, Exchange exchange) {
        int from = start;
        int length = searched - start;
        start = searched = Math.min(end, searched + 1);
        if (overlong) {
            overlong = false;
            throw Problem.tooLarge("a line may have at most " + Limits.CALL_BYTES + " bytes");
        }
        call.read(bytes, from, length, exchange);
    }

    /** Whether the body has ended, though calls may be left. */
    boolean isComplete() {
        return complete;
    }

    int heldBytes() {
        return bytes.length;
    }
}
