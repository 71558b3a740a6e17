package org.payledger.ledger.gateway.recovery;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * What can be told of the moves that 0.3.0 made, of which only the target kept a trace: the time. A survivor whose log
 * ends before the upgrade may have lost them.
 *
 * <p>It is frozen. It serves an {@link OldLossRecovery}, and the {@link Verdict} on such a survivor.
 */
final class OldMoves {
    private OldMoves() {}

    /**
     * The steps that another shard would have logged. If it received anything in a doubted shard's lost time,
     * its own memory is the later one, and so every slot that it had at the upgrade was truly its own, unless it had begun
     * to send that away.
     */
    static List<Step> stepsOf(int other, int shard, List<MoveHistory> histories, @Nullable Doubt doubt) {
        MoveHistory own = histories.get(shard);
        MoveHistory theirs = histories.get(other);
        List<Step> steps = new ArrayList<>();
        Move begun = own.leaving();
        if (begun != null && begun.target() == other && hasArrived(begun, histories)) {
            steps.add(new Step(begun, Stage.RECEIVED));
        }
        Move sent = theirs.leaving();
        if (sent != null && sent.target() == shard && theirs.slots().shardOf(sent.from()) == shard) {
            steps.add(new Step(sent, Stage.SENT));
        }
        long latest = latestArrival(theirs);
        if (doubt != null && latest > Math.max(doubt.after(), latestArrival(own))) {
            BitSet owned = ownedAtUpgrade(other, theirs);
            departures(theirs).filter(move -> move.started() < latest && hasArrived(move, histories))
                    .forEach(move -> owned.clear(move.from(), move.to()));
            for (Range range : ranges(owned)) {
                steps.add(new Step(new Move(range.from, range.to, shard, other, latest), Stage.RECEIVED));
            }
        }
        return steps;
    }

    /**
     * The slots for which shards name each other in a circle, with no move that could end it. Their target has lost
     * them, and their source kept no copy of the homes, with their credit limits and debts.
     */
    static List<Range> stranded(List<MoveHistory> histories) {
        BitSet stranded = new BitSet();
        for (int from = 0, to; from < SlotMap.SLOTS; from = to) {
            int slot = from;
            to = histories.stream().mapToInt(history -> history.slots().endOfRange(slot)).min().orElseThrow();
            List<Integer> circle = IntStream.range(0, histories.size())
                    .filter(shard -> isInCircle(shard, slot, histories)).boxed().toList();
            if (circle.isEmpty()) continue;
            BitSet range = new BitSet();
            range.set(from, to);
            histories.stream().flatMap(OldMoves::departures)
                    .filter(move -> circle.contains(move.source()) || circle.contains(move.target()))
                    .filter(move -> isOnItsWay(move, histories))
                    .forEach(move -> range.clear(move.from(), move.to()));
            stranded.or(range);
        }
        return ranges(stranded);
    }

    /** The slots from {@code from} up to but not including {@code to}. */
    record Range(int from, int to) {}

    static boolean isInCircle(int shard, int slot, List<MoveHistory> histories) {
        int at = shard;
        for (int hops = 0; hops < histories.size() && at < histories.size(); hops++) {
            int next = histories.get(at).slots().shardOf(slot);
            if (next == at) return false;
            if (next == shard) return true;
            at = next;
        }
        return false;
    }

    private static Stream<Move> departures(MoveHistory history) {
        return Stream.concat(Stream.ofNullable(history.leaving()),
                history.steps().stream().filter(step -> step.stage() == Stage.SENT).map(Step::move));
    }

    private static boolean isOnItsWay(Move move, List<MoveHistory> histories) {
        return !hasArrived(move, histories) && histories.stream().flatMap(history -> history.steps().stream())
                .noneMatch(step -> step.stage() == Stage.RECEIVED && step.move().includes(move));
    }

    private static boolean hasArrived(Move move, List<MoveHistory> histories) {
        return move.target() < histories.size() && histories.get(move.target()).oldArrivals().contains(move.started());
    }

    static long latestArrival(MoveHistory history) {
        return history.oldArrivals().isEmpty() ? 0 : history.oldArrivals().getLast();
    }

    private static BitSet ownedAtUpgrade(int shard, MoveHistory history) {
        BitSet owned = owned(shard, history);
        for (Step step : history.steps().reversed()) {
            if (step.stage() == Stage.RECEIVING) continue;
            owned.set(step.move().from(), step.move().to(), step.stage() == Stage.SENT);
        }
        return owned;
    }

    static BitSet owned(int shard, MoveHistory history) {
        BitSet owned = new BitSet();
        SlotMap map = history.slots();
        for (int slot = 0; slot < SlotMap.SLOTS; slot = map.endOfRange(slot)) {
            owned.set(slot, map.endOfRange(slot), map.shardOf(slot) == shard);
        }
        return owned;
    }

    private static List<Range> ranges(BitSet slots) {
        List<Range> ranges = new ArrayList<>();
        for (int from = slots.nextSetBit(0); from >= 0; from = slots.nextSetBit(ranges.getLast().to)) {
            ranges.add(new Range(from, slots.nextClearBit(from)));
        }
        return ranges;
    }
}
