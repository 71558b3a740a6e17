package org.payledger.client.model;

import org.jspecify.annotations.Nullable;

/** An account to create. Its opening balance comes from {@code funding:}. */
public record NewAccount(String id, Kind kind, String currency, long openingBalance, long creditLimit,
        @Nullable Boolean allowNegative) {
    public NewAccount(String id, Kind kind, String currency, long openingBalance, long creditLimit) {
        this(id, kind, currency, openingBalance, creditLimit, null);
    }

    /** Customers pay, and merchants are paid. An internal account is the platform's own, and does neither. */
    public enum Kind {
        CUSTOMER, MERCHANT, INTERNAL
    }

    public static NewAccount customer(String id, String currency, long openingBalance) {
        return new NewAccount(id, Kind.CUSTOMER, currency, openingBalance, 0);
    }

    public static NewAccount merchant(String id, String currency) {
        return new NewAccount(id, Kind.MERCHANT, currency, 0, 0);
    }

    public static NewAccount internal(String id, String currency, boolean allowNegative) {
        return new NewAccount(id, Kind.INTERNAL, currency, 0, 0, allowNegative);
    }
}
