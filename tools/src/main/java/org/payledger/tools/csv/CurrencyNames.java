package org.payledger.tools.csv;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The letters that spreadsheets write for a currency, such as CHF, kr or R$. Any others could change what a number means. */
final class CurrencyNames {
    private static final String ANY_CURRENCY = "\u00a4";
    private static final Map<String, Pattern> NAMES = new ConcurrentHashMap<>();

    private CurrencyNames() {}

    /** The cell with a currency sign in place of this currency's code or symbol. */
    static String toSign(String cell, String code) {
        if (cell.chars().noneMatch(Character::isLetter)) return cell;
        return NAMES.computeIfAbsent(code, CurrencyNames::namesOf).matcher(cell).replaceFirst(ANY_CURRENCY);
    }

    private static Pattern namesOf(String code) {
        Stream<String> symbols = Currency.getAvailableCurrencies().stream()
                .filter(currency -> currency.getCurrencyCode().equals(code))
                .flatMap(currency -> Stream.concat(Stream.of(Locale.ROOT), homesOf(currency)).map(currency::getSymbol));
        return Pattern.compile(Stream.concat(Stream.of(code), symbols).distinct()
                .filter(name -> name.chars().anyMatch(Character::isLetter))
                .sorted(Comparator.comparingInt(String::length).reversed()).map(Pattern::quote).collect(joining("|")));
    }

    private static Stream<Locale> homesOf(Currency currency) {
        return Stream.of(Locale.getISOCountries())
                .filter(country -> currency.equals(Currency.getInstance(Locale.of("", country))))
                .flatMap(country -> Locale.availableLocales().filter(locale -> locale.getCountry().equals(country)));
    }
}
