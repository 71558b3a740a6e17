package org.payledger.ledger.model;

public enum AccountKind {
    CUSTOMER, MERCHANT, FEES, FUNDING, DISPUTES, OWED, PROCESSOR;

    /** Whether the balance may be negative, so that a debit needs no spending rights. */
    public boolean unlimited() {
        return this == FUNDING || this == OWED || this == PROCESSOR;
    }
}
