package org.payledger.ledger.gateway;

/** What became of a fact. In each case, that is durable. */
public enum Delivery {
    APPLIED,
    /** Its payment is not what it assumed, and that is listed as an anomaly. */
    CONTRADICTED,
    /** Kept for a key that has no payment yet. */
    PARKED,
    /** It names no payment, and is listed as an anomaly. */
    UNKNOWN_PAYMENT
}
