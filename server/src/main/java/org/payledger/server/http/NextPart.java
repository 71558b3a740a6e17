package org.payledger.server.http;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The next part of a long answer. It waits for room as a page does, and its caller's API key must still be good. */
record NextPart(Exchange exchange, Response.Rest rest) implements Admission.Waiter {
    void lineUp() {
        exchange.connection.loop.lineUp(exchange.lane, exchange.caller, this, 0);
    }

    @Override
    public boolean isWaiting() {
        return exchange.connection.isOpen();
    }

    @Override
    public void start() {
        lane().started(Response.PART_BYTES);
        exchange.chargeShare(Response.PART_BYTES);
        exchange.confirmKey().thenCompose(_ -> rest.next().get()).whenCompleteAsync(this::finish, exchange.eventLoop());
    }

    /** An answer that has begun cannot be turned into a refusal. */
    @Override
    public void refuse() {
        lineUp();
    }

    private void finish(@Nullable Response part, @Nullable Throwable failure) {
        int bytes = exchange.connection.goOn(exchange,
                part != null ? part : Problem.of(requireNonNull(failure)).response());
        exchange.chargeShare(-Response.PART_BYTES);
        lane().finished(Response.PART_BYTES, bytes, failure == null);
        exchange.connection.loop.wake();
    }

    private Admission lane() {
        return exchange.connection.loop.admission(exchange.lane);
    }
}
