package org.payledger.server.stripe;

import org.payledger.server.api.Syntax;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What an event says around its object.
 *
 * @param name its id in quotes, for an operator
 * @param type empty for an object that was fetched, whose state may be later than any event's
 * @param account the connected account, or empty for the platform's own
 * @param time in microseconds, or 0
 * @param request the API request that caused it, or empty
 * @param before its {@code previous_attributes}
 */
record Envelope(String name, String type, String account, long time, String request, JsonNode before) {
    private static final long LATEST_SECOND = 1L << 40;

    static Envelope of(JsonNode event) {
        // A thin event has a context, which is a path of accounts that ends with the one that owns the object.
        String account = event.path("account").stringValue(event.path("context").stringValue(""));
        account = account.substring(account.lastIndexOf('/') + 1);
        if (!account.matches("\\w{0,255}")) throw Problem.invalid("account is not an account's id");
        return new Envelope(nameOf(event), event.path("type").stringValue(""), account, micros(event.path("created")),
                idOf(event.path("request")), event.at("/data/previous_attributes"));
    }

    static String nameOf(JsonNode event) {
        return Problem.quote(event.path("id").stringValue(""));
    }

    /** The envelope of an object that was fetched because of this event. */
    Envelope fetched() {
        return new Envelope(name, "", account, time, "", MissingNode.getInstance());
    }

    boolean is(String name) {
        return type.equals(name);
    }

    static long micros(JsonNode seconds) {
        return Math.clamp(seconds.longValue(0), 0, LATEST_SECOND) * 1_000_000;
    }

    /** The id in a field that may have been expanded to an object, or empty. */
    static String idOf(JsonNode reference) {
        String id = (reference.isObject() ? reference.path("id") : reference).stringValue("");
        if (!id.isEmpty() && !Syntax.isKey(id))
            throw Problem.invalid("an id must be 1 to 255 printable ASCII characters");
        return id;
    }
}
