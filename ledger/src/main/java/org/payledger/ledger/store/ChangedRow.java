package org.payledger.ledger.store;

/** A row in memory is not what was written. That is a fault of the machine, and loading the rows again may cure it. */
public final class ChangedRow extends RuntimeException {
    public ChangedRow() {
        super("a row has changed in memory");
    }
}
