package org.payledger.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request's query parameters. An empty {@code cursor} counts as absent, and no other may be empty. */
public final class Query {
    private static final Query NONE = new Query(Map.of());

    private final Map<String, List<String>> parameters;

    private Query(Map<String, List<String>> parameters) {
        this.parameters = parameters;
    }

    /** Refuses unknown parameters, since ignoring a misspelt {@code as_of} would answer another question. */
    static Query of(String uri, String... known) {
        if (uri.indexOf('?') < 0) return NONE;
        Map<String, List<String>> parameters;
        try {
            parameters = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri).parameters();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("the query has a malformed percent escape");
        }
        parameters.forEach((name, values) -> {
            if (!List.of(known).contains(name)) throw Problem.invalid("unknown query parameter " + Problem.quote(name));
            if (values.size() > 1) throw Problem.invalid(Problem.quote(name) + " is repeated");
            if (values.getFirst().isEmpty() && !name.equals("cursor"))
                throw Problem.invalid(Problem.quote(name) + " is empty");
        });
        return new Query(parameters);
    }

    static boolean has(String uri, String name) {
        int start = uri.indexOf('?');
        return start >= 0 && Stream.of(uri.substring(start + 1).split("&", -1))
                .anyMatch(part -> part.equals(name) || part.startsWith(name + "="));
    }

    public @Nullable String get(String name) {
        List<String> values = parameters.get(name);
        return values == null || values.getFirst().isEmpty() ? null : values.getFirst();
    }

    public int integer(String name, int min, int max, int ifAbsent) {
        String text = get(name);
        return text == null ? ifAbsent : integer(name, text, min, max);
    }

    /** Reads a number from a query or a path. */
    public static int integer(String name, String text, int min, int max) {
        boolean digits = !text.isEmpty() && text.length() <= 10 && text.chars().allMatch(c -> c >= '0' && c <= '9');
        long number = digits ? Long.parseLong(text) : Long.MIN_VALUE;
        if (number < min || number > max) {
            throw Problem.invalid(Problem.quote(name) + " must be an integer from " + min + " to " + max);
        }
        return (int) number;
    }

    /** What one segment of a path stands for. */
    public static String decodeSegment(String segment) {
        if (segment.indexOf('%') < 0) return segment;
        try {
            return new QueryStringDecoder(segment).path();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("the path has a malformed percent escape");
        }
    }
}
