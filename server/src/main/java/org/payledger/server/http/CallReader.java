package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Objects;
import org.payledger.server.http.bytes.Unparsed;

/** Cuts the body of a stream into lines, each of which is a {@link Call}. It holds one piece of the body at a time. */
final class CallReader extends Unparsed implements RequestReader.Sink {
    /** The headers of the stream, which its calls share. */
    final byte[] authorization;
    final String preferences;

    /** Whether the line has outgrown the limit, so that its bytes are dropped as they come. */
    private boolean overlong;
    private boolean complete;

    CallReader(Head opening) {
        authorization = Objects.requireNonNullElse(opening.header(Header.AUTHORIZATION), "").getBytes(ISO_8859_1);
        preferences = opening.listHeader(Header.PREFER);
    }

    /** Call it only when {@link #hasCall} is false. */
    @Override
    public void take(byte[] piece, int from, int length) {
        add(piece, from, length);
    }

    void endBody() {
        complete = true;
    }

    /** Whether a whole line has arrived. The body's last needs no line break, and empty ones are skipped. */
    boolean hasCall() {
        while (true) {
            boolean whole = findLineFeed();
            if (searched - start > Limits.CALL_BYTES) overlong = true;
            if (overlong) skipTo(searched);
            boolean empty = !overlong && (searched == start || (searched == start + 1 && bytes[start] == '\r'));
            if (!whole || !empty) return !empty && (whole || complete);
            skipTo(searched + 1);
        }
    }

    /** Moves past the line that {@link #hasCall} found, and reads it into a call, or throws what is wrong with it. */
    void read(Call call, Exchange exchange) {
        byte[] line = bytes;
        int from = start;
        int length = searched - start;
        skipTo(Math.min(end, searched + 1));
        if (overlong) {
            overlong = false;
            throw Problem.tooLarge("a line may have at most " + Limits.CALL_BYTES + " bytes");
        }
        call.read(line, from, length, exchange);
    }

    /** Whether the body has ended, though calls may be left. */
    boolean isComplete() {
        return complete;
    }
}
