package org.payledger.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * JSON that is written by hand, as UTF-8. The commonest requests have a fixed form, and making a generator for one
 * costs more than writing it. One thread at a time may use it.
 */
public final class JsonText {
    private static final int MOST_DIGITS = 20;

    private byte[] bytes;
    private int length;

    public JsonText(int capacity) {
        bytes = new byte[capacity];
    }

    /** Adds ASCII as it is. */
    @SuppressWarnings("deprecation") // This form of getBytes is wrong only for other text, and makes no copy.
    public JsonText ascii(String text) {
        reserve(text.length());
        text.getBytes(0, text.length(), bytes, length);
        length += text.length();
        return this;
    }

    public JsonText add(byte[] more) {
        return add(more, 0, more.length);
    }

    public JsonText add(byte[] more, int from, int to) {
        reserve(to - from);
        System.arraycopy(more, from, bytes, length, to - from);
        length += to - from;
        return this;
    }

    public JsonText number(long value) {
        if (value < 0) return ascii(Long.toString(value));
        reserve(MOST_DIGITS);
        int at = length + 1;
        for (long rest = value; rest >= 10; rest /= 10)
            at++;
        int first = length;
        length = at;
        for (long rest = value; at > first; rest /= 10)
            bytes[--at] = (byte) ('0' + rest % 10);
        return this;
    }

    /** Adds a string in quotes, or {@code null}. Jackson writes any that has more than plain ASCII. */
    public JsonText string(@Nullable String text) {
        if (text == null) return ascii("null");
        reserve(text.length() + 2);
        int at = length;
        bytes[at++] = '"';
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') return value(text);
            bytes[at++] = (byte) next;
        }
        bytes[at] = '"';
        length = at + 1;
        return this;
    }

    /** Adds anything that {@link Json#MAPPER} can write. */
    JsonText value(Object value) {
        return add(Json.MAPPER.writeValueAsBytes(value));
    }

    /** Adds other JSON as a string. That has no control characters, so only two others need escaping. */
    JsonText quoted(JsonText json) {
        reserve(2 * json.length + 2);
        int at = length;
        bytes[at++] = '"';
        for (int i = 0; i < json.length; i++) {
            byte next = json.bytes[i];
            if (next == '"' || next == '\\') bytes[at++] = '\\';
            bytes[at++] = next;
        }
        bytes[at] = '"';
        length = at + 1;
        return this;
    }

    public int length() {
        return length;
    }

    public JsonText clear() {
        length = 0;
        return this;
    }

    /** Its own array, of which the first {@link #length} bytes count. */
    public byte[] bytes() {
        return bytes;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, length);
    }

    private void reserve(int more) {
        if (length + more > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(length + more, 2 * bytes.length));
    }
}
