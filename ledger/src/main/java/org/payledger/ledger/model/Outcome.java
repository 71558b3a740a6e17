package org.payledger.ledger.model;

/** A final answer. An unknown outcome is not one of these: its future fails instead. */
public sealed interface Outcome<T> {
    /** Whether an earlier delivery of the same request decided it. */
    boolean replayed();

    record Applied<T>(T value, boolean replayed) implements Outcome<T> {}

    record Refused<T>(Refusal refusal, boolean replayed) implements Outcome<T> {}
}
