package org.payledger.server.api;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.history.Range;
import org.payledger.server.http.JsonWriter;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Response;

/** What every list shares: {@code cursor} and {@code limit} going in, {@code data} and {@code next_cursor} out. */
record Paging(@Nullable String cursor, int limit) {
    private static final int DEFAULT_LIMIT = 100;
    static final int MAX_LIMIT = 1000;

    static Paging of(Query query) {
        return new Paging(query.get("cursor"), query.integer("limit", 1, MAX_LIMIT, DEFAULT_LIMIT));
    }

    /** The {@code from}, {@code to} and {@code order} of one of an account's lists. */
    static Range range(Query query) {
        String order = query.get("order");
        if (order != null && !order.equals("asc") && !order.equals("desc"))
            throw Problem.invalid("'order' must be 'asc' or 'desc'");
        return new Range(Times.parse(query, "from"), Times.parse(query, "to"), "desc".equals(order));
    }

    static <T> Response response(Page<T> page, BiConsumer<JsonWriter, T> row) {
        return Response.json(200, json -> write(json.startObject(), page, row).endObject());
    }

    /** Writes into an open object. */
    static <T> JsonWriter write(JsonWriter json, Page<T> page, BiConsumer<JsonWriter, T> row) {
        Documents.data(json, page.data(), row);
        return json.field("next_cursor", page.nextCursor());
    }
}
