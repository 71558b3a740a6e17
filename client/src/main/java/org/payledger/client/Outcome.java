package org.payledger.client;

import org.payledger.client.model.Problem;

/** What became of a write. Only {@link Refused} means that no money moved. */
public sealed interface Outcome<T> {
    /**
     * The write is durable, and was applied exactly once.
     *
     * @param replayed whether an earlier attempt with this key applied it, possibly one of this client's own retries
     */
    record Applied<T>(T value, boolean replayed) implements Outcome<T> {}

    /** This request was not applied, and sending it again would not change that. */
    record Refused<T>(Problem problem) implements Outcome<T> {}

    /** No answer came in time. The write may have been applied, or may yet be: send it again with the same key. */
    record Unknown<T>(Problem lastProblem) implements Outcome<T> {}

    /** Returns the applied value, or throws a {@link LedgerException} that tells refused from unknown. */
    default T orThrow() {
        if (this instanceof Applied<T> applied) return applied.value();
        if (this instanceof Refused<T> refused) throw new LedgerException(refused.problem(), false);
        throw new LedgerException(((Unknown<T>) this).lastProblem(), true);
    }
}
