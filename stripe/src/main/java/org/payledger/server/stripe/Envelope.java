package org.payledger.server.stripe;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.regex.Pattern;
import org.payledger.server.api.Syntax;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What an event says around its object.
 *
 * @param name its id in quotes, for an operator
 * @param type empty for an object that was fetched, whose state may be later than any event's
 * @param account the connected account, or empty for the platform's own
 * @param context the account that the event names without saying that it is a connected one, or empty. It may be the
 *        platform's own. Until {@link OwnAccount} has found that it is, it is the {@code account} too
 * @param live false for an event of test mode
 * @param time in microseconds, or 0
 * @param request the API request that caused it, or empty
 * @param before its {@code previous_attributes}
 */
record Envelope(String name, String type, String account, String context, boolean live, long time,
        String request, JsonNode before) {
    static final String REFUNDED = "charge.refunded";

    /** The name of an event is in quotes, so none has this one. */
    private static final String NOTIFICATION = "notification";
    private static final Pattern ACCOUNT = Pattern.compile("\\w{0,255}");
    private static final Pattern THIN = Pattern.compile("^v1\\.");
    private static final long LATEST_SECOND = 1L << 40;
    /** These say what their object does not show: that it has expired, or by when it was refunded or had failed. */
    private static final Set<String> KEPT_TYPES = Set.of("charge.expired", REFUNDED, "refund.failed");

    static Envelope of(JsonNode event) {
        // A context is a path of accounts that ends with the one that owns the object.
        String path = event.path("account").stringValue(event.path("context").stringValue(""));
        String account = path.substring(path.lastIndexOf('/') + 1);
        if (!ACCOUNT.matcher(account).matches()) throw Problem.invalid("account is not an account's id");
        boolean connected = event.path("account").isString() || !account.equals(path);
        long time = micros(event.path("created"));
        return new Envelope(nameOf(event), typeOf(event), account, connected ? "" : account,
                event.path("livemode").booleanValue(false), time,
                idOf(event.path("request")), event.at("/data/previous_attributes"));
    }

    /** For following a charge's file when Stripe has sent nothing. */
    static Envelope ofNotification(String account, long time) {
        return new Envelope(NOTIFICATION, "", account, "", true, time, "", MissingNode.getInstance());
    }

    /** Without the prefix of a thin event. */
    static String typeOf(JsonNode event) {
        return THIN.matcher(event.path("type").stringValue("")).replaceFirst("");
    }

    static String nameOf(JsonNode event) {
        return Problem.quote(event.path("id").stringValue(""));
    }

    /** The envelope of an object that was fetched because of this event. */
    Envelope fetched() {
        return fetchedAt(time);
    }

    Envelope fetchedAt(long micros) {
        return new Envelope(name, "", account, context, live, micros, "", MissingNode.getInstance());
    }

    /** The envelope of a thin event's own object, which was asked for at a time. */
    Envelope thin(Sighting.Kind kind, Instant fetched) {
        long asked = Math.max(time, ChronoUnit.MICROS.between(Instant.EPOCH, fetched));
        // Stripe's clock may be behind this node's.
        long earliest = Math.max(time, asked - SECONDS.toMicros(WebhookVerifier.TOLERANCE_SECONDS));
        // A dispute's states are ordered by their times, and this state may be much later than the event. A date
        // that is too early is corrected by the state's own event. One that is too late would hide the next state for good.
        return new Envelope(name, KEPT_TYPES.contains(type) ? type : "", account, context, live,
                kind == Sighting.Kind.DISPUTE ? earliest : time, "", MissingNode.getInstance());
    }

    Envelope ofOwnAccount() {
        return new Envelope(name, type, "", context, live, time, request, before);
    }

    boolean isNotification() {
        return name.equals(NOTIFICATION);
    }

    boolean editsLabels() {
        return before.has("metadata");
    }

    boolean is(String name) {
        return type.equals(name);
    }

    /** A time is in seconds, or in a thin event it is RFC 3339 text. */
    static long micros(JsonNode time) {
        try {
            long seconds = time.isString() ? Instant.parse(time.stringValue()).getEpochSecond() : time.longValue(0);
            return Math.clamp(seconds, 0, LATEST_SECOND) * 1_000_000;
        } catch (DateTimeParseException _) {
            return 0;
        }
    }

    /** The id in a field that may have been expanded to an object, or empty. */
    static String idOf(JsonNode reference) {
        String id = (reference.isObject() ? reference.path("id") : reference).stringValue("");
        if (!id.isEmpty() && !Syntax.isKey(id))
            throw Problem.invalid("an id must be 1 to 255 printable ASCII characters");
        return id;
    }
}
