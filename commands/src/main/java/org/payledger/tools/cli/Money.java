package org.payledger.tools.cli;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import org.payledger.server.api.Currencies;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Amounts on the command line. They are typed in minor units, as in the API, and shown in major ones. */
public final class Money {
    public static final String HELP = "In minor units: 1250 is 12.50 USD.";

    private Money() {}

    /** How many digits of an amount follow the decimal mark. */
    public static int decimals(String currency) {
        Integer decimals = Currencies.DECIMALS.get(currency);
        if (decimals == null) {
            throw new CommandFailure("\"" + currency + "\" is not an ISO 4217 currency code, such as USD");
        }
        return decimals;
    }

    /** Such as {@code -1,234.50 USD}. */
    public static String format(BigInteger minorUnits, String currency) {
        int decimals = decimals(currency);
        return String.format(Locale.ROOT, "%,." + decimals + "f %s", new BigDecimal(minorUnits, decimals), currency);
    }

    public static String format(long minorUnits, String currency) {
        return format(BigInteger.valueOf(minorUnits), currency);
    }

    /** Reads an amount. It refuses a decimal mark, which shows that major units were meant. */
    public static final class MinorUnits implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (text.matches("[0-9]{1,18}")) return Long.parseLong(text);
            throw new TypeConversionException(
                    "'" + text + "' is not a whole number of minor units (1250 is 12.50 USD)");
        }
    }

    /** Reads a currency code in either case. */
    public static final class Code implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return text.strip().toUpperCase(Locale.ROOT);
        }
    }

    /** The same, for where the ledger will not see the code, and so cannot refuse a mistyped one. */
    public static final class KnownCode implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            String code = new Code().convert(text);
            try {
                decimals(code);
            } catch (CommandFailure e) {
                throw new TypeConversionException(e.getMessage());
            }
            return code;
        }
    }
}
