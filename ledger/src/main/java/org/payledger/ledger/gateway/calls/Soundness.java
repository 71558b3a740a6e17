package org.payledger.ledger.gateway.calls;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Asks whether shards have recovered from their forced quorums, and makes a recovery due. */
public final class Soundness {
    private Soundness() {}

    public static CompletableFuture<Boolean> hasMended(Calls calls, int shard) {
        return calls.doubts(shard).thenCombine(
                register(calls, shard),
                (state, mended) -> state.doubt() == null && Mended.count(mended) >= state.forcedQuorums());
    }

    /** @param skipsSilent whether to leave out a shard that does not answer. Otherwise that fails it */
    public static CompletableFuture<List<Integer>> unmended(Calls calls, int shards, boolean skipsSilent) {
        List<Integer> all = IntStream.range(0, shards).boxed().toList();
        return Futures
                .all(all, shard -> skipsSilent
                        ? hasMended(calls, shard).exceptionally(_ -> true)
                        : hasMended(calls, shard))
                .thenApply(mended -> all.stream().filter(shard -> !mended.get(shard)).toList());
    }

    /** Has a shard hold its accounts back and mend them, as if it had been forced. */
    public static CompletableFuture<Reply> makeDue(Calls calls, int shard) {
        return register(calls, shard).thenCompose(mended -> calls.write(shard, Mended.set(mended, Mended.DUE)))
                .thenApply(Unavailable::unlessOutdated)
                .thenApply(reply -> {
                    if (reply instanceof Reply.Absent) throw Unavailable.whileMending(shard);
                    return reply;
                });
    }

    public static CompletableFuture<Register> register(Calls calls, int shard) {
        return calls.read(shard, new Query.GetRegister(Mended.REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }
}
