package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Words;

/**
 * A JSON object whose syntax has been checked against RFC 8259, and where each of its names and values lies. Those are
 * its <b>tokens</b>, numbered in order from 0, the object itself. Nothing is decoded until it is asked for, so a payment
 * is read without a tree. The bytes must not change afterwards.
 */
final class JsonText {
    enum Kind {
        OBJECT, ARRAY,
        /** A string of ASCII with no escapes, whose bytes are its characters. */
        PLAIN,
        /** Any other string. */
        ENCODED, INTEGER,
        /** A number with a fraction, an exponent, or more digits than any field takes. */
        OTHER_NUMBER, TRUE, FALSE, NULL
    }

    private static final Kind[] KINDS = Kind.values();
    // An enum's ordinal is no constant to the compiler, and these are used for every name that is looked for.
    private static final int LAST_CONTAINER = Kind.ARRAY.ordinal();
    private static final int PLAIN = Kind.PLAIN.ordinal();
    private static final int ENCODED = Kind.ENCODED.ordinal();
    private static final int MOST_DIGITS = 18;
    private static final int USUAL_TOKEN_BYTES = 7;
    private static final int END = -1;
    private static final int UNICODE_ESCAPE_BYTES = 6;

    private final byte[] bytes;
    private final int start;
    private final int end;
    /** Each has its offset, then its length in bytes or a container's in tokens, and in the lowest four bits its kind. */
    private long[] tokens;
    private int count;

    /** @throws Problem if the bytes are not one JSON object */
    JsonText(byte[] bytes, int from, int length) {
        this.bytes = bytes;
        start = from;
        end = from + length;
        tokens = new long[2 + length / USUAL_TOKEN_BYTES];
        int at = skipSpace(from);
        if (peek(at) != '{') throw Problem.invalid("the body must be a JSON object");
        if (skipSpace(scanContainer(at, 1)) < end) throw Problem.invalid("the body has more after its JSON object");
    }

    Kind kind(int token) {
        return KINDS[(int) tokens[token] & 0xF];
    }

    boolean isString(int token) {
        return isOf(token, Kind.PLAIN) || isOf(token, Kind.ENCODED);
    }

    boolean isOf(int token, Kind kind) {
        return ((int) tokens[token] & 0xF) == kind.ordinal();
    }

    /** The token that follows a value and all that it contains. */
    int after(int token) {
        int shape = (int) tokens[token];
        return token + ((shape & 0xF) <= LAST_CONTAINER ? shape >>> 4 : 1);
    }

    /** How many bytes an object takes that is a field of the outermost one. */
    int bytesOfInner(int object) {
        int next = after(object);
        int bound = next < count ? offset(next) : lastBraceBefore(end);
        return lastBraceBefore(bound) + 1 - offset(object);
    }

    private int lastBraceBefore(int index) {
        int at = index - 1;
        while (bytes[at] != '}')
            at--;
        return at;
    }

    /** Whether a token is a string that equals a text. */
    boolean is(int token, String text) {
        int shape = (int) tokens[token];
        if (shape != (text.length() << 4 | PLAIN)) return (shape & 0xF) == ENCODED && text.equals(string(token));
        int from = offset(token);
        for (int i = 0; i < text.length(); i++) {
            if (bytes[from + i] != text.charAt(i)) return false;
        }
        return true;
    }

    /** The same for a text of ASCII that is not empty, and whose {@linkplain Words#of words} are at hand. */
    boolean is(int token, String text, long[] words) {
        if ((int) tokens[token] != (text.length() << 4 | PLAIN) || words.length > 2) return is(token, text);
        int from = offset(token);
        int last = words.length - 1;
        long lastBytes = -1L >>> (-Byte.SIZE * text.length());
        return (Words.at(bytes, from + last * Long.BYTES) & lastBytes) == words[last]
                && (last == 0 || Words.at(bytes, from) == words[0]);
    }

    long integer(int token) {
        int from = offset(token);
        boolean negative = bytes[from] == '-';
        long value = 0;
        for (int at = negative ? from + 1 : from, to = from + length(token); at < to; at++) {
            value = 10 * value + (bytes[at] - '0');
        }
        return negative ? -value : value;
    }

    /** Null if it has half of a surrogate pair, which UTF-8 cannot store: two different texts would become the same. */
    @Nullable
    String string(int token) {
        if (isOf(token, Kind.PLAIN)) return new String(bytes, offset(token), length(token), ISO_8859_1);
        byte[] text = utf8(token);
        return text == null ? null : new String(text, UTF_8);
    }

    /** The bytes of {@link #string}. */
    byte @Nullable [] utf8(int token) {
        byte[] text = new byte[length(token)];
        int size = 0;
        for (int at = offset(token), to = at + text.length; at < to;) {
            if (bytes[at] != '\\') {
                text[size++] = bytes[at++];
            } else if (bytes[at + 1] != 'u') {
                text[size++] = (byte) unescape(bytes[at + 1]);
                at += 2;
            } else {
                int point = escapedPoint(at);
                if (Character.getType(point) == Character.SURROGATE) return null;
                at += UNICODE_ESCAPE_BYTES * Character.charCount(point);
                for (byte each : Character.toString(point).getBytes(UTF_8)) {
                    text[size++] = each;
                }
            }
        }
        return size == text.length ? text : Arrays.copyOf(text, size);
    }

    /** What a backslash and this character stand for, or -1 if that is not one character. */
    private static int unescape(int escape) {
        return switch (escape) {
            case '"', '\\', '/' -> escape;
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            default -> -1;
        };
    }

    private int escapedPoint(int at) {
        char first = (char) hex(at + 2);
        int next = at + UNICODE_ESCAPE_BYTES;
        if (!Character.isHighSurrogate(first) || bytes[next] != '\\' || bytes[next + 1] != 'u') return first;
        char second = (char) hex(next + 2);
        return Character.isLowSurrogate(second) ? Character.toCodePoint(first, second) : first;
    }

    private int offset(int token) {
        return (int) (tokens[token] >>> Integer.SIZE);
    }

    private int length(int token) {
        return (int) tokens[token] >>> 4;
    }

    // Each scan starts at the first byte of its value, and returns the index after the last.

    private int scanContainer(int from, int depth) {
        if (depth > Limits.JSON_DEPTH) {
            throw Problem.invalid("the body is nested deeper than " + Limits.JSON_DEPTH + " levels");
        }
        boolean isObject = bytes[from] == '{';
        char close = isObject ? '}' : ']';
        int token = count;
        add(isObject ? Kind.OBJECT : Kind.ARRAY, from, 0);
        int at = skipSpace(from + 1);
        for (boolean more = peek(at) != close; more;) {
            if (isObject) {
                at = scanString(at);
                at = skipSpace(peek(at) == ':' ? at + 1 : expect(skipSomeSpace(at), ':'));
            }
            at = skipSpace(peek(at) == '"' ? scanString(at) : scanOther(at, depth));
            more = peek(at) == ',';
            if (more) at = skipSpace(at + 1);
        }
        tokens[token] |= (long) (count - token) << 4;
        return expect(at, close);
    }

    private int scanOther(int from, int depth) {
        return switch (peek(from)) {
            case '{', '[' -> scanContainer(from, depth + 1);
            case 't' -> scanWord(from, "true", Kind.TRUE);
            case 'f' -> scanWord(from, "false", Kind.FALSE);
            case 'n' -> scanWord(from, "null", Kind.NULL);
            default -> scanNumber(from);
        };
    }

    private int scanString(int quote) {
        int from = expect(quote, '"');
        int at = from;
        long hits = unusual(Words.at(bytes, at));
        while (hits == 0) {
            at += Long.BYTES;
            hits = unusual(Words.at(bytes, at));
        }
        at += Words.first(hits);
        if (peek(at) != '"') return scanEncoded(from, at);
        add(Kind.PLAIN, from, at - from);
        return at + 1;
    }

    private static long unusual(long word) {
        return Words.equalTo(word, '"') | Words.equalTo(word, '\\') | Words.below(word, ' ') | Words.beyondAscii(word);
    }

    private int scanEncoded(int from, int firstUnusual) {
        boolean ascii = true;
        int at = firstUnusual;
        for (int next; (next = peek(at)) != '"'; at++) {
            if (next < ' ') throw malformed(at);
            ascii &= next < 0x80;
            if (next == '\\' && unescape(peek(++at)) < 0) hex(expect(at, 'u'));
        }
        if (!ascii && !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), from, at - from, UTF_8)) throw malformed(from);
        add(Kind.ENCODED, from, at - from);
        return at + 1;
    }

    private int scanNumber(int from) {
        int digits = peek(from) == '-' ? from + 1 : from;
        int whole = peek(digits) == '0' ? digits + 1 : scanDigits(digits);
        int at = peek(whole) == '.' ? scanDigits(whole + 1) : whole;
        if (peek(at) == 'e' || peek(at) == 'E') {
            at = scanDigits(peek(at + 1) == '+' || peek(at + 1) == '-' ? at + 2 : at + 1);
        }
        add(at == whole && whole - digits <= MOST_DIGITS ? Kind.INTEGER : Kind.OTHER_NUMBER, from, at - from);
        return at;
    }

    private int scanDigits(int from) {
        int at = from;
        while (at < end && bytes[at] >= '0' && bytes[at] <= '9') {
            at++;
        }
        if (at == from) throw malformed(at);
        return at;
    }

    private int scanWord(int from, String word, Kind kind) {
        for (int i = 0; i < word.length(); i++) {
            expect(from + i, word.charAt(i));
        }
        add(kind, from, word.length());
        return from + word.length();
    }

    private int hex(int from) {
        int value = 0;
        for (int at = from; at < from + 4; at++) {
            if (!HexFormat.isHexDigit(peek(at))) throw malformed(at);
            value = value << 4 | HexFormat.fromHexDigit(peek(at));
        }
        return value;
    }

    private int skipSpace(int from) {
        return peek(from) > ' ' ? from : skipSomeSpace(from);
    }

    private int skipSomeSpace(int from) {
        int at = from;
        for (int next; (next = peek(at)) == ' ' || next == '\n' || next == '\r' || next == '\t';) {
            at++;
        }
        return at;
    }

    private int expect(int at, char wanted) {
        if (peek(at) != wanted) throw malformed(at);
        return at + 1;
    }

    private int peek(int at) {
        return at < end ? bytes[at] & 0xFF : END;
    }

    private void add(Kind kind, int offset, int length) {
        if (count == tokens.length) tokens = Arrays.copyOf(tokens, count + count / 2 + 4);
        tokens[count++] = (long) offset << Integer.SIZE | (long) length << 4 | kind.ordinal();
    }

    private Problem malformed(int at) {
        return Problem.invalid("the body is not valid JSON in UTF-8, near byte " + (Math.min(at, end) - start));
    }
}
