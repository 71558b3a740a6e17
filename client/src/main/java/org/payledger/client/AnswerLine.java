package org.payledger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.ProtocolException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.MissingNode;

/**
 * One answer of a stream. The API fixes the order of its fields, so the thread that reads the socket finds them without
 * a parser, and leaves the body to another.
 */
record AnswerLine(long id, int status, boolean replayed, byte[] body) {
    private static final byte[] ID = "{\"id\":".getBytes(US_ASCII);
    private static final byte[] STATUS = ",\"status\":".getBytes(US_ASCII);
    private static final byte[] NEW = ",\"replayed\":false,\"body\":".getBytes(US_ASCII);
    private static final byte[] REPLAYED = ",\"replayed\":true,\"body\":".getBytes(US_ASCII);

    /** Reads the lines before {@code end}, which follows a newline. */
    static List<AnswerLine> readAll(byte[] bytes, int end) throws ProtocolException {
        List<AnswerLine> lines = new ArrayList<>();
        for (int from = 0, at = 0; at < end; at++) {
            if (bytes[at] != '\n') continue;
            if (at > from) lines.add(read(bytes, from, at));
            from = at + 1;
        }
        return lines;
    }

    Reply reply(URI node) {
        if (status / 100 == 2) return new Reply(node, status, MissingNode.getInstance(), body, replayed, false);
        try {
            return Reply.of(node, status, Json.MAPPER.readTree(body), replayed, answer -> false);
        } catch (JacksonException e) {
            return Reply.foreign(node, status);
        }
    }

    private static AnswerLine read(byte[] bytes, int from, int end) throws ProtocolException {
        int at = skip(ID, bytes, from, end);
        long id = 0;
        for (; Character.isDigit(bytes[at]); at++)
            id = 10 * id + bytes[at] - '0';
        at = skip(STATUS, bytes, at, end);
        int status = 0;
        for (; Character.isDigit(bytes[at]); at++)
            status = 10 * status + bytes[at] - '0';
        boolean replayed = has(REPLAYED, bytes, at, end);
        at = skip(replayed ? REPLAYED : NEW, bytes, at, end);
        return new AnswerLine(id, status, replayed, Arrays.copyOfRange(bytes, at, end - 1));
    }

    private static int skip(byte[] text, byte[] bytes, int at, int end) throws ProtocolException {
        if (!has(text, bytes, at, end)) throw new ProtocolException("a line is not an answer of the ledger's");
        return at + text.length;
    }

    private static boolean has(byte[] text, byte[] bytes, int at, int end) {
        return at + text.length < end && Arrays.equals(text, 0, text.length, bytes, at, at + text.length);
    }
}
