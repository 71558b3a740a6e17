package org.payledger.ledger.shard.time;

import static org.payledger.ledger.protocol.UncheckedStop.LONG_LEAP_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The leaps by which ledger time has outrun a monotonic clock by over ten minutes. Most clocks were wrong before such a leap or after
 * it, and either way it makes no sale older. Only a stop that no monotonic clock measured is as long as the dates say.
 */
public final class FalseTime {
    private static final int MOST_LEAPS = 32;

    /**
     * @param leaps in order
     * @param owedMicros time that has passed, and that ledger time has yet to make up
     * @param aheadMicros how far the clocks have leapt beyond that. A stop does not make it true
     */
    private record Stored(List<Gap> leaps, long owedMicros, long aheadMicros) {}

    private final Rows<Stored> row;
    private final Header header;
    private Stored stored;
    private boolean isImport;

    public FalseTime(Store store, Header header) {
        row = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        stored = Objects.requireNonNullElse(row.get(RowKeys.FALSE_TIME), new Stored(List.of(), 0, 0));
    }

    /** An import moves the clock through times that have really passed. */
    public void noteImport() {
        isImport = true;
    }

    /**
     * Starts a log entry, which is about to take the shard's clock to a time.
     *
     * @param measuredMicros what a monotonic clock saw pass since the last, or null if none ran
     */
    public void enter(@Nullable Long measuredMicros, Dates dates, long time) {
        if (!counts()) return;
        long owed = measuredMicros != null
                ? stored.owedMicros + measuredMicros
                : Math.max(0, dates.micros() - stored.aheadMicros - header.clock);
        long lag = dates.lagAt(time);
        owed = Math.min(spend(owed, time), lag);
        long ahead = lag - owed + dates.doubtedMicros();
        set(stored.leaps, owed, ahead > LONG_LEAP_MICROS ? ahead : 0);
    }

    /**
     * Called before another shard's time carries the clock forward. A new shard has measured nothing, so it believes the dates, until
     * the shards that give it accounts {@linkplain #allowFor know better}.
     */
    public void follow(long time, Dates dates) {
        if (header.follows(RuleVersion.V0_9) && header.clock < Ageing.BEFORE_ANY_LEDGER)
            set(stored.leaps, dates.lagAt(time), 0);
        if (!counts()) return;
        long unowed = Math.max(0, time - header.clock - stored.owedMicros);
        long owed = spend(stored.owedMicros, time);
        set(stored.leaps, owed, Math.max(0, stored.aheadMicros - unowed));
    }

    /** The ledger time that was really so long ago. */
    public long ago(long micros) {
        long time = header.clock - micros;
        for (Gap leap : stored.leaps.reversed()) {
            if (leap.to() > time) time -= leap.length();
        }
        return time;
    }

    /** In order. A shard that gets this one's accounts must {@link #allowFor} them. */
    public List<Gap> leaps() {
        return stored.leaps;
    }

    /** The leap that ledger time will take if the dates are confirmed, or null if there is none. */
    public @Nullable Gap pendingLeap() {
        long from = header.clock + stored.owedMicros;
        return stored.aheadMicros > LONG_LEAP_MICROS ? new Gap(from, from + stored.aheadMicros) : null;
    }

    /** Takes another shard's {@link #leaps} and {@link #pendingLeap}. This one may have taken or be owed a part of that. */
    public void allowFor(List<Gap> others, @Nullable Gap pending) {
        List<Gap> known = new ArrayList<>(others);
        long unowed = 0;
        if (pending != null) {
            Gap taken = pending.within(0, header.clock);
            if (taken.length() > LONG_LEAP_MICROS) known.add(taken);
            Gap owed = pending.within(header.clock, header.clock + stored.owedMicros);
            if (owed.length() > LONG_LEAP_MICROS) unowed = owed.length();
        }
        set(Gap.mostOf(stored.leaps, known), stored.owedMicros - unowed, stored.aheadMicros + unowed);
    }

    /** A shard's first time is no leap. */
    private boolean counts() {
        return header.follows(RuleVersion.V0_9) && header.clock >= Ageing.BEFORE_ANY_LEDGER && !isImport;
    }

    /** Notes a leap if a step to a time is much longer than the time that has passed. Returns what is left of that. */
    private long spend(long passedMicros, long time) {
        long reached = header.clock + passedMicros;
        if (time - reached > LONG_LEAP_MICROS) {
            List<Gap> leaps = new ArrayList<>(stored.leaps);
            leaps.add(new Gap(reached, time));
            set(leaps, stored.owedMicros, stored.aheadMicros);
        }
        return Math.max(0, reached - time);
    }

    /** Too many leaps are joined by moving the oldest up to the next, which makes nothing older. */
    private void set(List<Gap> leaps, long owedMicros, long aheadMicros) {
        if (owedMicros == stored.owedMicros && aheadMicros == stored.aheadMicros && leaps.equals(stored.leaps)) return;
        List<Gap> kept = new ArrayList<>(leaps);
        while (kept.size() > MOST_LEAPS) {
            long length = kept.removeFirst().length();
            kept.set(0, new Gap(kept.getFirst().from() - length, kept.getFirst().to()));
        }
        stored = new Stored(List.copyOf(kept), owedMicros, aheadMicros);
        row.put(RowKeys.FALSE_TIME, stored);
    }
}
