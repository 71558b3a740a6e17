package org.payledger.ledger.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Reply;

/** A submitter for callers that want a future and a whole record. */
final class FutureOutcome extends CompletableFuture<Outcome<Recorded>> implements Submitter {
    private final BooleanSupplier wanted;

    FutureOutcome(BooleanSupplier wanted) {
        this.wanted = wanted;
    }

    @Override
    public boolean isWaiting() {
        return wanted.getAsBoolean();
    }

    @Override
    public void paid(Order.Payment order, TransactionId id, long time) {
        decided(new Outcome.Applied<>(new Reply.Paid(id.position(), time).recorded(id.shard(), id.keyPrefix(), order),
                false));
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
