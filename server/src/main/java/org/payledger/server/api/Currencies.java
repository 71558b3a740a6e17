package org.payledger.server.api;

import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.Map;

/** The ISO 4217 currencies. */
public final class Currencies {
    /** For each code, how many digits of an amount follow the decimal mark. */
    public static final Map<String, Integer> DECIMALS = decimals();

    private Currencies() {}

    private static Map<String, Integer> decimals() {
        Map<String, Integer> decimals = new HashMap<>();
        for (Currency currency : Currency.getAvailableCurrencies()) {
            decimals.put(currency.getCurrencyCode(), Math.max(0, currency.getDefaultFractionDigits()));
        }
        decimals.put("UYW", 4); // In the standard, but not in the JDK.
        decimals.remove("XXX"); // The standard's code for "no currency".
        return Collections.unmodifiableMap(decimals);
    }
}
