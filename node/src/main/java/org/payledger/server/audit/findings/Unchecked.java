package org.payledger.server.audit.findings;

import java.util.concurrent.CompletionException;

/** A check could not be made. That says nothing about the books, either way. */
public final class Unchecked extends RuntimeException {
    public Unchecked(String why) {
        super(why);
    }

    public Unchecked(String why, Throwable cause) {
        super(why + ": " + reason(cause), cause);
    }

    public static String reason(Throwable failure) {
        if (failure.getClass() == CompletionException.class && failure.getCause() != null) {
            return reason(failure.getCause());
        }
        return failure.getMessage() == null ? failure.toString() : failure.getMessage();
    }
}
