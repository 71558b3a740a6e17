package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.payledger.client.model.ListOrder;

/** A path with its query string. Every value is escaped, so no id or key can change which resource is meant. */
record Query(String text) {
    static Query of(String path) {
        return new Query(path);
    }

    /** Fills the {@code %s} of a path with an id. */
    static Query of(String path, String id) {
        return new Query(path.replace("%s", escape(id)));
    }

    /** Adds a parameter, unless its value is null. */
    Query with(String name, @Nullable Object value) {
        if (value == null) return this;
        String written = value instanceof Instant time ? Json.time(time) : value.toString();
        return new Query(text + (text.contains("?") ? "&" : "?") + name + "=" + escape(written));
    }

    /** The usual order is not named, since a node of 0.5.0 would refuse the parameter. */
    Query within(@Nullable Instant from, @Nullable Instant to, ListOrder order) {
        return with("from", from).with("to", to).with("order", order == ListOrder.NEWEST_FIRST ? "desc" : null);
    }

    private static String escape(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (!isPlain(value.charAt(i)))
                return URLEncoder.encode(value, UTF_8).replace("+", "%20").replace("%3A", ":");
        }
        return value;
    }

    private static boolean isPlain(char c) {
        return (c >= 'a' && c <= 'z') || (c >= '0' && c <= ':') || (c >= 'A' && c <= 'Z') || c == '-' || c == '_';
    }
}
