package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;

/** One sending of a request; the first is number 1. */
record Attempt(Request request, int number, long startNanos, Consumer<Response> done) {
    void fail(String reason) {
        done.accept(new Response(Response.NO_ANSWER, false, reason.getBytes(UTF_8), number));
    }
}
