package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Checks;

/** One line of a stream: a request in JSON, with an id that its answer repeats. */
final class Call implements Head {
    private static final long NO_ID = -1;
    private static final String[] FIELDS = {"id", "method", "path", "key", "headers", "body"};
    private static final String[] HEADERS = {"prefer", "webhook-id", "webhook-timestamp", "webhook-signature",
            "stripe-signature"};
    private static final int LEADING_BYTES = 32;
    private static final Pattern LEADING_ID = Pattern.compile("\\{ ?\"id\": ?([0-9]{1,16}),");
    private static final byte[] ID = "{\"id\":".getBytes(US_ASCII);
    private static final byte[] STATUS = ",\"status\":".getBytes(US_ASCII);
    private static final byte[] FIRST = ",\"replayed\":false,\"body\":".getBytes(US_ASCII);
    private static final byte[] REPLAYED = ",\"replayed\":true,\"body\":".getBytes(US_ASCII);
    private static final byte[] END = "}\n".getBytes(US_ASCII);
    private static final Response NOT_JSON = Problem.invalid("'path' must be one that answers with JSON").response();

    private final CallReader stream;
    private int size;
    private long id = NO_ID;
    private HttpMethod method = HttpMethod.POST;
    private String path = "";
    private @Nullable String key;
    private @Nullable Fields headers;

    Call(CallReader stream) {
        this.stream = stream;
    }

    /** Reads the line, and gives its body to the exchange. The id comes first, so that a refusal can carry it. */
    void read(byte[] bytes, int from, int length, Exchange exchange) {
        Fields line = parse(bytes, from, length);
        id = line.integer("id", 0, Checks.MAX_AMOUNT);
        line.only(FIELDS);
        if (line.has("method")) {
            method = switch (line.string("method")) {
                case "GET" -> HttpMethod.GET;
                case "POST" -> HttpMethod.POST;
                case "DELETE" -> HttpMethod.DELETE;
                default -> throw line.invalid("method", "must be GET, POST or DELETE");
            };
        }
        path = line.string("path");
        if (!isApiPath(path)) throw line.invalid("path", "must be a path under /v1/, as a URL would have it");
        key = line.optionalString("key");
        if (line.has("headers")) headers = line.object("headers").within("headers").only(HEADERS);
        if (line.isString("body")) {
            String text = line.string("body");
            byte[] body = text.getBytes(UTF_8);
            if (!new String(body, UTF_8).equals(text)) throw line.invalid("body", "must be valid Unicode");
            exchange.setBody(body);
            size = length - Math.min(length, body.length);
        } else if (line.has("body")) {
            exchange.setBody(line.object("body"), length);
        } else {
            size = length;
        }
    }

    @Nullable
    String key() {
        return key;
    }

    @Override
    public HttpMethod method() {
        return method;
    }

    @Override
    public String uri() {
        return path;
    }

    @Override
    public @Nullable String header(CharSequence name) {
        if (HttpHeaderNames.AUTHORIZATION.contentEqualsIgnoreCase(name)) return stream.authorization;
        return headers == null ? null : headers.optionalString(name.toString().toLowerCase(Locale.ROOT));
    }

    @Override
    public String listHeader(CharSequence name) {
        String own = header(name);
        if (own != null) return own;
        return AsciiString.contentEqualsIgnoreCase(name, Request.PREFER) ? stream.preferences : "";
    }

    @Override
    public int size() {
        return size;
    }

    /** Writes the answer's line. No JSON that the server makes has a line break. */
    void writeAnswer(ByteBuf out, Response response) {
        boolean json = response.contentType().equals(Response.JSON) || response.contentType().equals(Response.PROBLEM);
        Response answer = json ? response : NOT_JSON;
        ByteBufUtil.writeAscii(out.writeBytes(ID), id == NO_ID ? "null" : Long.toString(id));
        int status = answer.status();
        out.writeBytes(STATUS).writeByte('0' + status / 100).writeByte('0' + status / 10 % 10)
                .writeByte('0' + status % 10);
        out.writeBytes(answer.isReplay() ? REPLAYED : FIRST).writeBytes(answer.body()).writeBytes(END);
    }

    /** A line may be unreadable for one bad character in a user's text. Its sender must still learn which call that was. */
    private Fields parse(byte[] bytes, int from, int length) {
        try {
            return Fields.parse(bytes, from, length);
        } catch (Problem unreadable) {
            Matcher start = LEADING_ID.matcher(new String(bytes, from, Math.min(length, LEADING_BYTES), US_ASCII));
            if (start.lookingAt()) id = Long.parseLong(start.group(1));
            throw unreadable;
        }
    }

    private static boolean isApiPath(String path) {
        for (int i = 0; i < path.length(); i++) {
            if (path.charAt(i) <= ' ' || path.charAt(i) > '~') return false;
        }
        return path.startsWith("/v1/") && path.length() <= Limits.REQUEST_LINE_BYTES;
    }
}
