package org.payledger.tools.csv;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What spreadsheets write for a currency, such as CHF, kr, € or R$. Any others could change what a number means. */
final class CurrencyNames {
    private static final String ANY_CURRENCY = "\u00a4";
    private static final Pattern OTHER_UNIT = Pattern.compile("[\\p{Sc}%\u2030&&[^\u00a4]]");
    /** As in HK$, which is plain $ at home. */
    private static final Pattern COUNTRY = Pattern.compile("^[A-Z]{2}(?=\\p{Sc}$)");
    private static final Map<String, Pattern> NAMES = new ConcurrentHashMap<>();

    private CurrencyNames() {}

    /** The text with the sign for any currency in place of this one's code or symbol. */
    static String toSign(String text, String code) {
        if (text.chars().noneMatch(Character::isLetter) && !hasSign(text)) return text;
        return NAMES.computeIfAbsent(code, CurrencyNames::namesOf).matcher(text).replaceAll(ANY_CURRENCY);
    }

    static boolean hasSign(String text) {
        return text.codePoints().anyMatch(next -> Character.getType(next) == Character.CURRENCY_SYMBOL);
    }

    /** Like {@link #toSign} for prose, where a name in letters must be a word of its own. */
    static String wordsToSign(String text, String code) {
        String names = NAMES.computeIfAbsent(code, CurrencyNames::namesOf).pattern();
        return text.replaceAll("(?iu)(?<!\\p{L})(?:" + names + ")(?!\\p{L})", ANY_CURRENCY);
    }

    /** A sign in the text that stands for another unit than this currency, such as its cents. */
    static Optional<String> otherUnitIn(String text, String code) {
        if (!OTHER_UNIT.matcher(text).find()) return Optional.empty();
        return OTHER_UNIT.matcher(toSign(text, code)).results().map(MatchResult::group).findFirst();
    }

    private static Pattern namesOf(String code) {
        Stream<String> symbols = Currency.getAvailableCurrencies().stream()
                .filter(currency -> currency.getCurrencyCode().equals(code))
                .flatMap(currency -> Stream.concat(Stream.of(Locale.ROOT), homesOf(currency)).map(currency::getSymbol))
                .flatMap(symbol -> Stream.of(symbol, COUNTRY.matcher(symbol).replaceFirst("")));
        return Pattern.compile(Stream.concat(Stream.of(code), symbols).distinct()
                .sorted(Comparator.comparingInt(String::length).reversed()).map(Pattern::quote).collect(joining("|")));
    }

    private static Stream<Locale> homesOf(Currency currency) {
        return Stream.of(Locale.getISOCountries())
                .filter(country -> currency.equals(Currency.getInstance(Locale.of("", country))))
                .flatMap(country -> Locale.availableLocales().filter(locale -> locale.getCountry().equals(country)));
    }
}
