package org.payledger.ledger.model;

/** What an order does if an account has too little, in place of being refused. They are stored by ordinal. */
public enum IfShort {
    /** The account borrows what it lacks from {@code owed:}. */
    OWE,
    /** A transfer moves what there is. */
    MOVE_LESS
}
