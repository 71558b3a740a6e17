package org.payledger.ledger.gateway.orders;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Resending;

/** Tells every shard that the lost requests have all been sent again. */
public record ResendingEnd(Calls calls) {
    /** Says whether any shard was waiting for that. A forced shard tells the others of its loss as it mends, so that comes first. */
    public CompletableFuture<Boolean> run() {
        return EveryShard.statuses(calls).thenCompose(statuses -> {
            List<Integer> shards = IntStream.range(0, statuses.size()).boxed().toList();
            return Futures.all(shards, this::register)
                    .thenCompose(registers -> Soundness.unmended(calls, shards.size(), false).thenCompose(unmended -> {
                        if (!unmended.isEmpty()) throw Unavailable.whileMending(unmended.getFirst());
                        return Futures.all(shards, shard -> end(shard, registers.get(shard)));
                    }));
        }).thenCompose(ended -> EveryShard.statuses(calls).thenApply(statuses -> {
            if (statuses.stream().anyMatch(status -> status.awaitsResending() != null)) throw Unavailable.outdated();
            return ended.contains(true);
        }));
    }

    private CompletableFuture<Register> register(int shard) {
        return calls.read(shard, new Query.GetRegister(Resending.REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }

    private CompletableFuture<Boolean> end(int shard, Register register) {
        return Resending.isUnderWay(register)
                ? calls.write(shard, Resending.end(register)).thenApply(_ -> true)
                : completedFuture(false);
    }
}
