package org.payledger.client;

import org.payledger.client.model.Problem;

/** A request that was refused, or whose outcome is unknown. */
public final class LedgerException extends RuntimeException {
    private final Problem problem;
    private final boolean retryable;

    LedgerException(Problem problem, boolean retryable) {
        super(problem.toString());
        this.problem = problem;
        this.retryable = retryable;
    }

    public Problem problem() {
        return problem;
    }

    /** Whether the outcome is unknown, so that a write may have been applied and must keep its key. */
    public boolean retryable() {
        return retryable;
    }
}
