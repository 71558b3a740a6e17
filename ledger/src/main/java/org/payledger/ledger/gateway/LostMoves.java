package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * A forced quorum may lose a shard's side of a move. Its slots would then have two owners, who would each claim the same
 * key, or none. So each move that the other side remembers and this shard does not is done again, the oldest first.
 */
final class LostMoves {
    private final Calls calls;
    private final int shard;
    private final boolean inDoubt;

    /** @param inDoubt whether the shard is; if not, a move that it has yet to receive is merely under way */
    LostMoves(Calls calls, int shard, boolean inDoubt) {
        this.inDoubt = inDoubt;
        this.calls = calls;
        this.shard = shard;
    }

    /** Takes every lost move a step further, and completes once none is left. It fails if one must wait. */
    CompletableFuture<Boolean> redo() {
        return Futures.loop(true, _ -> histories().thenCompose(histories -> oldestLost(histories)
                .map(step -> redo(step).thenApply(Optional::of)).orElseGet(() -> completedFuture(Optional.empty()))));
    }

    /**
     * Whether no shard is in doubt or moving slots, so that each account has one home, and a walk over all shards meets
     * it. The tick makes sure that a shard knows of its own loss. Moves that had to wait for the doubt to end
     * are resumed first.
     */
    CompletableFuture<Boolean> areHomesSettled() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(),
                each -> calls.write(each, new Command.Tick()).thenCompose(_ -> calls.read(each, new Query.Doubts())))
                .thenCompose(doubts -> redo().thenCompose(_ -> histories()).thenApply(
                        histories -> doubts.stream().allMatch(reply -> ((Reply.Doubting) reply).doubt() == null)
                                && histories.stream().allMatch(history -> history.leaving() == null)));
    }

    private CompletableFuture<List<MoveHistory>> histories() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(),
                each -> calls.read(each, new Query.MovesWith(shard)).thenApply(MoveHistory.class::cast));
    }

    private Optional<Step> oldestLost(List<MoveHistory> histories) {
        MoveHistory own = histories.get(shard);
        return IntStream.range(0, histories.size()).filter(other -> other != shard).mapToObj(histories::get)
                .flatMap(theirs -> theirs.steps().stream().filter(step -> isLost(step, own, theirs)))
                .min(Comparator.comparingLong(step -> step.move().started()));
    }

    /** A move whose slots have since gone back to its source needs nothing more. */
    private boolean isLost(Step step, MoveHistory own, MoveHistory theirs) {
        Move move = step.move();
        if (step.stage() == Stage.SENT) {
            return inDoubt && !own.steps().contains(new Step(move, Stage.RECEIVED))
                    && theirs.slots().shardOf(move.from()) != move.source();
        }
        return !own.steps().contains(new Step(move, Stage.SENT)) && own.slots().shardOf(move.from()) == shard
                && (step.stage() == Stage.RECEIVED || own.leaving() == null);
    }

    /** A move that its target has only begun to receive is finished later, once the lost claims can go with it. */
    private CompletableFuture<Boolean> redo(Step step) {
        Move move = step.move();
        return calls.write(move.source(), new Command.ResumeMove(move, step.stage()))
                .thenCompose(reply -> {
                    if (!(reply instanceof Reply.Moving(Move underWay))) return completedFuture(true);
                    return underWay.equals(move) && step.stage() == Stage.RECEIVING
                            ? completedFuture(true)
                            : new SlotMover(calls).finish(underWay);
                });
    }
}
