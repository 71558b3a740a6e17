package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;

/** Ledger times, which are microseconds since 1970, as RFC 3339 text. */
public final class Times {
    private static final long MICROS = 1_000_000;
    /**
     * The JDK's parser refuses leap seconds, long fractions and offsets over 18 hours. An offset's plus sign arrives as a
     * space unless the caller escaped it.
     */
    private static final Pattern RFC_3339 = Pattern
            .compile("(?<date>\\d{4}-\\d\\d-\\d\\d)[Tt ](?<hour>\\d\\d):(?<minute>\\d\\d)"
                    + "(?::(?<second>[0-5]\\d|60)(?:\\.(?<fraction>\\d+))?)?"
                    + "(?:[Zz]|(?<sign>[-+ ])(?<zoneHour>[01]\\d|2[0-3]):(?<zoneMinute>[0-5]\\d))");
    private static final DateTimeFormatter SECONDS = DateTimeFormatter
            .ofPattern("uuuu-MM-dd'T'HH:mm:ss.'000000Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** @param text that of its first microsecond */
    @SuppressWarnings("ArrayRecordComponent") // It is never written to.
    private record Second(long epochSecond, byte[] text) {}

    /** Most times written are of the present second. Threads may race for this, as the value is immutable. */
    private static Second latest = new Second(Long.MIN_VALUE, new byte[0]);

    private Times() {}

    public static String format(long micros) {
        return new String(ascii(micros), US_ASCII);
    }

    /** The bytes of {@link #format}. */
    static byte[] ascii(long micros) {
        long epochSecond = Math.floorDiv(micros, MICROS);
        Second second = latest;
        if (second.epochSecond() != epochSecond) {
            second = new Second(epochSecond, SECONDS.format(Instant.ofEpochSecond(epochSecond)).getBytes(US_ASCII));
            latest = second;
        }
        byte[] text = second.text().clone();
        for (int at = text.length - 2, rest = Math.floorMod(micros, (int) MICROS); rest > 0; at--, rest /= 10) {
            text[at] = (byte) ('0' + rest % 10);
        }
        return text;
    }

    /** A time in a query, rounded down. One before 1970 is read as 1970, when every ledger was empty. */
    static @Nullable Long parse(Query query, String name) {
        String text = query.get(name);
        return text == null ? null : parse(text, name);
    }

    /** The time in a parameter or field of this name. */
    static long parse(String text, String name) {
        Matcher time = RFC_3339.matcher(text);
        try {
            if (time.matches()) return Math.max(0, micros(time));
        } catch (DateTimeException _) {
            // Its date does not exist.
        }
        throw Problem.invalid(Problem.quote(name) + " must be an RFC 3339 time, such as 2027-01-05T14:30:00Z");
    }

    /** Ledger time has no leap seconds, so all of one is the last microsecond before it. */
    private static long micros(Matcher time) {
        int second = number(time, "second");
        String fraction = second == 60 ? "999999" : Objects.requireNonNullElse(time.group("fraction"), "") + "000000";
        long local = LocalDate.parse(time.group("date"))
                .atTime(number(time, "hour"), number(time, "minute"), Math.min(second, 59))
                .toEpochSecond(ZoneOffset.UTC);
        long offset = 3600L * number(time, "zoneHour") + 60L * number(time, "zoneMinute");
        return (local + ("-".equals(time.group("sign")) ? offset : -offset)) * MICROS
                + Long.parseLong(fraction, 0, 6, 10);
    }

    private static int number(Matcher time, String group) {
        return time.group(group) == null ? 0 : Integer.parseInt(time.group(group));
    }
}
