package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * After a shard's quorum has been forced, gives it the claims that every shard's later results imply, so that it
 * may make new ones. After a failure it goes on from where it was.
 */
final class Reclaimer {
    private final Calls calls;
    private final int shard;
    /** For each shard, the cursor of the last page that was delivered. */
    private final Map<Integer, byte[]> cursors = new HashMap<>();
    private @Nullable Doubt doubt;
    private boolean neverForced;

    Reclaimer(Calls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    /** Costs nothing on a shard that has never been forced. Any other may take over a doubt with slots. */
    CompletableFuture<?> run(int forcedQuorums) {
        if (forcedQuorums == 0 && neverForced) return completedFuture(true);
        return doubts().thenCompose(first -> first.doubt() == null
                ? completedFuture(first)
                : new LostMoves(calls, shard, first.doubt()).redo().thenCompose(_ -> doubts())).thenCompose(state -> {
                    Doubt open = state.doubt();
                    if (open == null || !open.equals(doubt)) cursors.clear();
                    doubt = open;
                    if (open == null) {
                        neverForced = state.forcedQuorums() == 0;
                        return completedFuture(Reply.OK);
                    }
                    LostMoves moves = new LostMoves(calls, shard, open);
                    // Until the fences were up, a step of a lost move could still arrive somewhere.
                    return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(), each -> fetch(open, each))
                            .thenCompose(_ -> moves.redo()).thenCompose(_ -> moves.refuseIfStranded())
                            .thenCompose(_ -> calls.write(shard, new Command.Reclaim(open, List.of(), true)));
                });
    }

    private CompletableFuture<Reply.Doubting> doubts() {
        return calls.read(shard, new Query.Doubts()).thenApply(Reply.Doubting.class::cast);
    }

    /** A shard's clock is past the claim of every result that it has, so that is where the search can end. */
    private CompletableFuture<Boolean> fetch(Doubt open, int other) {
        return calls.write(other, new Command.Fence(open)).thenCompose(_ -> {
            long until = calls.clock();
            return Futures.loop(cursors.getOrDefault(other, new byte[0]), cursor -> page(open, other, until, cursor));
        });
    }

    private CompletableFuture<Optional<byte[]>> page(Doubt open, int other, long until, byte[] cursor) {
        return calls.read(other, new Query.ImpliedClaims(open, until, cursor)).thenCompose(reply -> {
            Reply.Parcels page = (Reply.Parcels) reply;
            CompletableFuture<Reply> delivered = page.parcels().isEmpty()
                    ? completedFuture(Reply.OK)
                    : calls.write(shard, new Command.Reclaim(open, page.parcels(), false));
            return delivered.thenApply(_ -> {
                cursors.put(other, cursor);
                return Optional.of(page.cursor()).filter(next -> next.length > 0);
            });
        });
    }
}
