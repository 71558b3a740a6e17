package org.payledger.server.api;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Page;
import org.payledger.server.http.Query;
import org.payledger.server.http.Response;
import tools.jackson.core.JsonGenerator;

/** What every list shares: {@code cursor} and {@code limit} going in, {@code data} and {@code next_cursor} out. */
record Paging(@Nullable String cursor, int limit) {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1000;

    static Paging of(Query query) {
        return new Paging(query.get("cursor"), query.integer("limit", 1, MAX_LIMIT, DEFAULT_LIMIT));
    }

    static <T> Response response(Page<T> page, BiConsumer<JsonGenerator, T> row) {
        return Response.json(200, json -> write(json.writeStartObject(), page, row).writeEndObject());
    }

    /** Writes into an open object. */
    static <T> JsonGenerator write(JsonGenerator json, Page<T> page, BiConsumer<JsonGenerator, T> row) {
        Documents.data(json, page.data(), row);
        return json.writeStringProperty("next_cursor", page.nextCursor());
    }
}
