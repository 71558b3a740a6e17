package org.payledger.server.http;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Output;
import org.payledger.server.http.bytes.Words;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Writes the API's documents, with no white space. It adds the commas, and trusts its caller for the structure. Jackson
 * escapes the strings that need it, as it has in every release, since a replay must have the bytes of its first answer.
 */
public final class JsonWriter {
    /** A name that is encoded in advance, for the documents that are written most. It must need no escapes. */
    public static final class Name {
        private final long[] words;
        private final int length;

        public Name(String name) {
            String text = '"' + name + "\":";
            words = Arrays.copyOf(Words.of(text), 2 + text.length() / Long.BYTES);
            length = text.length();
        }
    }

    /** Loaded on first use. */
    private static final class Escapes {
        static final JsonFactory FACTORY = new JsonFactory();
    }

    private final Output out = new Output();
    private boolean afterValue;

    /** Writes a document in place of the last one. */
    Output render(Json.Body body) {
        out.clear();
        afterValue = false;
        body.write(this);
        return out;
    }

    /** Goes on with an array that an earlier text left open, after at least one value. */
    JsonWriter afterEarlierValues() {
        afterValue = true;
        return this;
    }

    /** A value that {@link Json#bytes} has written. */
    public JsonWriter written(byte[] value) {
        next().put(value);
        return this;
    }

    public JsonWriter startObject() {
        return start('{');
    }

    public JsonWriter endObject() {
        return end('}');
    }

    public JsonWriter startArray() {
        return start('[');
    }

    public JsonWriter endArray() {
        return end(']');
    }

    public JsonWriter name(Name name) {
        next().put(name.words, name.length);
        afterValue = false;
        return this;
    }

    public JsonWriter name(String name) {
        value(name).out.put(':');
        afterValue = false;
        return this;
    }

    public JsonWriter value(@Nullable String text) {
        if (text == null) {
            next().putLatin1("null");
        } else if (!next().putIfPlain(text)) {
            out.put(escape(text));
        }
        return this;
    }

    /** A string that is known to be ASCII and to need no escapes, such as an account's id. */
    public JsonWriter ascii(String text) {
        next().put('"').putLatin1(text).put('"');
        return this;
    }

    /** A string whose bytes need no escapes. */
    public JsonWriter ascii(byte[] text) {
        next().put('"').put(text).put('"');
        return this;
    }

    public JsonWriter value(long number) {
        next().putDecimal(number);
        return this;
    }

    public JsonWriter value(BigInteger number) {
        putExact(next(), number);
        return this;
    }

    /** A number's digits as a string. */
    public JsonWriter digits(BigInteger number) {
        putExact(next().put('"'), number).put('"');
        return this;
    }

    public JsonWriter value(boolean flag) {
        next().putLatin1(flag ? "true" : "false");
        return this;
    }

    public JsonWriter field(String name, @Nullable String text) {
        return name(name).value(text);
    }

    public JsonWriter field(String name, long number) {
        return name(name).value(number);
    }

    public JsonWriter field(String name, BigInteger number) {
        return name(name).value(number);
    }

    public JsonWriter field(String name, boolean flag) {
        return name(name).value(flag);
    }

    private JsonWriter start(char bracket) {
        next().put(bracket);
        afterValue = false;
        return this;
    }

    private JsonWriter end(char bracket) {
        out.put(bracket);
        afterValue = true;
        return this;
    }

    private Output next() {
        if (afterValue) out.put(',');
        afterValue = true;
        return out;
    }

    private static Output putExact(Output out, BigInteger number) {
        return number.bitLength() < Long.SIZE ? out.putDecimal(number.longValue()) : out.putLatin1(number.toString());
    }

    private static byte[] escape(String text) {
        var escaped = new ByteArrayOutputStream();
        try (JsonGenerator json = Escapes.FACTORY.createGenerator(ObjectWriteContext.empty(), escaped)) {
            json.writeString(text);
        }
        return escaped.toByteArray();
    }
}
