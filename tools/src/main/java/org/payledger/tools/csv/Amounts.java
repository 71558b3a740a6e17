package org.payledger.tools.csv;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads numbers as spreadsheets format them, exactly or not at all. */
final class Amounts {
    static final char UNKNOWN = '?';

    /** The cent sign is left in, as it changes what a number means. */
    private static final Pattern DECORATION = Pattern.compile("[\\p{Sc}\\p{Zs}'\u2019&&[^\u00a2]]");
    /** From the first digit or mark to the last. Only what is around that may be decorated freely. */
    private static final Pattern PARTS = Pattern.compile("([^\\d.,]*)(.*?)([^\\d.,]*)", Pattern.DOTALL);
    private static final String BLANK_GROUP = "[\\p{Zs}'\u2019]";
    private static final Pattern BLANK_GROUPS = number("[.,]", BLANK_GROUP);
    private static final Pattern EITHER_MARK = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern WITH_POINT = number("\\.", ",");
    private static final Pattern WITH_COMMA = number(",", "\\.");
    private static final Pattern SCIENTIFIC = Pattern.compile("[-+]?\\d+([.,]\\d+)?[eE][-+]?\\d{1,2}");
    private static final Pattern SIGN_AND_MARK = Pattern.compile("^\\D*\\p{Sc}\\D*[.,]\\d");
    /** The Accounting format's zero. */
    private static final Pattern DASH = Pattern.compile("[-\u2013\u2014\u2212]");
    /** Such as the name of a currency, before the number or after it. */
    private static final Pattern WORD = Pattern.compile("^([^\\d\\p{L}]*)\\p{L}+\\.?|\\p{L}+\\.?(?=\\D*$)");
    /** No digit follows a number's closing sign, or the space that pads the Accounting format's zero. */
    private static final Pattern CLOSED = Pattern
            .compile(".*\\d\\D*[-\u2212)\\p{Sc}]\\D*|\\D*[-\u2013\u2014\u2212]\\p{Zs}{2}\\D*");
    /** Its mark could yet prove to be a thousands separator, or a mantissa's. */
    private static final Pattern FIRST_GROUPS = Pattern.compile("[-+]?[1-9]\\d{0,2}([.,])(\\d|\\1)*");
    private static final Pattern FRACTION = Pattern.compile(".*([.,])(\\d+)");
    private static final int MAX_LENGTH = 64;

    private Amounts() {}

    private static Pattern number(String mark, String group) {
        return Pattern.compile("[-+]?(?=.*\\d)(\\d*|[1-9]\\d{0,2}(" + group + "\\d{2,3})*" + group + "\\d{3})(" + mark
                + "\\d*)?");
    }

    /** The decimal mark that this number proves its writer to use, or {@link #UNKNOWN}. */
    static char decimalMarkOf(String cell) {
        if (cell.length() > MAX_LENGTH) return UNKNOWN;
        String text = bare(WORD.matcher(cell).replaceFirst("$1"));
        boolean point = WITH_POINT.matcher(text).matches();
        return point == WITH_COMMA.matcher(text).matches() ? UNKNOWN : point ? '.' : ',';
    }

    /**
     * Returns the number times ten to the power of {@code decimals}.
     *
     * @param usualMark decides a number such as 1.234, which could be read either way
     * @throws NumberFormatException whose message continues a sentence that begins with the cell
     */
    static long parse(String cell, int decimals, char usualMark) {
        if (cell.length() > MAX_LENGTH) throw new NumberFormatException("is too long for a number");
        if (SIGN_AND_MARK.matcher(cell).find()) {
            throw new NumberFormatException(
                    "has a point or comma right after its currency sign, so it is ambiguous; drop that, or put a 0 before it");
        }
        String text = bare(cell);
        if (text.length() == 1 && DASH.matcher(plain(cell)).matches()) return 0;
        if (EITHER_MARK.matcher(text).matches()) {
            if (usualMark == UNKNOWN) {
                throw new NumberFormatException(
                        "could have a decimal mark or a thousands separator, so it is ambiguous; write no thousands"
                                + " separators, and no more decimals than the currency has");
            }
            return scaled(text, usualMark, decimals);
        }
        if (WITH_POINT.matcher(text).matches()) return scaled(text, '.', decimals);
        if (WITH_COMMA.matcher(text).matches()) return scaled(text, ',', decimals);
        if (!SCIENTIFIC.matcher(text).matches()) throw new NumberFormatException("is not a number");
        String plain = text.replace(',', '.');
        var value = new BigDecimal(plain);
        // No other number is rounded to a mantissa of zero.
        if (value.scale() >= decimals || value.signum() == 0) return scaled(plain, '.', decimals);
        throw new NumberFormatException(
                "is in scientific notation, and may have lost digits; format the column as a number");
    }

    /**
     * Whether no longer number that starts like this one has other digits, from a writer that keeps to one format.
     *
     * @param usualMark the decimal mark that the writer's other numbers show
     * @param padded whether any of those has leading zeros
     */
    static boolean hasAllItsDigits(String cell, int decimals, char usualMark, boolean padded) {
        if (cell.length() > MAX_LENGTH) return false;
        if (CLOSED.matcher(cell).matches()) return true;
        String text = bare(cell);
        Matcher fraction = FRACTION.matcher(text);
        if (!fraction.matches()) return decimals == 0 && !padded && text.equals("0");
        return fraction.group(2).length() >= decimals
                && (fraction.group(1).charAt(0) == usualMark || !FIRST_GROUPS.matcher(text).matches());
    }

    /**
     * The decimal mark to assume in a comma-separated file whose numbers do not show it. A point may be taken for one
     * only where amounts have three decimals, and a comma for a thousands separator only where they have none.
     */
    static char assumedMark(String cell, int decimals) {
        return decimals == (cell.contains(".") ? 3 : 0) ? '.' : UNKNOWN;
    }

    private static String bare(String cell) {
        Matcher parts = PARTS.matcher(cell);
        if (!parts.matches()) throw new IllegalStateException("every text has these parts");
        // In 12€50 and 12 50, what stands between the digits is no decoration.
        String digits = BLANK_GROUPS.matcher(parts.group(2)).matches() ? plain(parts.group(2)) : parts.group(2);
        String text = (plain(parts.group(1)) + digits + plain(parts.group(3))).replace('\u2212', '-');
        if (text.endsWith("-")) return "-" + text.substring(0, text.length() - 1);
        return text.startsWith("(") && text.endsWith(")") ? "-" + text.substring(1, text.length() - 1) : text;
    }

    private static String plain(String text) {
        return DECORATION.matcher(text).replaceAll("");
    }

    private static long scaled(String text, char mark, int decimals) {
        BigDecimal units = new BigDecimal(text.replace(mark == '.' ? "," : ".", "").replace(mark, '.'))
                .movePointRight(decimals);
        try {
            return units.longValueExact();
        } catch (ArithmeticException e) {
            throw new NumberFormatException(units.stripTrailingZeros().scale() <= 0
                    ? "is too large"
                    : decimals == 0 ? "is not a whole number" : "has more than " + decimals + " decimals");
        }
    }
}
