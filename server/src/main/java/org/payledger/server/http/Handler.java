package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;

/** Answers the requests of one route. */
@FunctionalInterface
public interface Handler {
    /**
     * Called on the connection's event loop, which it must not block. To refuse, throw a {@link Problem} or fail the
     * future with one. Any other failure tells the caller that the outcome is unknown.
     */
    CompletableFuture<Response> handle(Request request);
}
