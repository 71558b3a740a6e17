package org.payledger.ledger.gateway.operations;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;

/** A submitter for callers that want a future and a whole record. */
public final class FutureOutcome extends CompletableFuture<Outcome<Recorded>> implements Submitter {
    private final BooleanSupplier wanted;
    private final long actor;

    public FutureOutcome(BooleanSupplier wanted, long actor) {
        this.wanted = wanted;
        this.actor = actor;
    }

    @Override
    public long actor() {
        return actor;
    }

    @Override
    public boolean isWaiting() {
        return wanted.getAsBoolean();
    }

    @Override
    public void paid(Receipt receipt) {
        decided(new Outcome.Applied<>(receipt.recorded(), false));
    }

    @Override
    public void decided(Outcome<Recorded> outcome) {
        complete(outcome);
    }

    @Override
    public void failed(Throwable failure) {
        completeExceptionally(failure);
    }
}
