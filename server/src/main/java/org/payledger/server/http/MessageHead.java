package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Words;

/**
 * The head of an HTTP/1.1 request, read where it lies. It takes only what RFC 9112 lets a sender write, with no folded
 * lines and no spare white space, so that no proxy can see a request end elsewhere than this does.
 */
final class MessageHead implements Head {
    /** The {@link #bodyLength} of a body that comes in chunks. */
    static final long CHUNKED = -1;
    private static final boolean[] TOKEN = visibleExcept("\"(),/:;<=>?@[\\]{}");
    /** What RFC 3986 allows in a host and its port. */
    private static final boolean[] HOST = visibleExcept("\"#/<>?@\\^`{|}");
    private static final byte[] VERSION = " HTTP/1.".getBytes(ISO_8859_1);
    /** One more digit could overflow a length that is this large. */
    private static final long FULL_LENGTH = Long.MAX_VALUE / 10;

    private final byte[] bytes;
    private final int start;
    private final int size;
    private final HttpMethod method;
    private final String uri;
    private final boolean version10;
    /** For each header, its value's offset from the start and its length, in 16 bits each; 0 if it was not sent. */
    private final int[] values = new int[Header.COUNT];
    /** For each header that was sent more than once, its values joined by commas. */
    private @Nullable String @Nullable [] repeated;

    /**
     * @param to the index after the empty line; every line up to there ends in CRLF
     * @throws Problem if the head is malformed, after which the connection cannot be trusted
     */
    MessageHead(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        start = from;
        size = to - from;
        int methodEnd = tokenEnd(from, ' ');
        method = methodOf(bytes, from, methodEnd - from);
        int uriEnd = methodEnd + 1;
        while ((bytes[uriEnd] & 0xFF) > ' ') {
            uriEnd++;
        }
        int minor = uriEnd + VERSION.length;
        if (uriEnd == methodEnd + 1 || minor + 2 >= to
                || !Arrays.equals(bytes, uriEnd, minor, VERSION, 0, VERSION.length) || !isDigit(bytes[minor])
                || lineEnd(minor) != minor + 1) {
            throw malformed();
        }
        uri = new String(bytes, methodEnd + 1, uriEnd - methodEnd - 1, ISO_8859_1);
        version10 = bytes[minor] == '0';
        for (int line = minor + 3; line < to - 2;) {
            line = readField(line);
        }
        checkHost();
    }

    static Problem malformed() {
        return Problem.invalid("the request is not valid HTTP/1.1");
    }

    @Override
    public HttpMethod method() {
        return method;
    }

    @Override
    public String uri() {
        return uri;
    }

    @Override
    public @Nullable String header(Header name) {
        int value = single(name);
        return value == 0 ? null : text(value);
    }

    @Override
    public String listHeader(Header name) {
        if (values[name.ordinal()] == 0) return "";
        String joined = joined(name);
        return joined != null ? joined : text(values[name.ordinal()]);
    }

    @Override
    public boolean isAuthorizedBy(byte[] authorization) {
        int value = single(Header.AUTHORIZATION);
        return Words.isSame(bytes, offset(value), length(value), authorization);
    }

    @Override
    public int size() {
        return size;
    }

    /** The size of the array that it keeps from the collector. */
    int heldBytes() {
        return bytes.length;
    }

    boolean isVersion10() {
        return version10;
    }

    boolean keepsAlive() {
        return !lists(Header.CONNECTION, "close") && (!version10 || lists(Header.CONNECTION, "keep-alive"));
    }

    boolean expectsContinue() {
        return !version10 && lists(Header.EXPECT, "100-continue");
    }

    /** The declared length of the body, or {@link #CHUNKED}. It throws if that could be read in two ways. */
    long bodyLength() {
        int value = single(Header.CONTENT_LENGTH);
        String coding = header(Header.TRANSFER_ENCODING);
        if (coding != null) {
            if (value != 0 || version10) throw malformed();
            if (coding.equalsIgnoreCase("chunked")) return CHUNKED;
            throw Problem.invalid("the header Transfer-Encoding may only be chunked");
        }
        if (value != 0 && length(value) == 0) throw malformed();
        long length = 0;
        for (int at = offset(value), end = at + length(value); at < end; at++) {
            if (!isDigit(bytes[at]) || length >= FULL_LENGTH) throw malformed();
            length = 10 * length + (bytes[at] - '0');
        }
        return length;
    }

    /** Returns the start of the next line. */
    private int readField(int line) {
        int colon = tokenEnd(line, ':');
        int end = lineEnd(colon);
        Header name = Header.named(bytes, line, colon - line);
        if (name == null) return end + 2;
        int from = colon + 1;
        int to = end;
        while (from < to && isSpace(bytes[from])) {
            from++;
        }
        while (from < to && isSpace(bytes[to - 1])) {
            to--;
        }
        int value = (from - start) << Short.SIZE | (to - from);
        if (values[name.ordinal()] == 0) {
            values[name.ordinal()] = value;
        } else {
            String before = listHeader(name);
            if (repeated == null) repeated = new String[Header.COUNT];
            repeated[name.ordinal()] = before + "," + text(value);
        }
        return end + 2;
    }

    private int tokenEnd(int from, char delimiter) {
        int at = from;
        while (TOKEN[bytes[at] & 0xFF]) {
            at++;
        }
        if (at == from || bytes[at] != delimiter) throw malformed();
        return at;
    }

    private int lineEnd(int from) {
        int end = Words.control(bytes, from);
        if (bytes[end] != '\r' || bytes[end + 1] != '\n') throw malformed();
        return end;
    }

    private void checkHost() {
        int host = single(Header.HOST);
        boolean valid = host != 0 || version10;
        for (int at = offset(host), end = at + length(host); at < end; at++) {
            valid &= HOST[bytes[at] & 0xFF];
        }
        if (!valid) throw Problem.invalid("the header Host is required, and must be a host with an optional port");
    }

    private boolean lists(Header name, String member) {
        String list = listHeader(name);
        if (list.indexOf(',') < 0) return list.equalsIgnoreCase(member);
        return Arrays.stream(list.split(",", -1)).map(String::strip).anyMatch(member::equalsIgnoreCase);
    }

    private int single(Header name) {
        if (joined(name) != null) throw Problem.invalid("the header " + name + " is repeated");
        return values[name.ordinal()];
    }

    private @Nullable String joined(Header name) {
        return repeated == null ? null : repeated[name.ordinal()];
    }

    private String text(int value) {
        return new String(bytes, offset(value), length(value), ISO_8859_1);
    }

    private int offset(int value) {
        return start + (value >>> Short.SIZE);
    }

    private static int length(int value) {
        return value & 0xFFFF;
    }

    private static HttpMethod methodOf(byte[] bytes, int from, int length) {
        if (length == 3 && bytes[from] == 'G' && bytes[from + 1] == 'E' && bytes[from + 2] == 'T')
            return HttpMethod.GET;
        boolean post = length == 4 && bytes[from] == 'P' && bytes[from + 1] == 'O' && bytes[from + 2] == 'S'
                && bytes[from + 3] == 'T';
        return post ? HttpMethod.POST : HttpMethod.valueOf(new String(bytes, from, length, ISO_8859_1));
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isSpace(byte character) {
        return character == ' ' || character == '\t';
    }

    private static boolean[] visibleExcept(String excluded) {
        boolean[] allowed = new boolean[256];
        for (char c = '!'; c <= '~'; c++) {
            allowed[c] = excluded.indexOf(c) < 0;
        }
        return allowed;
    }
}
