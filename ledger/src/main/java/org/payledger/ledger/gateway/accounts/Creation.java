package org.payledger.ledger.gateway.accounts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Reply;

/** A new account on its way to its home. */
public final class Creation extends Calls.Result<Outcome<AccountDefinition>> {
    private final Calls calls;
    private final PrerequisiteFetcher fetcher;
    private final AccountDefinition definition;
    private final @Nullable Actor actor;
    private final int slot;
    private final int home;
    private final long since;

    public Creation(Calls calls, PrerequisiteFetcher fetcher, AccountDefinition definition, @Nullable Actor actor) {
        this.actor = actor;
        this.calls = calls;
        this.fetcher = fetcher;
        this.definition = definition;
        slot = SlotMap.slotOf(definition.id());
        home = calls.shardOf(slot);
        since = calls.clock();
    }

    public CompletableFuture<Outcome<AccountDefinition>> start() {
        return calls.start(home, new Command.Create(definition, List.of(), actor), this);
    }

    @Override
    public boolean isUsual(Reply reply) {
        return reply instanceof Reply.Created;
    }

    @Override
    public Outcome<AccountDefinition> of(Reply last) {
        return last instanceof Reply.Created(boolean replayed)
                ? new Outcome.Applied<>(definition, replayed)
                : new Outcome.Refused<>(((Reply.Refused) last).refusal(), false);
    }

    @Override
    public CompletableFuture<Outcome<AccountDefinition>> goOn(CompletableFuture<Reply> first) {
        return fetcher.finish(since, first.thenCompose(reply -> calls.follow(home, reply, sender(List.of()), 0)),
                evidence -> calls.atOwner(slot, sender(evidence)), PrerequisiteFetcher.ALWAYS).thenApply(this::of);
    }

    private IntFunction<CompletableFuture<Reply>> sender(List<Evidence> evidence) {
        return shard -> calls.startAdmitted(shard, new Command.Create(definition, evidence, actor));
    }
}
