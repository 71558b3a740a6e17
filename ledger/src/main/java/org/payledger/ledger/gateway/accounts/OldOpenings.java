package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Finds the transactions that paid an account's opening balance. A release before 0.6.0 could force a copy that had one, after the
 * account's home had been told that it was lost.
 */
public record OldOpenings(Calls calls) {
    private static final int ENTRIES_PER_PAGE = 1000;

    /** What a home with no definition must know before it pays. */
    CompletableFuture<Evidence> searchFor(HomeView home) {
        return broughtBack(home).thenApply(found -> found.isEmpty()
                ? new Evidence.PaidAtOpening(home.id(), 0, 0)
                : new Evidence.PaidAtOpening(home.id(), found.getFirst().entries().getLast().amount(),
                        found.getFirst().time()));
    }

    /** Those on shards that such a release forced, and the one that the home knows of. */
    public CompletableFuture<List<Recorded>> all(HomeView home) {
        long opened = home.home().opened();
        return broughtBack(home).thenCombine(onEachShard(home, shard -> between(shard, home.id(), opened, opened)),
                (old, known) -> Stream.concat(old.stream(), known.stream()).distinct().toList());
    }

    /** Those of one shard, from one time up to another. */
    public CompletableFuture<List<Recorded>> between(int shard, String account, long from, long until) {
        List<Recorded> found = new ArrayList<>();
        return Futures.loop(new Query.Entries(account, from, 0, until, ENTRIES_PER_PAGE, null),
                query -> calls.read(shard, query).thenApply(reply -> {
                    var page = (Reply.Transactions) reply;
                    page.transactions().stream().filter(made -> made.cause() instanceof Cause.Opening)
                            .forEach(found::add);
                    if (!page.full()) return Optional.<Query.Entries>empty();
                    Recorded last = page.transactions().getLast();
                    return Optional
                            .of(new Query.Entries(account, last.time(), last.position(), until, ENTRIES_PER_PAGE,
                                    null));
                })).thenApply(_ -> found);
    }

    private CompletableFuture<List<Recorded>> broughtBack(HomeView home) {
        return onEachShard(home, shard -> calls.milestones(shard).thenCompose(own -> own.older().oldLossMicros() == null
                ? completedFuture(List.of())
                : between(shard, home.id(), 0, own.endOfOldLosses(calls.clock()))));
    }

    private static CompletableFuture<List<Recorded>> onEachShard(HomeView home,
            IntFunction<CompletableFuture<List<Recorded>>> search) {
        var shards = Stream.concat(Stream.of(home.shard()), home.links().stream().map(Link::shard)).toList();
        return Futures.all(shards, search::apply).thenApply(found -> found.stream().flatMap(List::stream).toList());
    }
}
