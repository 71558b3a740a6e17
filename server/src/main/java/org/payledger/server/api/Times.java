package org.payledger.server.api;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;

/** Ledger times, which are microseconds since 1970, as RFC 3339 text. */
public final class Times {
    private static final long MICROS = 1_000_000;
    private static final int LAST_YEAR = 9999;
    private static final DateTimeFormatter SECONDS = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private record Second(long epochSecond, String text) {}

    /** Most times written are of the present second. Threads may race for this, as the value is immutable. */
    private static Second latest = new Second(Long.MIN_VALUE, "");

    private Times() {}

    public static String format(long micros) {
        long epochSecond = Math.floorDiv(micros, MICROS);
        Second second = latest;
        if (second.epochSecond() != epochSecond) {
            second = new Second(epochSecond, SECONDS.format(Instant.ofEpochSecond(epochSecond)));
            latest = second;
        }
        return second.text() + Long.toString(MICROS + Math.floorMod(micros, MICROS)).substring(1) + "Z";
    }

    /** A time in a query, rounded down. One before 1970 is read as 1970, when every ledger was empty. */
    static @Nullable Long parse(Query query, String name) {
        String text = query.get(name);
        // An offset's plus sign arrives as a space unless the caller escaped it.
        return text == null ? null : parse(text.replace(' ', '+'), name);
    }

    /** The time in a parameter or field of this name. */
    static long parse(String text, String name) {
        try {
            OffsetDateTime time = OffsetDateTime.parse(text);
            if (time.getYear() > LAST_YEAR) throw Problem.invalid(Problem.quote(name) + " is in the future");
            return time.toEpochSecond() < 0
                    ? 0
                    : time.toEpochSecond() * MICROS + TimeUnit.NANOSECONDS.toMicros(time.getNano());
        } catch (DateTimeParseException e) {
            throw Problem.invalid(Problem.quote(name) + " must be an RFC 3339 time, such as 2027-01-05T14:30:00Z");
        }
    }
}
