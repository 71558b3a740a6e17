package org.payledger.ledger.gateway.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Carries out one shard's walk over its past from before cluster version 5. It may die at any step. */
public record Backfiller(Gateway gateway, int shard, ChargeAdapter charges) {
    /** Does one page, and completes with whether there was one. */
    public CompletableFuture<Boolean> step() {
        return gateway.calls.read(shard, new Query.Backfill()).thenCompose(reply -> {
            if (reply instanceof Reply.Backfilling(int forcedQuorums))
                return endWait(forcedQuorums).thenApply(_ -> false);
            if (reply instanceof Reply.KeysUnsearched(long expiredBefore))
                return new UntracedKeySearch(gateway, shard).run(expiredBefore).thenApply(_ -> true);
            if (!(reply instanceof Reply.Backfill page)) return completedFuture(false);
            var byOwner = page.uses().stream().collect(
                    Collectors.groupingBy(use -> gateway.calls.shardOf(use.slot()), TreeMap::new, Collectors.toList()));
            return Futures.all(List.copyOf(byOwner.values()), this::remember)
                    .thenCompose(_ -> Futures.all(page.notices(),
                            again -> gateway.notices.deliver(again.payment(), again.notice(),
                                    PrerequisiteFetcher.ALWAYS)))
                    .thenCompose(_ -> Futures.all(page.failed(),
                            charge -> charges.review(gateway, charge).thenApply(_ -> true)))
                    .thenCompose(_ -> gateway.calls.write(shard, new Command.StepBackfill(page.from(), page.to())))
                    .thenApply(_ -> true);
        });
    }

    /** Asks the shards in turn, so that a long wait costs few calls. One that has never had a slot has no key, and no janitor. */
    private CompletableFuture<Boolean> endWait(int forcedQuorums) {
        int[] shards = {1};
        return Futures.loop(0, other -> other == shards[0]
                ? gateway.calls.write(shard, new Command.EndBackfill(forcedQuorums)).thenApply(_ -> Optional.empty())
                : gateway.status(other).thenApply(status -> {
                    shards[0] = Math.max(shards[0], status.shardsKnown());
                    boolean ended = status.version() != null && status.recordsToBackfill() == null;
                    return ended ? Optional.of(other + 1) : Optional.empty();
                }));
    }

    private CompletableFuture<Boolean> remember(List<Parcel.OfUse> uses) {
        return Futures.loop(uses, left -> gateway.calls
                .atOwner(left.getFirst().slot(), owner -> gateway.calls.write(owner, new Command.Remember(left)))
                .thenApply(reply -> Optional.of(((Reply.Parcels) reply).parcels()).filter(rest -> !rest.isEmpty())
                        .map(rest -> rest.stream().map(Parcel.OfUse.class::cast).toList())));
    }
}
