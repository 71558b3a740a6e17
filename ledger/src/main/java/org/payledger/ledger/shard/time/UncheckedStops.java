package org.payledger.ledger.shard.time;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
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
 * shorter stop, and clocks that were set ahead like a longer one.
 */
public final class UncheckedStops {
    /** A shorter leap is that of any reboot, and slow time would make up for it within half a day. */
    private static final long LEAST_REPORTED_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final Registers registers;
    private final Header header;
    private Register register;

    public UncheckedStops(Store store, Header header) {
        registers = new Registers(store);
        this.header = header;
        register = registers.get(UncheckedStop.REGISTER);
    }

    /** Prepares a backup's rows, if its rules are so old that the next log entry may not {@link #note} the stop. */
    public static void noteRestore(Store rows, LedgerRules rules) {
        var store = new GuardedStore(rows);
        var header = new Header(store, rules);
        if (!header.follows(RuleVersion.V0_7))
            new UncheckedStops(store, header).note(0, header.clock, store.lastPosition());
    }

    public Reply set(Command.SetRegister command) {
        Reply reply = registers.set(register, command);
        if (reply instanceof Reply.Value(Register set)) register = set;
        return reply;
    }

    /**
     * Takes the first log entry after a stop, which is about to take the shard's clock to a time.
     *
     * @param lapsedMicros how long a monotonic clock saw the stop last, or 0 if none did
     * @param position that of the journal's last record
     */
    public void note(long lapsedMicros, long time, long position) {
        if (header.clock < Ageing.BEFORE_ANY_LEDGER) return;
        long leap = Math.max(0, time - header.clock - lapsedMicros);
        boolean barsHolds = lapsedMicros == 0;
        if (!barsHolds && leap < LEAST_REPORTED_MICROS) return;
        UncheckedStop old = Objects.requireNonNullElse(UncheckedStop.in(register), new UncheckedStop(0, 0));
        set(new UncheckedStop(barsHolds ? position : old.holdsUpTo(), old.leaptMicros() + leap)
                .replacing(register));
    }

    /** No operator is needed for a short leap once no hold is open. */
    public void forgetIfHarmless(BooleanSupplier hasOpenHolds) {
        UncheckedStop stop = UncheckedStop.in(register);
        if (stop != null && stop.leaptMicros() < LEAST_REPORTED_MICROS && !hasOpenHolds.getAsBoolean())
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
