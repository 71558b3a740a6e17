package org.payledger.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.http.Header;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Request;

/**
 * An idempotency key as a caller spelled it. HTTP trims a header's spaces and gives its quotes a meaning, and JSON does
 * neither, so a key that has a space at either end or begins with a quote could be read in two ways and pay twice. Such
 * a spelling is refused wherever it arrives, unless the ledger already has an answer under it. It is never normalised,
 * since the retry of a request that was recorded as spelled would then pay again.
 *
 * @param objection why the request is refused unless the ledger has an answer under the key, or null if it is not
 */
record IdempotencyKey(String text, @Nullable String objection) {
    private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\[\"\\\\])*+\"");

    /** A key in a body or a query. */
    static IdempotencyKey of(String text, String source) {
        Syntax.key(text, source);
        return text.startsWith(" ") || text.endsWith(" ") || text.startsWith("\"")
                ? ambiguous(text, source)
                : new IdempotencyKey(text, null);
    }

    /** A request's own key. The header is bare, or exactly one RFC 9651 string. */
    static IdempotencyKey of(Request request) {
        String field = request.callKey();
        if (field != null) return of(field, "'key'");
        String header = request.header(Header.IDEMPOTENCY_KEY);
        if (header == null) throw Problem.invalid("the header Idempotency-Key is required");
        String source = "the header Idempotency-Key";
        IdempotencyKey key = of(unquote(header), source);
        boolean misquoted = header.startsWith("\"") && !QUOTED.matcher(header).matches();
        return misquoted ? ambiguous(key.text, source) : key;
    }

    private static IdempotencyKey ambiguous(String text, String source) {
        return new IdempotencyKey(text,
                source + " could be read in two ways: a key may not begin or end with a space, nor"
                        + " begin with a double quote, and nothing may follow a header's closing quote");
    }

    /** Does what the request asks, if this spelling may be used. */
    <T> CompletableFuture<T> ifUsable(Gateway gateway, Supplier<CompletableFuture<T>> action) {
        if (objection == null) return action.get();
        return gateway.findByKey(text).thenCompose(recorded -> {
            if (recorded.isPresent()) return action.get();
            throw Problem.invalid(objection);
        });
    }

    private static String unquote(String header) {
        int end = header.length() - 1;
        if (end < 1 || header.charAt(0) != '"' || header.charAt(end) != '"') return header;
        StringBuilder text = new StringBuilder(end);
        for (int i = 1; i < end; i++) {
            boolean escape = header.charAt(i) == '\\' && i + 1 < end && "\\\"".indexOf(header.charAt(i + 1)) >= 0;
            text.append(header.charAt(escape ? ++i : i));
        }
        return text.toString();
    }
}
