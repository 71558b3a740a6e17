package org.payledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A path with its query string. Every value is escaped, so no id or key can change which resource is meant. */
record Query(String text) {
    /** Fills each {@code %s} of a path with an id. */
    static Query of(String path, String... ids) {
        return new Query(String.format(path, Arrays.stream(ids).map(Query::escape).toArray()));
    }

    /** Adds a parameter, unless its value is null. */
    Query with(String name, @Nullable Object value) {
        if (value == null) return this;
        String written = value instanceof Instant time ? Json.time(time) : value.toString();
        return new Query(text + (text.contains("?") ? "&" : "?") + name + "=" + escape(written));
    }

    private static String escape(String value) {
        return URLEncoder.encode(value, UTF_8).replace("+", "%20").replace("%3A", ":");
    }
}
