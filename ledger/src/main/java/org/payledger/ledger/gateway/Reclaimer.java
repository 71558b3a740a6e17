package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;

/**
 * After a shard's quorum has been forced, gives it the claims that every shard's results imply for the {@link LostTime},
 * so that it may make new ones. After a failure it goes on from where it was.
 */
final class Reclaimer {
    private final Calls calls;
    private final int shard;
    private final LostTime lostTime;
    private @Nullable Search search;
    private boolean neverForced;

    Reclaimer(Calls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
        lostTime = new LostTime(calls, shard);
    }

    /** Costs nothing on a shard that has never been forced. Any other may take over a doubt with slots. */
    CompletableFuture<?> run(int forcedQuorums, long soundMicros) {
        if (forcedQuorums == 0 && neverForced) return completedFuture(true);
        return calls.doubts(shard).thenCompose(state -> {
            Doubt first = state.doubt();
            neverForced = first == null && state.forcedQuorums() == 0;
            if (first == null) return completedFuture(Reply.OK);
            return lostTime.keep(soundMicros, forcedQuorums).thenCompose(_ -> lostTime.widen(first))
                    .thenCompose(wide -> new LostMoves(calls, shard, wide).redo())
                    .thenCompose(_ -> calls.doubts(shard)).thenCompose(next -> {
                        Doubt open = next.doubt();
                        if (open == null) return completedFuture(Reply.OK);
                        // A further loss may have taken the time that was kept, and the rest of the mending needs it.
                        return lostTime.keep(soundMicros, forcedQuorums).thenCompose(_ -> searchFor(open))
                                .thenCompose(Search::run);
                    });
        });
    }

    /** Lists that the mending cannot end at cluster version 4, and fails. */
    static CompletableFuture<Reply> awaitFinalizing(Calls calls, int shard) {
        return calls.write(shard, waitOf(shard)).thenCompose(_ -> failedFuture(Unavailable.whileMending(shard)));
    }

    /** Withdraws what {@link #awaitFinalizing} may have listed, first here and then where it was referred to. */
    static CompletableFuture<Reply> endAwaiting(Calls calls, int shard) {
        Command withdraw = new Command.Withdraw(waitOf(shard), null);
        return calls.write(shard, withdraw).thenCompose(
                reply -> reply instanceof Reply.Moved(int home) ? calls.write(home, withdraw) : completedFuture(reply));
    }

    private static Command.Flag waitOf(int shard) {
        return new Command.Flag(Anomaly.Kind.STRANDED_SLOTS, "the keys of shard " + shard,
                "after a forced quorum, cluster version 4 cannot tie a key to its payment again;"
                        + " replace the lost nodes and run `payledger cluster finalize`");
    }

    private CompletableFuture<Search> searchFor(Doubt open) {
        return lostTime.start().thenCombine(lostTime.moves(), (start, moves) -> {
            Doubt wide = LostTime.widen(open, start, moves);
            if (search == null || !search.open.equals(open) || !search.wide.equals(wide)
                    || !search.moves.equals(moves)) {
                search = new Search(open, wide, moves);
            }
            return search;
        });
    }

    private final class Search {
        final Doubt open;
        final Doubt wide;
        /** Claims that a move brings may take the place of those that were found, so the search then starts again. */
        final MoveHistory moves;
        /** For each shard, the cursor of the next page. */
        private final Map<Integer, byte[]> cursors = new HashMap<>();
        private final BitSet searched = new BitSet();

        Search(Doubt open, Doubt wide, MoveHistory moves) {
            this.open = open;
            this.wide = wide;
            this.moves = moves;
        }

        /** The shard's own results come first, so that any which it never confirmed gives way to another shard's. */
        CompletableFuture<Reply> run() {
            LostMoves lostMoves = new LostMoves(calls, shard, wide);
            // Until the fences were up, a step of a lost move could still arrive somewhere.
            return fetch(shard)
                    .thenCompose(_ -> Futures.all(IntStream.range(0, calls.shards()).boxed().toList(), this::fetch))
                    .thenCompose(_ -> lostMoves.redo()).thenCompose(_ -> lostMoves.refuseIfStranded())
                    .thenCompose(_ -> lostTime.moves()).thenCompose(now -> now.equals(moves)
                            ? calls.write(shard, new Command.Reclaim(open, List.of(), true))
                            : completedFuture(Reply.LATER));
        }

        /** A shard's clock is past the claim of every result that it has, so that is where the search can end. */
        private CompletableFuture<Boolean> fetch(int other) {
            if (searched.get(other)) return completedFuture(true);
            return fence(other).thenCompose(_ -> {
                long until = calls.clock();
                return Futures.loop(cursors.getOrDefault(other, new byte[0]), cursor -> page(other, until, cursor));
            });
        }

        /** A shard that has yet to reach this one's cluster version has no password, and its fence would let a paused node by. */
        private CompletableFuture<?> fence(int other) {
            CompletableFuture<Reply> fenced = calls.write(other, new Command.Fence(wide));
            return open.id() == null ? fenced : fenced.thenCompose(_ -> calls.doubts(other)).thenAccept(state -> {
                if (state.password() == null) throw Unavailable.whileMending(shard);
            });
        }

        private CompletableFuture<Optional<byte[]>> page(int other, long until, byte[] cursor) {
            return calls.read(other, new Query.ImpliedClaims(wide, until, cursor)).thenCompose(reply -> {
                Reply.Parcels page = (Reply.Parcels) reply;
                CompletableFuture<Reply> delivered = page.parcels().isEmpty()
                        ? completedFuture(Reply.OK)
                        : calls.write(shard, new Command.Reclaim(open, page.parcels(), false));
                return delivered.thenCompose(this::requireTaken).thenApply(_ -> {
                    cursors.put(other, page.cursor());
                    searched.set(other, page.cursor().length == 0);
                    return Optional.of(page.cursor()).filter(next -> next.length > 0);
                });
            });
        }

        private CompletableFuture<Reply> requireTaken(Reply reply) {
            if (reply instanceof Reply.Ok) return completedFuture(reply);
            if (!(reply instanceof Reply.Later)) return failedFuture(Unavailable.whileMending(shard));
            return awaitFinalizing(calls, shard);
        }
    }
}
