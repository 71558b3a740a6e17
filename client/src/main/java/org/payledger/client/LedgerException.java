package org.payledger.client;

import org.payledger.client.model.Problem;

/** A request that was refused, or that got no answer before its deadline. */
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

    /** Whether the outcome is unknown, so that the same request should be sent again. */
    public boolean retryable() {
        return retryable;
    }
}
