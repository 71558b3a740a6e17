package org.payledger.ledger.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Aid;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;

/** A new account on its way to its home. */
final class Creation extends Calls.Result<Outcome<AccountDefinition>> {
    private final Calls calls;
    private final Errands errands;
    private final AccountDefinition definition;
    private final int slot;
    private final int home;
    private final long since;

    Creation(Calls calls, Errands errands, AccountDefinition definition) {
        this.calls = calls;
        this.errands = errands;
        this.definition = definition;
        slot = SlotMap.slotOf(definition.id());
        home = calls.shardOf(slot);
        since = calls.clock();
    }

    CompletableFuture<Outcome<AccountDefinition>> start() {
        return calls.start(home, new Command.Create(definition, List.of()), this);
    }

    @Override
    boolean isUsual(Reply reply) {
        return reply instanceof Reply.Created;
    }

    @Override
    Outcome<AccountDefinition> of(Reply last) {
        return last instanceof Reply.Created(boolean replayed)
                ? new Outcome.Applied<>(definition, replayed)
                : new Outcome.Refused<>(((Reply.Refused) last).refusal(), false);
    }

    @Override
    CompletableFuture<Outcome<AccountDefinition>> goOn(CompletableFuture<Reply> first) {
        return errands.finish(since, first.thenCompose(reply -> calls.follow(home, reply, sender(List.of()), 0)),
                aids -> calls.atOwner(slot, sender(aids)), Errands.ALWAYS).thenApply(this::of);
    }

    private IntFunction<CompletableFuture<Reply>> sender(List<Aid> aids) {
        return shard -> calls.start(shard, new Command.Create(definition, aids));
    }
}
