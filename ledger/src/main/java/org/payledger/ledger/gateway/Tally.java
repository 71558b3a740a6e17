package org.payledger.ledger.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Adds up an account's active parts as their shards answer. It waits for no other shard. */
final class Tally {
    /** One part that a tally waits for. */
    record Visit(Tally tally, Outline.Stop stop) {}

    final List<Visit> visits = new ArrayList<>();

    private final String account;
    /** Whether the sums are coherent. */
    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private Exact balance = Exact.ZERO;
    private Exact held = Exact.ZERO;
    private int unanswered;

    /** The outline must have an active part. */
    Tally(String account, Outline outline) {
        this.account = account;
        for (Outline.Stop stop : outline.stops()) {
            visits.add(new Visit(this, stop));
        }
        unanswered = visits.size();
    }

    /** Asks one shard for all of these parts in one query. The future tells only that the query has ended. */
    static CompletableFuture<?> read(Calls calls, int shard, List<Visit> visits) {
        List<String> accounts = new ArrayList<>(visits.size());
        for (Visit visit : visits) {
            accounts.add(visit.tally.account);
        }
        return calls.read(shard, new Query.SharesOf(accounts)).thenAccept(reply -> {
            List<Reply.Shares.Share> shares = ((Reply.Shares) reply).shares();
            for (int i = 0; i < visits.size(); i++) {
                visits.get(i).tally.add(visits.get(i).stop, shares.get(i));
            }
        }).exceptionally(failure -> {
            visits.forEach(visit -> visit.tally.done.completeExceptionally(failure));
            return null;
        });
    }

    /**
     * Completes an outline that has this tally's stops and was read before any of them. The result is empty if the sum
     * could hold a debit without the credit that paid for it.
     */
    CompletableFuture<Optional<Outline>> complete(Outline outline) {
        return done.thenApply(coherent -> coherent ? Optional.of(outline.completed(balance, held)) : Optional.empty());
    }

    private void add(Outline.Stop stop, Reply.Shares.Share share) {
        if (!stop.covers(share.era(), share.received())) done.complete(false);
        balance = balance.add(share.balance());
        held = held.add(share.held());
        if (--unanswered == 0) done.complete(true);
    }
}
