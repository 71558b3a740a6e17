package org.payledger.server.http;

import java.util.Locale;

/** A kind of write that an API key may make beyond its role. Keys store them by ordinal. */
public enum Scope {
    /** Creating accounts that bring no money: with no opening balance or credit limit, and that may not be negative. */
    ACCOUNTS,
    /** Transfers of up to an amount, from a created account to {@code funding:}. */
    PAYOUTS,
    /** Transfers from {@code funding:}. */
    TOP_UPS,
    /** Refunds that may leave a debt, and such transfers from created accounts. */
    DEBTS,
    /** Updating accounts. */
    RISK,
    /** Closing exceptions. */
    EXCEPTIONS;

    /** Its name in the API. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
