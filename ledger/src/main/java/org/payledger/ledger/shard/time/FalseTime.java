package org.payledger.ledger.shard.time;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The long leaps of ledger time that the stopwatch ran through, and so knows not to have passed. Most clocks were wrong before such a
 * leap or after it, and either way it makes no sale older. A stop is no such leap, since a long one is followed only once the clocks
 * have been checked.
 */
public final class FalseTime {
    private static final int MOST_LEAPS = 32;

    /**
     * @param leaps in order
     * @param stopMicros what ledger time has yet to make up for a stop
     */
    private record Stored(List<Gap> leaps, long stopMicros) {}

    private final Rows<Stored> row;
    private final Header header;
    private Stored stored;
    /** Whether a leap in the present log entry counts. */
    private boolean isWatched;

    public FalseTime(Store store, Header header) {
        row = new Rows<>(store, Table.REGISTERS, Stored.class);
        this.header = header;
        stored = Objects.requireNonNullElse(row.get(RowKeys.FALSE_TIME), new Stored(List.of(), 0));
    }

    /**
     * Starts a log entry, which is about to take the shard's clock to a time.
     *
     * @param seenMicros what the stopwatch saw pass since the last. It is null after a stop, and on a shard with no past
     * @param lagMicros how far that time stays behind the leader's date
     * @param awaitsDate whether that lag is a stop's
     */
    public void enter(@Nullable Long seenMicros, long time, long lagMicros, boolean awaitsDate) {
        if (!header.follows(RuleVersion.V0_9)) return;
        isWatched = seenMicros != null;
        if (seenMicros != null) leap(header.clock + seenMicros, time);
        long stopMicros = awaitsDate ? lagMicros : Math.min(stored.stopMicros, lagMicros);
        if (stopMicros != stored.stopMicros) set(stored.leaps, stopMicros);
    }

    /** Called before another shard's time carries the clock forward. */
    public void follow(long time) {
        if (isWatched) leap(header.clock, time);
    }

    /** The ledger time that was really so long ago. */
    public long ago(long micros) {
        long time = header.clock - micros;
        for (Gap leap : stored.leaps.reversed()) {
            if (leap.to() > time) time -= leap.length();
        }
        return time;
    }

    /** What a shard that gets this one's accounts must {@link #allowFor}, or null. */
    public @Nullable List<Gap> leaps() {
        return stored.leaps.isEmpty() ? null : stored.leaps;
    }

    public void allowFor(List<Gap> others) {
        set(Gap.mostOf(stored.leaps, others), stored.stopMicros);
    }

    private void leap(long from, long to) {
        if (to - from <= UncheckedStop.LONG_LEAP_MICROS) return;
        long stop = Math.min(stored.stopMicros, to - from);
        List<Gap> leaps = new ArrayList<>(stored.leaps);
        if (to - from - stop > UncheckedStop.LONG_LEAP_MICROS) leaps.add(new Gap(from + stop, to));
        set(leaps, stored.stopMicros - stop);
    }

    /** Too many leaps are joined by moving the oldest up to the next, which makes nothing older. */
    private void set(List<Gap> leaps, long stopMicros) {
        List<Gap> kept = new ArrayList<>(leaps);
        while (kept.size() > MOST_LEAPS) {
            long length = kept.removeFirst().length();
            kept.set(0, new Gap(kept.getFirst().from() - length, kept.getFirst().to()));
        }
        stored = new Stored(List.copyOf(kept), stopMicros);
        row.put(RowKeys.FALSE_TIME, stored);
    }
}
