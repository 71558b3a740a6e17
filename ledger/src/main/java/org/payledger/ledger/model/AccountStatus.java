package org.payledger.ledger.model;

/** They are stored by ordinal. */
public enum AccountStatus {
    ACTIVE,
    /** No caller may debit it, except to refund or with {@link IfShort#OWE}. */
    DEBITS_BLOCKED
}
