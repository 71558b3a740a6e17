package org.payledger.client;

import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;

/**
 * Some whole lines of a stream's answer, read by one parser. The API fixes the order of a line's fields, so its call is
 * known before its body is reached, and the body is bound straight from the bytes.
 */
final class AnswerLines implements AutoCloseable {
    private static final SerializableString ID = new SerializedString("id");
    private static final SerializableString STATUS = new SerializedString("status");
    private static final SerializableString REPLAYED = new SerializedString("replayed");
    private static final SerializableString BODY = new SerializedString("body");

    private final JsonParser json;
    private long id;
    private int status;
    private boolean replayed;

    AnswerLines(byte[] bytes, int end) {
        json = Json.MAPPER.createParser(bytes, 0, end);
    }

    /** Goes to the next line's body, from anywhere in the line before. */
    boolean next() throws ProtocolException {
        while (!json.streamReadContext().inRoot())
            require(json.nextToken() != null);
        if (json.nextToken() == null) return false;
        require(json.nextName(ID) && json.nextToken() == JsonToken.VALUE_NUMBER_INT);
        id = json.getLongValue();
        require(json.nextName(STATUS) && json.nextToken() == JsonToken.VALUE_NUMBER_INT);
        status = json.getIntValue();
        require(json.nextName(REPLAYED) && json.nextToken().isBoolean());
        replayed = json.hasToken(JsonToken.VALUE_TRUE);
        require(json.nextName(BODY));
        json.nextToken();
        return true;
    }

    long id() {
        return id;
    }

    int status() {
        return status;
    }

    boolean replayed() {
        return replayed;
    }

    /** Reads the body, once. It is null if it does not have the shape. */
    <T> @Nullable T body(Shape<T> shape) {
        return shape.read(json);
    }

    /** Reads the rest of the line, after its body. */
    boolean markedRecorded() {
        boolean recorded = false;
        try {
            while (!json.streamReadContext().inRoot() && json.nextToken() != null)
                recorded |= json.hasToken(JsonToken.VALUE_TRUE) && "recorded".equals(json.currentName());
        } catch (JacksonException e) {
            // The next line cannot be found either, which ends the stream.
        }
        return recorded;
    }

    @Override
    public void close() {
        json.close();
    }

    private static void require(boolean holds) throws ProtocolException {
        if (!holds) throw new ProtocolException("a line is not an answer of the ledger's");
    }
}
