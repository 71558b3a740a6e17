package org.payledger.ledger.gateway.calls;

import java.util.concurrent.CompletionException;

/** The request is wrong in a way that only the ledger can tell, such as a future time. Nothing was recorded. */
public final class Invalid extends CompletionException {
    public Invalid(String message) {
        super(message);
    }
}
