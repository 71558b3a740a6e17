package org.payledger.ledger.shard.time;

import static org.payledger.ledger.protocol.UncheckedStop.LONG_LEAP_MICROS;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.GuardedStore;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.Registers;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;

/**
 * Keeps a shard's {@link UncheckedStop}. If no monotonic clock has run through a stop, clocks that were set back look like a
 * shorter stop, and clocks that were set ahead like a longer one. From cluster version 8, ledger time does not follow a long
 * leap until the clocks have been checked. No money moves meanwhile, since its date would be wrong if they are right.
 */
public final class UncheckedStops {
    private final Registers registers;
    private final Header header;
    private Register register;
    /** Every write asks, so this saves decoding the register. */
    private boolean hasLongLeap;

    public UncheckedStops(Store store, Header header) {
        registers = new Registers(store);
        this.header = header;
        register = registers.get(UncheckedStop.REGISTER);
        hasLongLeap = UncheckedStop.hasLongLeap(register);
    }

    /** Prepares a backup's rows, if its rules are so old that the next log entry may not {@link #note} the stop. */
    public static void noteRestore(Store rows, LedgerRules rules) {
        var store = new GuardedStore(rows);
        var header = new Header(store, rules);
        if (!header.follows(RuleVersion.V0_7))
            new UncheckedStops(store, header).note(0, header.clock, 0, store.lastPosition());
    }

    public Reply set(Command.SetRegister command) {
        Reply reply = registers.set(register, command);
        if (reply instanceof Reply.Value(Register set)) register = set;
        hasLongLeap = UncheckedStop.hasLongLeap(register);
        return reply;
    }

    /**
     * How far the next log entry's date may be beyond what the stopwatch has seen, if ledger time is to follow it.
     *
     * @param followsStop whether it is the first entry after a stop, which a monotonic clock saw last {@code lapsedMicros}
     */
    public long longestLeapMicros(boolean followsStop, long lapsedMicros) {
        if (!header.follows(RuleVersion.V0_8)) return Long.MAX_VALUE;
        if (followsStop) return LONG_LEAP_MICROS + lapsedMicros;
        return hasLongLeap ? LONG_LEAP_MICROS : Long.MAX_VALUE;
    }

    public boolean hasLongLeap() {
        return hasLongLeap;
    }

    /** Whether no money may move, if ledger time is so far behind the leader's date. */
    public boolean barsWrites(long lagMicros) {
        return hasLongLeap && lagMicros > LONG_LEAP_MICROS && header.follows(RuleVersion.V0_8);
    }

    /**
     * Takes the first log entry after a stop, which is about to take the shard's clock to a time.
     *
     * @param lapsedMicros how long a monotonic clock saw the stop last, or 0 if none did
     * @param lagMicros how far that time stays behind the leader's date
     * @param position that of the journal's last record
     */
    public void note(long lapsedMicros, long time, long lagMicros, long position) {
        if (header.clock < Ageing.BEFORE_ANY_LEDGER) return;
        long unfollowed = header.follows(RuleVersion.V0_8) ? lagMicros : 0;
        long leap = Math.max(0, time - header.clock - lapsedMicros);
        boolean barsHolds = lapsedMicros == 0;
        if (!barsHolds && leap < LONG_LEAP_MICROS && unfollowed == 0) return;
        UncheckedStop old = Objects.requireNonNullElse(UncheckedStop.in(register), new UncheckedStop(0, 0));
        // Each further stop meets the same unfollowed leap again.
        set(new UncheckedStop(barsHolds ? position : old.holdsUpTo(), Math.max(unfollowed, old.leaptMicros() + leap))
                .replacing(register));
    }

    /**
     * Before another shard's time moves this one's. A new shard has seen no stop, so it takes over the wait of the shard that
     * gives it its first time. It would otherwise follow the clocks, and take every shard along.
     *
     * @param lagMicros how far that time is behind the leader's date
     */
    public void noteFirstTime(long lagMicros) {
        if (header.clock < Ageing.BEFORE_ANY_LEDGER && lagMicros > LONG_LEAP_MICROS && header.follows(RuleVersion.V0_8))
            set(new UncheckedStop(0, lagMicros).replacing(register));
    }

    /** No operator is needed for a short leap once no hold is open. */
    public void forgetIfHarmless(BooleanSupplier hasOpenHolds) {
        if (latest() != null && !hasLongLeap && !hasOpenHolds.getAsBoolean())
            set(new Command.SetRegister(UncheckedStop.REGISTER, register.version(), new byte[0]));
    }

    /** The holds up to this position may be older than the clocks say. It is 0 if none may be. */
    public long lastOfHiddenAge() {
        UncheckedStop stop = latest();
        return stop == null ? 0 : stop.holdsUpTo();
    }

    /** Null if no stop awaits a check. */
    public @Nullable Long leaptMicros() {
        UncheckedStop stop = latest();
        return stop == null ? null : stop.leaptMicros();
    }

    private @Nullable UncheckedStop latest() {
        return UncheckedStop.in(register);
    }
}
