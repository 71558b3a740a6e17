package org.payledger.ledger.gateway;

import java.util.concurrent.CompletionException;

/**
 * The outcome is unknown, and the same request may be sent again. It is a {@link CompletionException} without a stack
 * trace, so that futures pass it on as it is and refusing stays cheap.
 */
public final class Unavailable extends CompletionException {
    private final boolean overloaded;

    public Unavailable(String message, boolean overloaded) {
        super(message);
        this.overloaded = overloaded;
    }

    /** Whether a full queue caused this, rather than a fault. */
    public boolean overloaded() {
        return overloaded;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
