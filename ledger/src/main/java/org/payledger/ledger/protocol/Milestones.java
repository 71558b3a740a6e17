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
        /** A release before 0.6.0 obeyed the order, so the shard may have lost milestones. */
        OLD_MENDING
    }

    /** @param soundMicros where a search for lost claims starts, or would if the shard were forced now */
    public record Recovery(Duty duty, boolean inDoubt, long soundMicros) {}

    /**
     * What tells of the milestones from before cluster version 6, which have no names.
     *
     * @param areAllHeld whether the shard is known to have committed an entry of that version, or to have been
     *        forced at it, and so has all that came before
     * @param hadOldOrder whether a release before 0.6.0 has ever forced it
     * @param forcedMicros when it was last forced or ended a doubt, or 0
     * @param unsure its handovers of that time which it does not know to be committed
     */
    public record Older(boolean areAllHeld, boolean hadOldOrder, int forcedQuorums, long forcedMicros,
            List<Fence> fences,
            List<Move> unsure) {}

    /** What a fence tells of the {@link Doubt} that it was put up for. Other shards may have dropped one that has expired. */
    public record Fence(int shard, int forcedQuorums, long after, @Nullable Long id, boolean hasExpired) {}

    /** How many shards there are at least. */
    public int shardsNamed() {
        Stream<Move> all = Stream.concat(Stream.ofNullable(moves.leaving()), moves.steps().stream().map(Step::move));
        return Stream
                .of(all.map(move -> Math.max(move.source(), move.target())), forcings.stream().map(Forcing::shard),
                        Stream.of(shard, moves.slots().shards() - 1))
                .flatMap(numbers -> numbers).reduce(0, Math::max) + 1;
    }

    /**
     * Makes the answer of a copy from its milestones at the end of its log.
     *
     * @param committed its milestones after the last entry that it knows to be committed
     * @param orders the ids of all orders under which it has answered
     * @param replacedMicros the time of the earliest claim that the later entries replaced
     */
    public Milestones asCopy(Milestones committed, List<Long> orders, long replacedMicros) {
        boolean isOld = recovery.duty == Duty.OLD_MENDING || committed.recovery.duty == Duty.OLD_MENDING;
        // Other orders read only the committed rows, which cannot vouch for any claim of slots that arrived after them.
        boolean gainsSlots = moves.steps().stream()
                .anyMatch(step -> step.stage() == Stage.RECEIVED && !committed.moves.steps().contains(step))
                || !moves.oldArrivals().equals(committed.moves.oldArrivals());
        long sound = gainsSlots
                ? 0
                : Math.min(Math.min(recovery.soundMicros, committed.recovery.soundMicros), replacedMicros - 1);
        List<Move> unsure = moves.steps().stream()
                .filter(step -> step.stage() == Stage.SENT && !committed.moves.steps().contains(step)).map(Step::move)
                .filter(move -> !names(move)).toList();
        boolean wasJudged = forcings.stream().anyMatch(forcing -> forcing.shard() == shard && forcing.isOrder());
        return new Milestones(shard, true, new Recovery(isOld ? Duty.OLD_MENDING : Duty.KEYS_AND_ACCOUNTS, true, sound),
                Stream.concat(forcings.stream(), orders.stream().map(id -> new Forcing(shard, id, true))).distinct()
                        .toList(),
                handovers, moves, isEnding,
                new Older(committed.older.areAllHeld || wasJudged, older.hadOldOrder, older.forcedQuorums,
                        older.forcedMicros, older.fences, unsure));
    }

    /** Whether it knows which entry handed a move's slots over. */
    public boolean names(Move move) {
        return handovers.stream().anyMatch(handover -> handover.move().equals(move));
    }
}
