package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Mends the accounts after a shard's quorum has been forced, once all homes have settled, and then makes the shard sound. */
final class Mender {
    private final Calls calls;
    private final AccountWalk walk;
    private final OldMending old;
    private final int shard;
    private final int forcedQuorums;
    private List<Reply.MoveHistory> movesWalked = List.of();
    private long versionWalked;
    private boolean done;

    Mender(Gateway gateway, int shard, int forcedQuorums) {
        calls = gateway.calls;
        walk = new AccountWalk(gateway, shard, new AccountWalk.Extras() {
        });
        old = new OldMending(gateway, shard);
        this.shard = shard;
        this.forcedQuorums = forcedQuorums;
    }

    static CompletableFuture<Boolean> hasMended(Calls calls, int shard) {
        return calls.doubts(shard).thenCombine(
                register(calls, shard),
                (state, mended) -> state.doubt() == null && Mended.count(mended) >= state.forcedQuorums());
    }

    /** @param skipsSilent whether to leave out a shard that does not answer. Otherwise that fails it */
    static CompletableFuture<List<Integer>> unmended(Calls calls, int shards, boolean skipsSilent) {
        List<Integer> all = IntStream.range(0, shards).boxed().toList();
        return Futures
                .all(all, shard -> skipsSilent
                        ? hasMended(calls, shard).exceptionally(_ -> true)
                        : hasMended(calls, shard))
                .thenApply(mended -> all.stream().filter(shard -> !mended.get(shard)).toList());
    }

    /** Has a shard hold its accounts back and mend them, as if it had been forced. */
    static CompletableFuture<Reply> makeDue(Calls calls, int shard) {
        return register(calls, shard).thenCompose(mended -> calls.write(shard, Mended.set(mended, Mended.DUE)))
                .thenApply(reply -> {
                    if (reply instanceof Reply.Absent) throw Unavailable.whileMending(shard);
                    return reply;
                });
    }

    private static CompletableFuture<Register> register(Calls calls, int shard) {
        return calls.read(shard, new Query.GetRegister(Mended.REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }

    void lookAgain() {
        done = false;
    }

    CompletableFuture<Boolean> run() {
        if (done) return completedFuture(true);
        return register(calls, shard).thenCompose(mended -> {
            if (mended.version() != versionWalked) startAgain();
            versionWalked = mended.version();
            done = forcedQuorums == Mended.count(mended);
            if (done) return completedFuture(true);
            return OldMending.isDue(calls, shard).thenCompose(isOld -> isOld ? old.mendAccounts() : mendAccounts())
                    .thenCompose(areMended -> areMended
                            ? calls.write(shard, Mended.set(mended, forcedQuorums)).thenApply(_ -> true)
                            : completedFuture(false));
        });
    }

    /** A home that moved during the walk may have been missed on both sides, so the walk then starts again. */
    private CompletableFuture<Boolean> mendAccounts() {
        return Survey.take(calls).thenCompose(before -> {
            if (!before.areHomesSettled()) return completedFuture(false);
            if (!before.moves().equals(movesWalked)) walk.startAgain();
            movesWalked = before.moves();
            return walk.over(before.shards()).thenCompose(_ -> Survey.take(calls))
                    .thenApply(after -> after.moves().equals(before.moves()));
        });
    }

    private void startAgain() {
        walk.startAgain();
        old.startAgain();
    }
}
