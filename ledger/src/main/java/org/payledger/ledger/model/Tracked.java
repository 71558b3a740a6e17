package org.payledger.ledger.model;

import org.jspecify.annotations.Nullable;

/** A transaction as it is now. */
public record Tracked(Recorded recorded, @Nullable Sequel sequel) {
    /** What is known of a payment. */
    public Facts facts() {
        return sequel instanceof Sequel.Known known ? known.facts() : Facts.NONE;
    }
}
