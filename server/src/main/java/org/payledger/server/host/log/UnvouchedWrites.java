package org.payledger.server.host.log;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.keys.Resends;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Whether a replica's state holds an outcome that nothing has vouched for: no replica of another origin, no clean check of the rows, and
 * no rehearsal. An entry is applied before it is confirmed, so such an outcome may come of a wrong row, and cannot be taken back.
 *
 * <p>Only the leader hears what is vouched for. If it has waited {@link #GRACE_MICROS} for that, it says so in a register, which
 * outlasts restarts and reaches copies. So followers take its silence for the opposite. It belongs to the replica's loop.
 */
public final class UnvouchedWrites {
    private static final long GRACE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /** The shard's time after each such entry, in order. */
    private final ArrayDeque<Long> times = new ArrayDeque<>();
    /** After the latest of its own entries that was vouched for. That covers all before it. */
    private long vouchedTime = -1;
    /** After the latest entry that it did not apply as the leader. */
    private long followedTime;

    /** Takes an entry that has made a transaction or a refusal, and was not rehearsed here. */
    public void add(long time) {
        if (time > vouchedTime && (times.isEmpty() || time > times.getLast())) times.add(time);
    }

    /** Takes another leader's entry, or a replayed one. */
    public void followed(Batch batch, long time) {
        followedTime = time;
        dropUpTo(batch.digestTime() - GRACE_MICROS);
    }

    /** Takes the state of a checkpoint. */
    public void restored(long time) {
        followedTime = time;
        times.removeIf(each -> each > time);
    }

    public void vouchedFor(long time) {
        vouchedTime = Math.max(vouchedTime, time);
        dropUpTo(time);
    }

    public boolean existIn(Shard shard) {
        return !times.isEmpty() || isNoteDue(shard);
    }

    /** An entry's frames, and after them one that changes the register if that is due. Nobody waits for its reply. */
    public List<Frame> withNote(List<Frame> frames, Shard shard, RuleVersion rules) {
        Register note = shard.unvouchedNote();
        boolean isDue = isNoteDue(shard);
        if (isDue == isSet(note) || !rules.atLeast(RuleVersion.V0_8)) return frames;
        var change = new Command.SetRegister(Register.UNVOUCHED, note.version(), new byte[isDue ? 1 : 0]);
        return Stream.concat(frames.stream(), Stream.of(new Frame(Resends.NO_ID, Frames.of(change)))).toList();
    }

    private boolean isNoteDue(Shard shard) {
        return (!times.isEmpty() && times.getFirst() <= shard.clock() - GRACE_MICROS)
                || (isSet(shard.unvouchedNote()) && vouchedTime < followedTime);
    }

    private static boolean isSet(Register note) {
        return note.value().length > 0;
    }

    private void dropUpTo(long time) {
        while (!times.isEmpty() && times.getFirst() <= time)
            times.removeFirst();
    }
}
