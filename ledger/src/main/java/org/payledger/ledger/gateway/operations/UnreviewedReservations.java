package org.payledger.ledger.gateway.operations;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Holds back the renewal of a reservation from before an older release's forced quorum, until the forced shard has reviewed its results. Such
 * a reservation has no result, but its key may have one on that shard.
 */
final class UnreviewedReservations {
    private final Calls calls;
    /** The shards that have had their review, or need none. */
    private final BitSet cleared = new BitSet();

    UnreviewedReservations(Calls calls) {
        this.calls = calls;
    }

    /** Fails as {@link Unavailable} if a reservation that has lapsed must wait. */
    CompletableFuture<?> check(Reply.Reserved lapsed) {
        // Every mending gives each shard a password, without which it would not have looked at the reservation.
        if (!calls.isOutdated(lapsed.shard(), 0) || cleared.cardinality() >= calls.shards())
            return completedFuture(true);
        return calls.hasVersion6(lapsed.shard()).thenCompose(reviews -> reviews
                ? calls.milestones(lapsed.shard())
                        .thenCompose(own -> Futures.all(mayHaveBeenForced(own), shard -> check(lapsed, shard)))
                : completedFuture(List.of()));
    }

    /** A shard's fences name them, unless it may have lost some or came later. A restore may have left one of those out. */
    private List<Integer> mayHaveBeenForced(Milestones own) {
        List<Milestones.Fence> fences = own.older().fences();
        int known = Math.max(calls.shards(), own.shardsNamed());
        IntStream shards = own.older().oldLossMicros() != null || fences.isEmpty()
                ? IntStream.range(0, calls.shards())
                : fences.stream().mapToInt(Milestones.Fence::shard).distinct();
        return shards.filter(shard -> shard < known && !cleared.get(shard)).boxed().toList();
    }

    private CompletableFuture<Boolean> check(Reply.Reserved lapsed, int shard) {
        return calls.milestones(shard).thenCombine(calls.read(shard, new Query.GetRegister(Mended.REVIEWED_REGISTER)),
                (forced, reviewed) -> {
                    if (forced.older().oldLossMicros() == null || ((Reply.Value) reviewed).register().version() > 0)
                        cleared.set(shard);
                    else if (lapsed.time() <= forced.endOfOldLosses(calls.clock()))
                        throw Unavailable.whileReviewing(shard);
                    return true;
                });
    }
}
