package org.payledger.client;

import org.payledger.client.model.Problem;

/** What became of a write. Only {@link Refused} means that no money moved, and only it allows a new key. */
public sealed interface Outcome<T> {
    /**
     * The write is durable, and was applied exactly once.
     *
     * @param replayed whether an earlier attempt with this key applied it, possibly one of this client's own retries
     */
    record Applied<T>(T value, boolean replayed) implements Outcome<T> {}

    /** The ledger has recorded a refusal under the key, so the key has moved nothing and never will. */
    record Refused<T>(Problem problem) implements Outcome<T> {}

    /**
     * There is no verdict for the key, so it may have paid, or may yet pay. Send the write again with the same key.
     *
     * @param lastProblem if it {@linkplain Problem#isRejection is a rejection}, such as a revoked API key, mend that
     *        first. It tells of the last attempts only, and an earlier one may have gone through.
     */
    record Unknown<T>(Problem lastProblem) implements Outcome<T> {}

    /** Returns the applied value, or throws a {@link LedgerException} that tells refused from unknown. */
    default T orThrow() {
        if (this instanceof Applied<T> applied) return applied.value();
        if (this instanceof Refused<T> refused) throw new LedgerException(refused.problem(), false);
        throw new LedgerException(((Unknown<T>) this).lastProblem(), true);
    }
}
