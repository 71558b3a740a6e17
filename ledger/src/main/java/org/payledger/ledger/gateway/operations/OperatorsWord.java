package org.payledger.ledger.gateway.operations;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.protocol.UncheckedStop;

/** Tells every shard what only an operator can know. A shard waits for that as long as a register of its own has a value. */
public record OperatorsWord(Calls calls) {
    /** Says whether any shard was waiting. A forced shard tells the others of its loss as it mends, so that comes first. */
    public CompletableFuture<Boolean> endResending() {
        return empty(Resending.REGISTER, status -> status.awaitsResending() != null,
                shards -> Soundness.unmended(calls, shards, false).thenAccept(unmended -> {
                    if (!unmended.isEmpty()) throw Unavailable.whileMending(unmended.getFirst());
                }));
    }

    /**
     * Confirms the clocks, unless some are still far ahead of ledger time, which the operator has just set. A shard would follow those
     * for good. The result is the shards that have such clocks.
     */
    public CompletableFuture<List<Integer>> confirmClocksUnlessAhead() {
        return EveryShard.statusesWithForced(calls, shard -> calls.write(shard, new Command.Tick()))
                .thenCompose(statuses -> {
                    List<Integer> ahead = IntStream.range(0, statuses.size())
                            .filter(shard -> statuses.get(shard).awaitsDate() != null).boxed().toList();
                    return ahead.isEmpty() ? confirmClocks().thenApply(_ -> ahead) : completedFuture(ahead);
                });
    }

    /** Says whether any shard was waiting. */
    public CompletableFuture<Boolean> confirmClocks() {
        return empty(UncheckedStop.REGISTER, status -> status.uncheckedLeapMicros() != null,
                _ -> completedFuture(true));
    }

    /** @param check takes the number of shards, once their registers have been read */
    private CompletableFuture<Boolean> empty(String name, Predicate<ShardStatus> waits,
            IntFunction<CompletableFuture<?>> check) {
        return statuses().thenCompose(statuses -> {
            List<Integer> shards = IntStream.range(0, statuses.size()).boxed().toList();
            return Futures.all(shards, shard -> register(shard, name))
                    .thenCompose(registers -> check.apply(shards.size())
                            .thenCompose(_ -> Futures.all(shards, shard -> empty(shard, name, registers))));
        }).thenCompose(emptied -> statuses().thenApply(statuses -> {
            if (statuses.stream().anyMatch(waits)) throw new Unavailable("a shard has begun to wait anew", false);
            return emptied.contains(true);
        }));
    }

    /** A shard that has never waited is told too, since a move's source may be about to pass its own wait on. */
    private CompletableFuture<Boolean> empty(int shard, String name, List<Register> registers) {
        Register register = registers.get(shard);
        boolean isDue = register.isSameAs(Register.UNSET)
                ? registers.stream().anyMatch(other -> other.value().length > 0)
                : register.value().length > 0;
        return isDue
                ? calls.write(shard, new Command.SetRegister(name, register.version(), new byte[0]))
                        .thenApply(_ -> true)
                : completedFuture(false);
    }

    private CompletableFuture<List<ShardStatus>> statuses() {
        return EveryShard.statusesWithForced(calls, shard -> calls.read(shard, new Query.Status()));
    }

    private CompletableFuture<Register> register(int shard, String name) {
        return calls.read(shard, new Query.GetRegister(name)).thenApply(reply -> ((Reply.Value) reply).register());
    }
}
