package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpMethod;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Checks;
import org.payledger.server.http.bytes.Words;

/** One line of a stream: a request in JSON, with an id that its answer repeats. */
final class Call implements Head {
    private static final Fields.Names FIELDS = new Fields.Names("id", "method", "path", "key", "headers", "body");
    private static final Fields.Names HEADERS = new Fields.Names("prefer", "webhook-id", "webhook-timestamp",
            "webhook-signature",
            "stripe-signature", "traceparent");
    private static final int LEADING_BYTES = 32;
    private static final Pattern LEADING_ID = Pattern.compile("\\{ ?\"id\": ?([0-9]{1,16}),");

    private final CallReader stream;
    private int size;
    private HttpMethod method = HttpMethod.POST;
    private String path = "";
    private @Nullable String key;
    private @Nullable Fields headers;

    Call(CallReader stream) {
        this.stream = stream;
    }

    /** Reads the line, and gives its body to the exchange. The id comes first, so that a refusal can carry it. */
    void read(byte[] bytes, int from, int length, Exchange exchange) {
        Fields line = parse(bytes, from, length, exchange);
        exchange.callId = line.integer("id", 0, Checks.MAX_AMOUNT);
        line.only(FIELDS);
        if (line.is("method", "GET")) {
            method = HttpMethod.GET;
        } else if (line.has("method")) {
            method = switch (line.string("method")) {
                case "POST" -> HttpMethod.POST;
                case "DELETE" -> HttpMethod.DELETE;
                default -> throw line.invalid("method", "must be GET, POST or DELETE");
            };
        }
        path = line.string("path");
        if (!isApiPath(path)) throw line.invalid("path", "must be a path under /v1/, as a URL would have it");
        key = line.optionalString("key");
        if (line.has("headers")) headers = line.object("headers").within("headers").only(HEADERS);
        byte[] body = line.utf8IfString("body");
        if (body != null) {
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

    boolean hasHeaders() {
        return headers != null;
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
    public @Nullable String header(Header name) {
        if (name == Header.AUTHORIZATION) return new String(stream.authorization, ISO_8859_1);
        return headers == null ? null : headers.optionalString(name.lowerCase);
    }

    @Override
    public String listHeader(Header name) {
        String own = header(name);
        if (own != null) return own;
        return name == Header.PREFER ? stream.preferences : "";
    }

    @Override
    public boolean isAuthorizedBy(byte[] authorization) {
        return Words.isSame(stream.authorization, 0, stream.authorization.length, authorization);
    }

    @Override
    public int size() {
        return size;
    }

    /** A line may be unreadable for one bad character in a user's text. Its sender must still learn which call that was. */
    private static Fields parse(byte[] bytes, int from, int length, Exchange exchange) {
        try {
            return Fields.parse(bytes, from, length);
        } catch (Problem unreadable) {
            Matcher start = LEADING_ID.matcher(new String(bytes, from, Math.min(length, LEADING_BYTES), US_ASCII));
            if (start.lookingAt()) exchange.callId = Long.parseLong(start.group(1));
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
