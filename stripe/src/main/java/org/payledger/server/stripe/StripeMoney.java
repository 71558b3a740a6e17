package org.payledger.server.stripe;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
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
        String currency = currency(object);
        return new StripeMoney(amount(object, field, currency), currency);
    }

    static long orZero(JsonNode object, String field) {
        return object.hasNonNull(field) ? of(object, field).amount : 0;
    }

    static String currency(JsonNode object) {
        String currency = object.path("currency").stringValue("").toUpperCase(Locale.ROOT);
        if (!Currencies.DECIMALS.containsKey(currency)) {
            throw Problem.invalid("data.object.currency must be an ISO 4217 code");
        }
        return currency;
    }

    static long amount(JsonNode object, String field, String currency) {
        JsonNode units = object.path(field);
        if (!units.isIntegralNumber()) throw Problem.invalid("data.object." + field + " must be an integer");
        return convert(new BigDecimal(units.bigIntegerValue()), currency, RoundingMode.UNNECESSARY, field);
    }

    /** For a sum that may have come through an exchange rate. */
    static long rounded(BigDecimal units, String currency) {
        return convert(units, currency, RoundingMode.HALF_EVEN, "balance_transactions");
    }

    /** For a sum of two amounts, which no payment could bear if it passes the largest. */
    static long capped(long sum) {
        return Math.min(sum, Checks.MAX_AMOUNT);
    }

    private static long convert(BigDecimal units, String currency, RoundingMode rounding, String field) {
        int stripes = NO_DECIMALS.contains(currency) ? 0 : THREE_DECIMALS.contains(currency) ? 3 : 2;
        try {
            long amount = units.scaleByPowerOfTen(Objects.requireNonNull(Currencies.DECIMALS.get(currency)) - stripes)
                    .setScale(0, rounding).longValueExact();
            if (amount >= 0 && amount <= Checks.MAX_AMOUNT) return amount;
        } catch (ArithmeticException _) {
            // Refused below.
        }
        throw Problem
                .invalid("data.object." + field + " is out of range, or a fraction of the minor unit of " + currency);
    }
}
