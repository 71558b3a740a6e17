package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.accounts.OldOpenings;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * An account's definition moves with its home, while the transaction that paid its opening balance stays where it was made. If a
 * forced quorum has lost only that, this lets the account be opened again.
 *
 * <p>It is frozen, and serves only a ledger that has had an {@link OldLossRecovery}.
 */
final class LostOpenings {
    private final Calls calls;
    private final int shard;
    /** Accounts that are older than this lost no opening here. */
    private long after = Long.MAX_VALUE;
    private long ownHomesAfter = Long.MAX_VALUE;

    LostOpenings(Calls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    /** Adds the accounts of the shard's lost time to the check. */
    CompletableFuture<?> prepare() {
        LostTime lostTime = new LostTime(calls, shard);
        return lostTime.exists()
                .thenCompose(applies -> applies ? lostTime.start() : completedFuture(Long.MAX_VALUE))
                .thenAccept(start -> after = start).thenCompose(_ -> calls.hasVersion6(shard))
                .thenCompose(has -> has
                        ? Survey.take(calls, shard).thenAccept(this::repeatChecksOf)
                        : CompletableFuture.allOf());
    }

    /**
     * Adds the shard's own homes that other shards' mendings have checked, since it may have lost their word. It adds no older
     * ones, whose opening an operator may have made good by a transfer.
     */
    void repeatChecksOf(Survey shards) {
        ownHomesAfter = shards.oldLossMicros();
    }

    /** @param since when the gateway began to read the home */
    CompletableFuture<Reply> check(HomeView home, long since) {
        long created = home.home().created();
        long from = home.shard() == shard ? Math.min(after, ownHomesAfter) : after;
        if (home.home().openingBalance() == 0 || home.home().opened() <= from) return completedFuture(Reply.OK);
        List<Integer> linked = Stream.concat(Stream.of(home.shard()), home.links().stream().map(Link::shard)).toList();
        // A home that is being mended may have yet to hear of some part.
        return isOnAny(home, linked)
                .thenCompose(found -> found
                        ? completedFuture(true)
                        : isOnAny(home, IntStream.range(0, calls.shards()).boxed().toList()))
                .thenCompose(found -> found
                        ? completedFuture(Reply.OK)
                        : calls.writeHome(home.id(), new Command.Dated(since, new Command.Unopen(home.id(), created)))
                                .thenApply(Unavailable::unlessOutdated));
    }

    /** An opening is the account's first entry on its shard, unless the account was opened again. */
    private CompletableFuture<Boolean> isOnAny(HomeView home, List<Integer> shards) {
        return Futures.all(shards, other -> calls.doubts(other)
                .thenCompose(_ -> entries(other, new Query.Entries(home.id(), 0, 0, calls.clock(), 1, null)))
                .thenCompose(first -> hasOpening(first) || home.home().created() > 0
                        ? completedFuture(hasOpening(first))
                        : new OldOpenings(calls).between(other, home.id(), home.home().opened(), home.home().opened())
                                .thenApply(found -> !found.isEmpty())))
                .thenApply(found -> found.contains(true));
    }

    private CompletableFuture<List<Recorded>> entries(int other, Query.Entries query) {
        return calls.read(other, query).thenApply(reply -> ((Reply.Transactions) reply).transactions());
    }

    private static boolean hasOpening(List<Recorded> transactions) {
        return transactions.stream().anyMatch(made -> made.cause() instanceof Cause.Opening);
    }
}
