package org.payledger.ledger.gateway.recovery;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Handover;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/** Finds, and puts into words, the milestones of one shard that others remember and it does not hold. */
final class Lacks {
    private final Milestones own;
    private final int shard;
    /** For each slot, when the latest move began that the shard has done its side of. */
    private final long[] known = new long[SlotMap.SLOTS];
    private final BitSet owned;

    /** A handover that has no name, and may be a deposed leader's, counts as not made. */
    Lacks(Milestones own) {
        this.own = own;
        shard = own.shard();
        owned = OldMoves.owned(shard, own.moves());
        for (Step step : own.moves().steps()) {
            Move move = step.move();
            if (own.older().unsure().contains(move)) {
                owned.set(move.from(), move.to());
            } else if (step.stage() != Stage.RECEIVING) {
                slotsOf(move).forEach(slot -> known[slot] = Math.max(known[slot], move.started()));
            }
        }
    }

    Optional<String> first(List<Milestones> others) {
        if (own.older().hasUnsureMove()) return Optional.of("proof that its last move of slots was committed");
        return others.stream().flatMap(other -> Stream
                .of(forcings(other), namedHandovers(other), sidesOfMoves(other)).flatMap(missing -> missing)
                .map(missing -> rememberedBy(other, missing))).findFirst();
    }

    boolean lacksAForcing(List<Milestones> others) {
        return others.stream().filter(other -> other.shard() != shard).flatMap(this::forcings).findAny().isPresent();
    }

    /** The greatest id among the shard's force requests that only others remember, or the least number. Ids rise with the date. */
    long latestMissedForceRequest(List<Milestones> all) {
        return all.stream().flatMap(other -> other.forcings().stream())
                .filter(forcing -> forcing.shard() == shard && forcing.isForceRequest()
                        && !own.forcings().contains(forcing))
                .mapToLong(Forcing::id).max().orElse(Long.MIN_VALUE);
    }

    /** Release 0.3.0 kept so little of its moves that only all answers together tell of them. */
    Optional<String> ofFirstMoves(List<Milestones> all) {
        if (own.older().areAllHeld()) return Optional.empty();
        for (Milestones source : all) {
            Move move = onItsWayFrom(source, all);
            if (move == null || move.target() != shard) continue;
            Optional<String> missing = holderBeside(move, all).map(third -> rememberedBy(third, arrival(move)));
            if (missing.isPresent()) return missing;
        }
        List<MoveHistory> histories = all.stream().map(Milestones::moves).toList();
        Doubt lost = new Doubt(shard, 0, own.recovery().soundMicros(), own.moves().slots(), null);
        List<OldMoves.Range> stranded = OldMoves.stranded(histories);
        return all.stream().filter(other -> other.shard() != shard).flatMap(other -> Stream.concat(
                OldMoves.stepsOf(other.shard(), shard, histories, lost).stream()
                        .filter(step -> step.stage() == Stage.RECEIVED && isMissed(step.move(), true))
                        .map(_ -> rememberedBy(other, "a handover of slots to shard " + other.shard())),
                stranded.stream().filter(range -> other.moves().slots().shardOf(range.from()) == shard
                        && OldMoves.isInCircle(other.shard(), range.from(), histories))
                        .map(range -> rememberedBy(other,
                                arrival(new Move(range.from(), range.to(), other.shard(), shard, 0)))
                                + otherSuspects(range.from(), all, histories))))
                .findFirst().or(() -> laterArrival(all));
    }

    /** An old arrival names neither its slots nor its source. So it may be of any slot that an earlier copy owns. */
    private Optional<String> laterArrival(List<Milestones> all) {
        return all.stream()
                .filter(other -> other.shard() != shard && !owned.isEmpty()
                        && OldMoves.latestArrival(other.moves()) > own.older().committedMicros())
                .map(other -> rememberedBy(other, "proof that it made no handover in a later move of slots"))
                .findFirst();
    }

    private static @Nullable Move onItsWayFrom(Milestones source, List<Milestones> all) {
        Move move = source.handedOver();
        if (move == null) return null;
        MoveHistory target = all.get(move.target()).moves();
        return target.oldArrivals().contains(move.started()) || target.steps().stream()
                .anyMatch(step -> step.stage() == Stage.RECEIVED && step.move().includes(move))
                        ? null
                        : move;
    }

    /** A third shard that has any of a move's slots, or is sending them. The target must then have passed them on. */
    private static Optional<Milestones> holderBeside(Move move, List<Milestones> all) {
        return all.stream().filter(third -> third.shard() != move.source()).filter(third -> {
            Move onward = onItsWayFrom(third, all);
            return (onward != null && onward.overlaps(move))
                    || slotsOf(move).anyMatch(slot -> third.moves().slots().shardOf(slot) == third.shard());
        }).findFirst();
    }

    /** Where shards name each other as a slot's owner, any of their copies may be the one that is behind. */
    private String otherSuspects(int slot, List<Milestones> all, List<MoveHistory> histories) {
        return all.stream().filter(other -> other.shard() != shard && other.isCopy() && !other.older().areAllHeld()
                && OldMoves.isInCircle(other.shard(), slot, histories))
                .map(other -> ", or else the copy of shard " + other.shard() + " is behind")
                .collect(Collectors.joining());
    }

    private Stream<String> forcings(Milestones other) {
        // A quorum may have come back after a copy had answered under a force request.
        boolean lacksNamed = other.forcings().stream().filter(forcing -> own.isCopy() || !forcing.isForceRequest())
                .anyMatch(forcing -> forcing.shard() == shard && !own.forcings().contains(forcing));
        // The fence of a force request counts no forced quorum.
        boolean lacksOlder = !own.older().areAllHeld() && other.older().fences().stream()
                .anyMatch(fence -> fence.shard() == shard && fence.forcedQuorums() > 0 && !wasForcedFor(fence));
        return lacksNamed || lacksOlder ? Stream.of("an earlier forced quorum") : Stream.empty();
    }

    /** A shard puts up each fence on itself too. Where that cannot tell, any forced quorum of the time will do. */
    private boolean wasForcedFor(Milestones.Fence fence) {
        Milestones.Older older = own.older();
        return (fence.id() == null || fence.hasExpired())
                ? (older.forcedQuorums() >= fence.forcedQuorums() || older.forcedMicros() > fence.after())
                : older.fences().stream().anyMatch(same -> Objects.equals(same.id(), fence.id()));
    }

    private Stream<String> namedHandovers(Milestones other) {
        return other.handovers().stream()
                .filter(handover -> handover.move().source() == shard && !own.handovers().contains(handover))
                .map(Handover::move).map(Lacks::handover);
    }

    /** Arrivals, and the handovers that have no name. Slots that came to any shard later have left this one. */
    private Stream<String> sidesOfMoves(Milestones other) {
        return other.moves().steps().stream().filter(step -> {
            Move move = step.move();
            return switch (step.stage()) {
                case SENT -> move.target() == shard && (other.isEnding() || !move.equals(other.moves().leaving()))
                        && !own.moves().oldArrivals().contains(move.started()) && isMissed(move, false);
                case RECEIVED -> (isMissed(move, true) || isBeforeItsOwn(move)) && !other.names(move);
                case RECEIVING ->
                    move.source() == shard && (isMissed(move, true) || isBeforeItsOwn(move)) && !other.names(move);
            };
        }).map(step -> step.stage() == Stage.SENT ? arrival(step.move()) : handover(step.move()));
    }

    /** Whether the shard has a slot of the move, or lacks one, as it did before the move began. */
    private boolean isMissed(Move move, boolean has) {
        return slotsOf(move).anyMatch(slot -> move.started() > known[slot] && owned.get(slot) == has);
    }

    /**
     * Whether a copy is from before it sent some slots. It may not have them either, if it also lacks their arrival. An old
     * mending may have had another shard repeat the move, so that proves nothing after one.
     */
    private boolean isBeforeItsOwn(Move move) {
        return own.isCopy() && own.older().oldLossMicros() == null && move.source() == shard
                && move.started() > own.older().committedMicros()
                && !move.equals(own.handedOver()) && slotsOf(move).allMatch(slot -> move.started() > known[slot]);
    }

    private static IntStream slotsOf(Move move) {
        return IntStream.range(move.from(), move.to());
    }

    private static String handover(Move move) {
        return "the handover of slots " + move.from() + " to " + (move.to() - 1) + " to shard " + move.target();
    }

    private static String arrival(Move move) {
        return "the arrival of slots " + move.from() + " to " + (move.to() - 1) + " from shard " + move.source();
    }

    private static String rememberedBy(Milestones other, String milestone) {
        return milestone + ", which shard " + other.shard() + " remembers";
    }
}
