package org.payledger.tools.csv;

import static java.util.stream.Collectors.joining;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.payledger.tools.cli.Money;

/**
 * What a file's titles and a column's name say of that column's unit. No list of words for units could be complete, so the
 * text must be understood whole. For one thread.
 */
final class Heading {
    enum Unit {
        UNSTATED, MAJOR, MINOR,
        /** Some of the text is not understood, or it gives two units. */
        UNKNOWN
    }

    private static final String MONTH = "(?:" + names(Month.values()) + "|sept)";
    private static final String DAY = "\\d\\d?(?:st|nd|rd|th)?";
    private static final String YEAR = "(?:(?:19|20)\\d\\d|\\d\\d)";
    private static final String TIME = "\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?(?: ?[ap]m)?(?: ?(?:z|utc|gmt))?"
            + "(?: ?[+-]\\d\\d(?::?\\d\\d)?)?";
    private static final String DAY_OF_YEAR = String.join("|", "\\d{4}[-./]\\d\\d?[-./]\\d\\d?",
            "\\d\\d?[-./]\\d\\d?[-./]" + YEAR, DAY + "\\.?[ -](?:of )?" + MONTH + "(?:[ -]" + YEAR + ")?",
            MONTH + "(?:\\.?[ -]" + DAY + ")?(?:,?[ -]" + YEAR + ")?");
    /** A weekday or a time counts only beside a day, since "sat" or "1:10" alone could be a unit. */
    private static final String DATE = "(?:(?:" + names(DayOfWeek.values()) + "),? )?(?:" + DAY_OF_YEAR
            + ")(?:(?:t|,? (?:at )?)" + TIME + ")?|20\\d\\d";
    /** None of these has a bearing on a unit. In capitals, ALL is a currency. */
    private static final Pattern PLAIN = words("sep=|acct_[a-z0-9]+|" + DATE
            + "|(?:account|amount|balance|customer|limit"
            + "|merchant)s?|(?-i:[Aa]ll)|and|as|at|credit|export|for|from|in|of|on|opening|our|report|settlement|stripe|to");
    private static final Pattern MAJOR = words("major units");
    private static final Pattern MINOR = words("(?:\u00a4 )?minor units");
    private static final Pattern MINOR_OR_CENTS = words("(?:\u00a4 )?(?:minor units|cents)");
    private static final Pattern PUNCTUATION = Pattern.compile("[\\s\\p{Zs}\\p{Pd}\\p{Ps}\\p{Pe},.:;_*#|\"\u00a4]*");
    private static final Pattern LETTERS = Pattern.compile("[\\p{L}\\p{N}]");

    private final String titles;
    private final String name;
    private final Map<String, Unit> units = new HashMap<>();

    /** @param name that of a column which was found by its letters, so only its other characters are in question */
    Heading(String titles, String name) {
        this.titles = titles;
        this.name = name;
    }

    /** Each name, whole or as its first three letters. */
    private static String names(Enum<?>[] all) {
        return Stream.of(all).map(one -> one.name() + "|" + one.name().substring(0, 3)).collect(joining("|"));
    }

    private static Pattern words(String alternatives) {
        return Pattern.compile("(?i)(?<![\\p{L}\\p{N}])(?:" + alternatives + ")(?![\\p{L}\\p{N}])");
    }

    String text() {
        return (titles + " " + name).strip().replaceAll("\\s+", " ");
    }

    Unit unitOf(String currency) {
        return units.computeIfAbsent(currency, this::read);
    }

    private Unit read(String currency) {
        String text = CurrencyNames.wordsToSign(PLAIN.matcher(titles).replaceAll(";"), currency) + ";"
                + CurrencyNames.toSign(LETTERS.matcher(name).replaceAll(""), currency);
        String withoutMinor = (Money.decimals(currency) == 2 ? MINOR_OR_CENTS : MINOR).matcher(text).replaceAll(";");
        String rest = MAJOR.matcher(withoutMinor).replaceAll("\u00a4");
        boolean minor = !withoutMinor.equals(text);
        boolean major = CurrencyNames.hasSign(rest);
        if (!PUNCTUATION.matcher(rest).matches() || (minor && major)) return Unit.UNKNOWN;
        return minor ? Unit.MINOR : major ? Unit.MAJOR : Unit.UNSTATED;
    }
}
