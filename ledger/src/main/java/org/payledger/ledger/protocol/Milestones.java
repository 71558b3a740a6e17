package org.payledger.ledger.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * What a shard holds of its own <b>milestones</b>, and remembers of the others'. Those are its forcings, its handovers of
 * slots and its arrivals of slots. No forced quorum may lose one that another shard remembers.
 *
 * @param isCopy whether this is the answer of a copy that is to be forced, and not of a leader
 * @param forcings its own and the other shards'
 * @param handovers its own, and those of which it has received a page
 * @param moves a step of receiving is left out unless homes have come with it
 * @param isEnding whether it has heard that the slots which are leaving have arrived
 */
public record Milestones(int shard, boolean isCopy, Recovery recovery, List<Forcing> forcings,
        List<Handover> handovers, MoveHistory moves, boolean isEnding, Older older) {
    /** What a shard has left to mend. */
    public enum Duty {
        NONE,
        /** It has had homes from a shard that was not yet mended. */
        ACCOUNTS,
        /** It has been forced. */
        KEYS_AND_ACCOUNTS,
        /** A release before 0.6.0 obeyed the force request, so the shard may have lost milestones. */
        OLD_MENDING
    }

    /** @param soundMicros where a search for lost reservations starts, or would if the shard were forced now */
    public record Recovery(Duty duty, boolean inDoubt, long soundMicros) {}

    /**
     * What tells of the milestones from before cluster version 6, which have no names.
     *
     * @param areAllHeld whether the shard is known to have committed an entry of that version, or to have been
     *        forced at it, and so has all that came before
     * @param oldLossMicros where the earliest loss began that an {@link Duty#OLD_MENDING} has searched for openings. It is null
     *        if no release before 0.6.0 has forced the shard
     * @param forcedMicros when it was last forced or ended a doubt, or 0
     * @param unsure its handovers of that time which it does not know to be committed
     * @param hasUnsureMove whether it has such an arrival, which a deposed leader may have logged without all its pages, or such a
     *        handover of release 0.3.0, which noted none
     * @param committedMicros a time that a copy is known to have reached, or 0 from a leader
     */
    public record Older(boolean areAllHeld, @Nullable Long oldLossMicros, int forcedQuorums, long forcedMicros,
            List<Fence> fences,
            List<Move> unsure, boolean hasUnsureMove, long committedMicros) {}

    /** What a fence tells of the {@link Doubt} that it was put up for. Other shards may have dropped one that has expired. */
    public record Fence(int shard, int forcedQuorums, long after, @Nullable Long id, boolean hasExpired) {}

    /** A time that is no earlier than anything which an older release's force request kept. Release 0.3.0 noted none. */
    public long endOfOldLosses(long now) {
        return recovery.inDoubt || older.forcedMicros == 0 ? now : older.forcedMicros;
    }

    /** How many shards there are at least. */
    public int shardsNamed() {
        return Stream.concat(Stream.of(shard), forcings.stream().map(Forcing::shard)).mapToInt(number -> number + 1)
                .reduce(shardsInUse(), Math::max);
    }

    /** How many shards it knows to have had slots, or to be getting some. Shards are given slots in turn. */
    public int shardsInUse() {
        Stream<Move> all = Stream.concat(Stream.ofNullable(moves.leaving()), moves.steps().stream().map(Step::move));
        return all.mapToInt(move -> Math.max(move.source(), move.target()) + 1).reduce(moves.slots().shards(),
                Math::max);
    }

    /**
     * Makes the answer of a copy from its milestones at the end of its log.
     *
     * @param committed its milestones after the last entry that it knows to be committed
     * @param unupgraded the same, or those after the last entry from before cluster version 6, if that is later
     * @param forceRequests the ids of all force requests under which it has answered
     * @param replacedMicros the time of the earliest reservation that the later entries replaced
     */
    public Milestones asCopy(Milestones committed, Milestones unupgraded, List<Long> forceRequests,
            long replacedMicros) {
        boolean isOld = recovery.duty == Duty.OLD_MENDING || committed.recovery.duty == Duty.OLD_MENDING;
        // Other force requests read only the committed rows, which cannot vouch for any reservation of slots that arrived after them.
        long sound = hasArrivalsBeyond(committed)
                ? 0
                : Math.min(Math.min(recovery.soundMicros, committed.recovery.soundMicros), replacedMicros - 1);
        List<Move> unsure = moves.steps().stream()
                .filter(step -> step.stage() == Stage.SENT && !committed.moves.steps().contains(step)).map(Step::move)
                .filter(move -> !names(move) && !move.equals(committed.handedOver())).toList();
        boolean hasUnsureMove = unupgraded.hasArrivalsBeyond(committed)
                || (unupgraded.moves.steps().isEmpty() && !unupgraded.moves.slots().equals(committed.moves.slots()));
        boolean wasJudged = forcings.stream().anyMatch(forcing -> forcing.shard() == shard && forcing.isForceRequest());
        return new Milestones(shard, true, new Recovery(isOld ? Duty.OLD_MENDING : Duty.KEYS_AND_ACCOUNTS, true, sound),
                Stream.concat(forcings.stream(), forceRequests.stream().map(id -> new Forcing(shard, id, true)))
                        .distinct()
                        .toList(),
                handovers, moves, isEnding,
                new Older(committed.older.areAllHeld || wasJudged, older.oldLossMicros, older.forcedQuorums,
                        older.forcedMicros, older.fences, unsure, hasUnsureMove,
                        Math.max(committed.recovery.soundMicros, committed.older.forcedMicros)));
    }

    /** The move whose slots it has handed over, and which it has yet to end. */
    public @Nullable Move handedOver() {
        Move leaving = moves.leaving();
        return leaving != null && moves.slots().shardOf(leaving.from()) != shard ? leaving : null;
    }

    private boolean hasArrivalsBeyond(Milestones earlier) {
        return !moves.oldArrivals().equals(earlier.moves.oldArrivals()) || moves.steps().stream()
                .anyMatch(step -> step.stage() == Stage.RECEIVED && !earlier.moves.steps().contains(step));
    }

    /** Whether it knows which entry handed a move's slots over. */
    public boolean names(Move move) {
        return handovers.stream().anyMatch(handover -> handover.move().equals(move));
    }
}
