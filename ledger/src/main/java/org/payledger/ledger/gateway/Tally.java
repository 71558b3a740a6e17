package org.payledger.ledger.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Collects an account's active parts as their shards answer. It waits for no other shard. */
final class Tally {
    final List<Outline.Stop> stops;
    final CompletableFuture<Tally> collected = new CompletableFuture<>();

    private final String account;
    private final Reply.Shares.@Nullable Share[] byShard;
    private int unanswered;

    /** The outline must have an active part. */
    Tally(String account, Outline outline) {
        this.account = account;
        stops = outline.stops();
        unanswered = stops.size();
        byShard = new Reply.Shares.Share[1 + stops.stream().mapToInt(Outline.Stop::shard).max().orElseThrow()];
    }

    /** Asks a shard for its part of each tally, in one query. The future tells only that the query has ended. */
    static CompletableFuture<?> read(Calls calls, int shard, List<Tally> tallies) {
        List<String> accounts = new ArrayList<>(tallies.size());
        for (Tally tally : tallies) {
            accounts.add(tally.account);
        }
        return calls.readHeld(shard, new Query.SharesOf(accounts)).thenAccept(reply -> {
            List<Reply.Shares.Share> shares = ((Reply.Shares) reply).shares();
            for (int i = 0; i < tallies.size(); i++) {
                Tally tally = tallies.get(i);
                tally.byShard[shard] = shares.get(i);
                if (--tally.unanswered == 0) tally.collected.complete(tally);
            }
        }).exceptionally(failure -> {
            tallies.forEach(tally -> tally.collected.completeExceptionally(failure));
            return null;
        });
    }

    /**
     * Adds the parts to an outline, which may have been read before or after them. The result is empty if the outline
     * names a part that was not collected, or if the sum could hold a debit without the credit that paid for it.
     */
    Optional<Outline> complete(Outline outline) {
        Exact balance = Exact.ZERO;
        Exact held = Exact.ZERO;
        for (Outline.Stop stop : outline.stops()) {
            Reply.Shares.Share share = stop.shard() < byShard.length ? byShard[stop.shard()] : null;
            if (share == null || !stop.counters().agreeWith(share.counters())) return Optional.empty();
            balance = balance.add(share.balance());
            held = held.add(share.held());
        }
        return Optional.of(outline.completed(balance, held));
    }
}
