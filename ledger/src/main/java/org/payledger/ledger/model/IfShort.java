package org.payledger.ledger.model;

/** What an operation does if an account has too little, if that is not its usual way. They are stored by ordinal. */
public enum IfShort {
    /** The account borrows what it lacks from {@code owed:}. */
    OWE,
    /** A transfer moves what there is. */
    MOVE_LESS,
    /**
     * A refund is refused even if the processor has reported it, since its sender may make no debts. It is no part of the
     * request, so no fingerprint and no record has it. Cluster version 8 brought it.
     */
    REFUSE
}
