package org.payledger.ledger.gateway.calls;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Asks again for one part of a read of many shards, while its shard refuses that for lack of room. Failing would throw away the
 * answers of all the others, and the caller's retry would ask them again.
 */
public final class Patience<T> {
    private static final Backoff PAUSES = new Backoff(25, 400);
    /** From the first refusal. */
    private static final long PATIENCE_MILLIS = 2_000;

    private final Calls calls;
    private final Supplier<CompletableFuture<T>> read;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private int pauses;
    private boolean over;

    private Patience(Calls calls, Supplier<CompletableFuture<T>> read) {
        this.calls = calls;
        this.read = read;
    }

    public static CompletableFuture<Reply> read(Calls calls, int shard, Query query) {
        return with(calls, () -> calls.read(shard, query));
    }

    public static <T> CompletableFuture<T> with(Calls calls, Supplier<CompletableFuture<T>> read) {
        var patience = new Patience<>(calls, read);
        patience.ask();
        return patience.result;
    }

    private void ask() {
        Futures.attempt(read).whenComplete((answer, failure) -> {
            if (failure == null) {
                result.complete(answer);
            } else if (over || !(failure instanceof Unavailable unavailable && unavailable.overloaded())) {
                result.completeExceptionally(failure);
            } else {
                if (pauses == 0) calls.after(PATIENCE_MILLIS, () -> over = true);
                calls.after(PAUSES.millis(pauses++), this::ask);
            }
        });
    }
}
