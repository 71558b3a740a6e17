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
    private static final Pattern EITHER_MARK = Pattern.compile("[-+]?0*([1-9]\\d*)[.,]\\d{3}");
    /** Two numbers with no sign and no needless zero. */
    private static final Pattern TWO_PLAIN = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?,[1-9]\\d*(\\.\\d*[1-9])?");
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
        if (!hasMark(cell)) return UNKNOWN;
        String text = bare(WORD.matcher(cell).replaceFirst("$1"));
        boolean point = WITH_POINT.matcher(text).matches();
        return point == WITH_COMMA.matcher(text).matches() ? UNKNOWN : point ? '.' : ',';
    }

    /**
     * Returns the number times ten to the power of {@code decimals}.
     *
     * @param standard whether a number that {@link #hasTwoReadings} may be read as {@link #isStandard} says
     * @throws NumberFormatException whose message continues a sentence that begins with the cell
     */
    static long parse(String cell, int decimals, boolean standard) {
        if (cell.length() > MAX_LENGTH) throw new NumberFormatException("is too long for a number");
        if (SIGN_AND_MARK.matcher(cell).find()) {
            throw new NumberFormatException(
                    "has a point or comma right after its currency sign, so it is ambiguous; drop that, or put a 0 before it");
        }
        String text = bare(cell);
        if (text.length() == 1 && DASH.matcher(plain(cell)).matches()) return 0;
        if (hasTwoReadings(text, decimals) && !(standard && isStandard(text, decimals)))
            throw new NumberFormatException(twoReadings(cell));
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

    private static boolean hasTwoReadings(String text, int decimals) {
        Matcher number = EITHER_MARK.matcher(text);
        return number.matches() && (decimals != 3 || number.group(1).length() <= 3);
    }

    /** Whether it has a point where amounts have three decimals, or a comma where they have none. */
    private static boolean isStandard(String text, int decimals) {
        return decimals == (text.contains(".") ? 3 : 0);
    }

    /** Whether its only mark may be a decimal mark or a thousands separator. */
    static boolean isAmbiguous(String cell, int decimals) {
        return hasMark(cell) && hasTwoReadings(bare(cell), decimals);
    }

    /** Continues a sentence that begins with an ambiguous cell. */
    static String twoReadings(String cell) {
        String text = bare(cell);
        return "could have a decimal mark or a thousands separator, so it is ambiguous; write "
                + text.replaceAll("[.,]", "") + " or "
                + (text.endsWith("0") ? text.substring(0, text.length() - 1) : text + "0");
    }

    /** Whether it surely has a decimal mark. */
    static boolean hasDecimals(String cell) {
        char mark = decimalMarkOf(cell);
        return mark != UNKNOWN && cell.indexOf(mark) >= 0;
    }

    private static boolean hasMark(String cell) {
        return cell.length() <= MAX_LENGTH && (cell.indexOf('.') >= 0 || cell.indexOf(',') >= 0);
    }

    /** Whether two cells and the comma between them make one amount. Nobody types one that ends in ",0". */
    static boolean isOneAmount(String cells, int decimals) {
        if (cells.length() > MAX_LENGTH || cells.endsWith(",0")) return false;
        String text = bare(cells);
        int after = text.length() - text.indexOf(',') - 1;
        return WITH_POINT.matcher(text).matches() || (after > 0 && after <= decimals
                && text.indexOf(',') > 0 && Character.isDigit(text.charAt(text.indexOf(',') - 1))
                && WITH_COMMA.matcher(text).matches());
    }

    /** Whether the same text is also two numbers as a program writes them, which 5,000 and $1,250 are not. */
    static boolean isTwoPlainNumbers(String cells) {
        return TWO_PLAIN.matcher(cells).matches();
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
