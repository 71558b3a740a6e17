package org.payledger.client.model;

/** An account to create. Its opening balance comes from {@code funding:}. */
public record NewAccount(String id, Kind kind, String currency, long openingBalance, long creditLimit) {
    /** Customers pay, and merchants are paid. */
    public enum Kind {
        CUSTOMER, MERCHANT
    }

    public static NewAccount customer(String id, String currency, long openingBalance) {
        return new NewAccount(id, Kind.CUSTOMER, currency, openingBalance, 0);
    }

    public static NewAccount merchant(String id, String currency) {
        return new NewAccount(id, Kind.MERCHANT, currency, 0, 0);
    }
}
