package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.tools.load.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * The answer to a single request or to one item of a batch.
 *
 * @param resent the request went out more than once, so that its first answer may have been lost
 * @param digest a hash of the body's bytes; 0 for an item of a batch
 */
record Answer(int status, boolean replayed, boolean resent, int digest, Body body) {
    private static final ObjectReader READER = Json.MAPPER.reader()
            .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
    private static final ObjectReader BODY = READER.forType(Body.class);
    private static final ObjectReader BATCH = READER.forType(Batch.class);

    /** The checked fields of every kind of body: a payment, a transfer, an account or a problem. */
    record Body(@Nullable String id, @Nullable String status, @Nullable String customer, @Nullable String merchant,
            @Nullable String from, @Nullable String to, long amount, long fee, @Nullable String currency,
            @Nullable String created, long amountRefunded, long amountDisputed, @Nullable List<Entry> entries,
            @Nullable Long balance, @Nullable String code, @Nullable String detail) {
        static Body unreadable(String detail) {
            return new Body(null, null, null, null, null, null, 0, 0, null, null, 0, 0, null, null, null, detail);
        }
    }

    record Entry(String account, long amount) {}

    record Item(int status, boolean replayed, @Nullable Body body) {}

    record Batch(@Nullable List<Item> results) {}

    static Answer of(Response response) {
        Body body;
        try {
            body = BODY.readValue(response.body());
        } catch (JacksonException _) {
            body = Body.unreadable(response.text());
        }
        return new Answer(response.status(), response.replayed(), response.attempts() > 1,
                Arrays.hashCode(response.body()), body);
    }

    /** The items of a batch's answer; if it failed as a whole, that failure for each. */
    static List<Item> items(Response response, int expected) {
        String problem = "a batch of " + expected + " answered ";
        try {
            List<Item> results = response.status() == 200 ? BATCH.<Batch>readValue(response.body()).results() : null;
            if (results != null && results.size() == expected) return results;
        } catch (JacksonException e) {
            problem = e.getOriginalMessage() + " in " + problem;
        }
        String start = new String(response.body(), 0, Math.min(300, response.body().length), UTF_8);
        return Collections.nCopies(expected,
                new Item(-1, false, Body.unreadable(problem + response.status() + " " + start)));
    }
}
