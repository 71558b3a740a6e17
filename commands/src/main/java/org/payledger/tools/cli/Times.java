package org.payledger.tools.cli;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time given on the command line. One without a zone is refused, except a date, which means midnight UTC. */
public final class Times implements ITypeConverter<Instant> {
    public static final String HELP = "Such as 2027-01-31T09:30:00Z, or 2027-01-31 for midnight UTC.";

    @Override
    public Instant convert(String text) {
        try {
            return text.contains(":")
                    ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
                    : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("'" + text + "' is not a time with a zone, or a date. " + HELP);
        }
    }
}
