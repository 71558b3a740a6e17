package org.payledger.ledger.gateway.recovery;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.moves.LostTime;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * A <b>rival</b> is another survivor of a shard, which was forced before this one. Before it serves, it puts up a fence on every shard
 * that there is. So there was none if all the others can show their fences, have lost none, and were there at the time.
 *
 * <p>It is frozen, and serves only an {@link OldLossRecovery}.
 */
record Rivals(Calls calls, int shard) {
    CompletableFuture<Boolean> areRuledOut() {
        List<Integer> others = IntStream.range(0, calls.shards()).filter(other -> other != shard).boxed().toList();
        return fencesOn(shard).thenApply(Mended::fences).thenCompose(own -> new LostTime(calls, shard).start()
                .thenCompose(start -> Futures.all(others, other -> sawNone(other, own, start))))
                .thenApply(words -> !words.contains(false));
    }

    /** @param start of the lost time. A shard that has moved slots since then may be younger than a rival */
    private CompletableFuture<Boolean> sawNone(int other, List<Doubt> own, long start) {
        CompletableFuture<Boolean> onlyOwnFences = fencesOn(other).thenApply(shown -> shown.version() > 0
                && Mended.fences(shown).stream().allMatch(doubt -> isOwn(doubt, own)));
        CompletableFuture<Boolean> wasThere = new LostTime(calls, other).moves()
                .thenApply(moves -> start > 0 && Stream.concat(moves.oldArrivals().stream(),
                        moves.steps().stream().map(step -> step.move().started())).allMatch(time -> time <= start));
        return calls.doubts(other).thenApply(state -> state.forcedQuorums() == 0)
                .thenCombine(onlyOwnFences, Boolean::logicalAnd).thenCombine(wasThere, Boolean::logicalAnd);
    }

    /** One with no forced quorum is from the check of a survivor's last entries. */
    private boolean isOwn(Doubt doubt, List<Doubt> own) {
        return doubt.shard() == shard && (own.contains(doubt) || doubt.forcedQuorums() == 0);
    }

    private CompletableFuture<Register> fencesOn(int other) {
        return calls.read(other, new Query.GetRegister(Mended.FENCES_REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }
}
