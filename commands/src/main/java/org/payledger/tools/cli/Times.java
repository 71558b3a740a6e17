package org.payledger.tools.cli;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time given on the command line. One without a zone is refused, except a date, which means midnight UTC. */
public final class Times implements ITypeConverter<Instant> {
    public static final String HELP = "Such as 2027-01-31T09:30:00Z, or 2027-01-31 for midnight UTC.";

    /**
     * For a bound that counts its own microsecond as past. What happens at midnight belongs to the day that starts then, so a date
     * means the microsecond before.
     */
    public static final class UpTo implements ITypeConverter<Instant> {
        public static final String HELP = "Such as 2027-01-31T09:30:00Z, or 2027-01-31 for just before that day begins in UTC.";

        @Override
        public Instant convert(String text) {
            return new Times().convert(text).minus(isDate(text) ? 1 : 0, ChronoUnit.MICROS);
        }
    }

    private static boolean isDate(String text) {
        return !text.contains(":");
    }

    @Override
    public Instant convert(String text) {
        try {
            return !isDate(text)
                    ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
                    : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("'" + text + "' is not a time with a zone, or a date. " + HELP);
        }
    }
}
