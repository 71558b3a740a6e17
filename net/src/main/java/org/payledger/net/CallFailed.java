package org.payledger.net;

import java.util.concurrent.CompletionException;

/**
 * A call got no reply. It is a {@link CompletionException} without a stack trace, so that futures pass it on as it is
 * and failing stays cheap.
 */
public final class CallFailed extends CompletionException {
    /** Why there is no reply. */
    public enum Reason {
        /** The connection could not be made, or it broke. The peer may have handled the request. */
        UNREACHABLE,
        /** The time ran out. The peer may have handled the request, or may still. */
        TIMED_OUT,
        /** Too much was already waiting for this peer. The request was not sent. */
        QUEUE_FULL,
        /** The payload was too large, or the peer has no such service, or its handler refused or threw. */
        REFUSED
    }

    private final Reason reason;

    public CallFailed(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    /** Whether a call's future failed for this reason. */
    public static boolean is(Throwable failure, Reason reason) {
        return failure instanceof CallFailed call && call.reason == reason;
    }

    public Reason reason() {
        return reason;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
