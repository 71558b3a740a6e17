package org.payledger.ledger.gateway.moves;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Reply.MoveHistory;
import org.payledger.ledger.protocol.Reply.MoveHistory.Stage;
import org.payledger.ledger.protocol.Reply.MoveHistory.Step;

/**
 * How far back a forced shard's loss may reach. A survivor's last entries may be a deposed leader's, which the lost
 * replicas never had. They bear any time, and may hand slots over that the others went on serving. So the loss is taken to
 * begin at a time that is known to have been committed, when the shard was sound. With none known, it is all of history.
 */
public final class LostTime {
    private final Calls calls;
    private final int shard;

    public LostTime(Calls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    /**
     * Keeps such a time where a later leader, or a backup, will have it. Only an {@code OldLossRecovery} needs this, since the record
     * of any other force request has the time.
     *
     * @param soundMicros 0 if none is known. An earlier time that was kept stands, since a force request may have promised it to other
     *        shards' copies. One that was kept for an earlier loss only costs time
     * @param forcedQuorums of the replica that knows it, which a later forced quorum may have overruled
     */
    public CompletableFuture<?> keep(long soundMicros, int forcedQuorums) {
        long since = calls.clock();
        return register()
                .thenCompose(kept -> kept.version() > 0 && (soundMicros == 0 || Mended.soundMicros(kept) <= soundMicros)
                        ? completedFuture(true)
                        : calls.doubts(shard)
                                .thenCompose(state -> state.forcedQuorums() != forcedQuorums
                                        ? completedFuture(Reply.ABSENT)
                                        : calls.relay(shard, since,
                                                Mended.setSound(kept, soundMicros)))
                                .thenApply(reply -> {
                                    if (reply instanceof Reply.Absent) throw Unavailable.whileMending(shard);
                                    return true;
                                }));
    }

    /** Whether the shard has ever been in doubt under this release. */
    public CompletableFuture<Boolean> exists() {
        return register().thenApply(kept -> kept.version() > 0);
    }

    public CompletableFuture<Long> start() {
        return register().thenApply(Mended::soundMicros);
    }

    public CompletableFuture<MoveHistory> moves() {
        return calls.read(shard, new Query.Moves()).thenApply(MoveHistory.class::cast);
    }

    public CompletableFuture<Doubt> widen(Doubt doubt) {
        return start().thenCombine(moves(), (start, moves) -> widen(doubt, start, moves));
    }

    /** The doubt as the other shards must fence and search it. */
    public static Doubt widen(Doubt doubt, long start, MoveHistory moves) {
        long after = Math.min(doubt.after(), start);
        return new Doubt(doubt.shard(), doubt.forcedQuorums(), after, withSent(doubt.slots(), after, moves),
                doubt.id());
    }

    /** Gives back to their source the slots that it may have handed over since a time. */
    private static SlotMap withSent(SlotMap slots, long start, MoveHistory moves) {
        List<Move> sent = moves.steps().stream().filter(step -> step.stage() == Stage.SENT).map(Step::move).toList();
        // A shard sends one move at a time, so only one that began earlier can have been under way.
        long first = sent.stream().mapToLong(Move::started).filter(started -> started <= start).max().orElse(start);
        SlotMap widened = slots;
        for (Move move : sent) {
            if (move.started() >= first) widened = widened.assign(move.from(), move.to(), move.source());
        }
        return widened;
    }

    private CompletableFuture<Register> register() {
        return calls.read(shard, new Query.GetRegister(Mended.SOUND_REGISTER))
                .thenApply(reply -> ((Reply.Value) reply).register());
    }
}
