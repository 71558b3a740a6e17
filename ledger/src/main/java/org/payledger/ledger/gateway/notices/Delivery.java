package org.payledger.ledger.gateway.notices;

/** What became of a fact. In each case, that is durable. */
public enum Delivery {
    APPLIED,
    /** The ledger does not follow it as it was given, and that is listed as a case. */
    CONTRADICTED,
    /** Kept for a key that has no payment yet. */
    PARKED,
    /** It names no payment, and is listed as a case. */
    UNKNOWN_PAYMENT
}
