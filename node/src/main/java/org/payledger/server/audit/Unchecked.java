package org.payledger.server.audit;

import java.util.concurrent.CompletionException;

/** A check could not be made. That says nothing about the books, either way. */
final class Unchecked extends RuntimeException {
    Unchecked(String why) {
        super(why);
    }

    Unchecked(String why, Throwable cause) {
        super(why + ": " + reason(cause), cause);
    }

    static String reason(Throwable failure) {
        if (failure.getClass() == CompletionException.class && failure.getCause() != null) {
            return reason(failure.getCause());
        }
        return failure.getMessage() == null ? failure.toString() : failure.getMessage();
    }
}
