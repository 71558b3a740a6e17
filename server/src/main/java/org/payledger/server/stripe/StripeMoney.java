package org.payledger.server.stripe;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import org.payledger.ledger.model.Checks;
import org.payledger.server.api.Currencies;
import org.payledger.server.http.Problem;
import tools.jackson.databind.JsonNode;

/** An amount of Stripe's in ISO 4217 minor units. Stripe's own unit differs for some currencies, such as ISK and MGA. */
record StripeMoney(long amount, String currency) {
    /** Stripe gives UGX as having no decimals too, but its API takes it, like ISK, with two. */
    private static final Set<String> NO_DECIMALS = Set.of("BIF", "CLP", "DJF", "GNF", "JPY", "KMF", "KRW", "MGA", "PYG",
            "RWF", "VND", "VUV", "XAF", "XOF", "XPF");
    private static final Set<String> THREE_DECIMALS = Set.of("BHD", "JOD", "KWD", "OMR", "TND");

    static StripeMoney of(JsonNode object, String field) {
        String currency = object.path("currency").stringValue("").toUpperCase(Locale.ROOT);
        JsonNode units = object.path(field);
        if (!units.isIntegralNumber()) throw Problem.invalid("data.object." + field + " must be an integer");
        Integer decimals = Currencies.DECIMALS.get(currency);
        if (decimals == null) throw Problem.invalid("data.object.currency must be an ISO 4217 code");
        int stripes = NO_DECIMALS.contains(currency) ? 0 : THREE_DECIMALS.contains(currency) ? 3 : 2;
        try {
            long amount = new BigDecimal(units.bigIntegerValue(), stripes).movePointRight(decimals).longValueExact();
            if (amount >= 0 && amount <= Checks.MAX_AMOUNT) return new StripeMoney(amount, currency);
        } catch (ArithmeticException _) {
            // Refused below.
        }
        throw Problem
                .invalid("data.object." + field + " is out of range, or a fraction of the minor unit of " + currency);
    }
}
