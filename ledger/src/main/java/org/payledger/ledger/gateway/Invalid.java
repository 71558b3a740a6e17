package org.payledger.ledger.gateway;

import java.util.concurrent.CompletionException;

/** The request is wrong in a way that only the ledger can tell, such as a future time. Nothing was recorded. */
public final class Invalid extends CompletionException {
    Invalid(String message) {
        super(message);
    }
}
