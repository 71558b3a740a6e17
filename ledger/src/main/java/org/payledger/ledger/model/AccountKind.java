package org.payledger.ledger.model;

public enum AccountKind {
    CUSTOMER, MERCHANT, FEES, FUNDING, DISPUTES, OWED, PROCESSOR,
    /** The platform's own, such as a bank account. */
    INTERNAL,
    /** The same with {@code allow_negative}. */
    UNLIMITED_INTERNAL;

    /** Whether the balance may be negative, so that a debit needs no spending rights. */
    public boolean unlimited() {
        return this == FUNDING || this == OWED || this == PROCESSOR || this == UNLIMITED_INTERNAL;
    }

    /** Whether callers create such accounts, and may block them. */
    public boolean isCreated() {
        return this == CUSTOMER || this == MERCHANT || isInternal();
    }

    public boolean isInternal() {
        return this == INTERNAL || this == UNLIMITED_INTERNAL;
    }

    /** Whether an idle part retires. Any other stays open on every shard that has used it. */
    public boolean retires() {
        return isCreated() && !unlimited();
    }
}
