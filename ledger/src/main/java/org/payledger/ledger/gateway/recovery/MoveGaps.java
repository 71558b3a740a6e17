package org.payledger.ledger.gateway.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * Finds what other shards remember of moves and one shard does not. It goes slot by slot, since later moves may have
 * split or joined the ranges of earlier ones. The moves of one slot are in the order of their starting times.
 *
 * <p>The shard must receive a slot that was sent to it after the last move that it knows. It must give up a slot that
 * another received after that move, whoever sent it, as both sides of the moves in between may have lost them.
 *
 * <p>It is frozen, and serves only an {@link OldLossRecovery}.
 */
final class MoveGaps {
    /** What a shard has completed comes first, and then the oldest. */
    private static final Comparator<Step> URGENCY = Comparator.comparing((Step step) -> step.stage() == Stage.RECEIVING)
            .thenComparingLong(step -> step.move().started());

    private final int shard;
    private final MoveHistory own;
    private final List<MoveHistory> histories;
    /** For each slot, when the latest move began that the shard has done its side of. */
    private final long[] known = new long[SlotMap.SLOTS];

    MoveGaps(int shard, List<MoveHistory> histories) {
        this.shard = shard;
        this.histories = histories;
        own = histories.get(shard);
        for (Step step : own.steps()) {
            if (step.stage() == Stage.RECEIVING) continue;
            for (int slot = step.move().from(); slot < step.move().to(); slot++) {
                known[slot] = Math.max(known[slot], step.move().started());
            }
        }
    }

    /** The move that the shard must do its side of next, with the stage that the other side has reached. */
    Optional<Step> oldest(@Nullable Doubt doubt) {
        List<Step> gaps = new ArrayList<>();
        for (int other = 0; other < histories.size(); other++) {
            List<Step> theirs = new ArrayList<>(histories.get(other).steps());
            theirs.addAll(OldMoves.stepsOf(other, shard, histories, doubt));
            for (Step step : theirs) {
                boolean matters = switch (step.stage()) {
                    case SENT -> doubt != null && step.move().target() == shard
                            && !own.oldArrivals().contains(step.move().started());
                    case RECEIVED -> step.move().target() != shard;
                    case RECEIVING -> step.move().target() != shard && own.leaving() == null;
                };
                Step gap = matters ? firstGap(step) : null;
                if (gap != null) gaps.add(gap);
            }
        }
        return gaps.stream().min(URGENCY);
    }

    private @Nullable Step firstGap(Step step) {
        Move move = step.move();
        int from = move.from();
        while (from < move.to() && !isMissed(step, from))
            from++;
        int to = from;
        while (to < move.to() && isMissed(step, to))
            to++;
        if (from == to) return null;
        int source = step.stage() == Stage.SENT ? move.source() : shard;
        return new Step(new Move(from, to, source, move.target(), move.started()), step.stage());
    }

    private boolean isMissed(Step step, int slot) {
        return step.move().started() > known[slot]
                && (own.slots().shardOf(slot) == shard) == (step.stage() != Stage.SENT);
    }
}
