package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Era;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Takes a shard's next era to the archive, if one is due. Nothing goes wrong if several run at once, or if one stops halfway. */
public record Evictor(Calls calls, int shard) {
    /** Packing is spread out, so that it takes a small share of the shard's thread. */
    private static final int PACKING_PAUSE_MILLIS = 10;

    /**
     * Completes with whether the floor has risen.
     *
     * @param archivist writes an era's volume, and completes only once another replica has read it back
     */
    public CompletableFuture<Boolean> run(Query.Evictable due,
            Function<Era, CompletableFuture<Command.Evict>> archivist) {
        return calls.read(shard, due).thenCompose(this::packUses).thenCompose(this::freezeIfDue)
                .thenCompose(reply -> reply instanceof Reply.Eviction(_, Era era, _, _) && era != null
                        ? thawWatched().thenCompose(_ -> archivist.apply(era))
                                .thenCompose(evict -> calls.write(shard, evict))
                        : completedFuture(reply))
                .thenApply(reply -> reply instanceof Reply.Ok);
    }

    /** Whether any shard has history that only the archive holds. */
    public static CompletableFuture<Boolean> hasEvicted(Calls calls) {
        Query query = new Query.Evictable(LedgerRules.FOR_EVER, true);
        return EveryShard.statuses(calls).thenCompose(
                all -> Futures.all(IntStream.range(0, all.size()).boxed().toList(), shard -> calls.read(shard, query)))
                .thenApply(replies -> replies.stream().anyMatch(reply -> ((Reply.Eviction) reply).floor() > 0));
    }

    private CompletableFuture<Reply> packUses(Reply next) {
        if (!(next instanceof Reply.Eviction due && due.hasUsesToPack() != null)) return completedFuture(next);
        return Futures.loop(true, _ -> calls.write(shard, new Command.PackUses()).thenCompose(reply -> {
            var more = new CompletableFuture<Optional<Boolean>>();
            calls.after(PACKING_PAUSE_MILLIS,
                    () -> more.complete(reply instanceof Reply.More ? Optional.of(true) : Optional.empty()));
            return more;
        })).thenApply(_ -> next);
    }

    private CompletableFuture<Reply> freezeIfDue(Reply next) {
        if (!(next instanceof Reply.Eviction(_, _, long dueTime, _)) || dueTime == 0) return completedFuture(next);
        // If a page is not enough, the janitor has yet to sum the journal that far.
        return calls.read(shard, new Query.Summing(dueTime, null))
                .thenCompose(reply -> reply instanceof Reply.Summed summed && summed.whole()
                        ? calls.write(shard, new Command.Freeze(summed.turnover()))
                        : completedFuture(next));
    }

    private CompletableFuture<Boolean> thawWatched() {
        return Futures.loop(true, _ -> calls.write(shard, new Command.ThawWatched())
                .thenApply(reply -> reply instanceof Reply.More ? Optional.of(true) : Optional.empty()));
    }
}
