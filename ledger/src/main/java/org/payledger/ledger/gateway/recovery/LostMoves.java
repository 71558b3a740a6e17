package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Soundness;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.moves.SlotMover;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * A forced quorum may lose a shard's side of some moves. Their slots would then have two owners, who would each reserve
 * the same key, or none. So the shard catches up with what the others remember, one {@link MoveGaps gap} at a time.
 *
 * <p>It is frozen, and serves only an {@link OldLossRecovery}.
 */
final class LostMoves {
    private final Calls calls;
    private final int shard;
    private final @Nullable Doubt doubt;

    /** @param doubt the shard's; if it has none, a move that it has yet to receive is merely under way */
    LostMoves(Calls calls, int shard, @Nullable Doubt doubt) {
        this.doubt = doubt;
        this.calls = calls;
        this.shard = shard;
    }

    /** Takes every lost move a step further, and completes once none is left. It fails if one must wait. */
    CompletableFuture<Boolean> redo() {
        return Futures.loop(true,
                _ -> histories().thenCompose(histories -> new MoveGaps(shard, histories).oldest(doubt)
                        .map(gap -> close(gap, histories).thenApply(Optional::of))
                        .orElseGet(() -> completedFuture(Optional.empty()))));
    }

    /** Lists the {@link #stranded} slots and fails, if there are any, so that the doubt never ends. */
    CompletableFuture<Boolean> refuseIfStranded() {
        return stranded().thenCompose(slots -> slots.isEmpty()
                ? completedFuture(true)
                : Futures.all(slots, this::list)
                        .thenCompose(_ -> failedFuture(new Unavailable("some slots are stranded", false))));
    }

    /** Shards are not read at one instant, so slots count only if they are {@linkplain OldMoves#stranded stranded} twice. */
    CompletableFuture<List<OldMoves.Range>> stranded() {
        return histories().thenApply(OldMoves::stranded).thenCompose(first -> first.isEmpty()
                ? completedFuture(first)
                : histories().thenApply(again -> OldMoves.stranded(again).stream().filter(first::contains).toList()));
    }

    private CompletableFuture<Reply> list(OldMoves.Range slots) {
        return calls.write(shard, new Command.Flag(Case.Kind.STRANDED_SLOTS,
                "slots " + slots.from() + " to " + (slots.to() - 1),
                "a forced quorum lost their arrival under 0.3.0, which cannot be repeated; restore a backup"));
    }

    /**
     * Whether no shard is in doubt or moving slots, so that each account has one home, and a walk over all shards meets
     * it. The tick makes sure that a shard knows of its own loss. Moves that had to wait for the doubt to end
     * are resumed first.
     */
    CompletableFuture<Boolean> areHomesSettled() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(),
                each -> calls.write(each, new Command.Tick()).thenCompose(_ -> calls.doubts(each)))
                .thenCompose(doubts -> redo().thenCompose(_ -> histories()).thenCompose(
                        histories -> doubts.stream().allMatch(reply -> reply.doubt() == null)
                                && histories.stream().allMatch(history -> history.leaving() == null)
                                        ? isNoneToBeResumed(histories)
                                        : completedFuture(false)));
    }

    /** Another shard's mending may have yet to resume a move, whose homes a walk would take for strays as they arrive. */
    private CompletableFuture<Boolean> isNoneToBeResumed(List<MoveHistory> histories) {
        if (histories.stream().flatMap(history -> history.steps().stream())
                .noneMatch(step -> step.stage() == Stage.RECEIVING))
            return completedFuture(true);
        List<Integer> sources = IntStream.range(0, histories.size())
                .filter(other -> new MoveGaps(other, histories).oldest(null).isPresent()).boxed().toList();
        return Futures.all(sources, source -> Soundness.hasMended(calls, source))
                .thenApply(mended -> !mended.contains(false));
    }

    CompletableFuture<List<MoveHistory>> histories() {
        return Futures.all(IntStream.range(0, calls.shards()).boxed().toList(),
                each -> calls.read(each, new Query.Moves()).thenApply(MoveHistory.class::cast));
    }

    /** A move that its target has only begun to receive is finished only once the lost reservations can go with it. */
    private CompletableFuture<Boolean> close(Step gap, List<MoveHistory> histories) {
        Move move = gap.move();
        SlotMover mover = new SlotMover(calls);
        if (gap.stage() == Stage.SENT) {
            Move unfinished = histories.get(move.source()).leaving();
            return unfinished != null && unfinished.started() == move.started() && unfinished.overlaps(move)
                    ? mover.finish(unfinished)
                    : mover.sendAgain(move);
        }
        return calls.write(shard, new Command.ResumeMove(move, gap.stage())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Moving(Move underWay))) return completedFuture(true);
            if (!underWay.equals(move) || gap.stage() != Stage.RECEIVING) return mover.finish(underWay);
            return calls.doubts(shard).thenCompose(
                    state -> state.doubt() == null ? mover.finish(underWay) : completedFuture(true));
        });
    }
}
