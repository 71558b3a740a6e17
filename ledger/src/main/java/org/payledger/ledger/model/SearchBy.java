package org.payledger.ledger.model;

/** What transactions can be found by. They are stored by ordinal. */
public enum SearchBy {
    REFERENCE, CHARGE, REFUND,
    /** The administrative log, all of which is under the empty text. */
    ADMINISTRATION
}
