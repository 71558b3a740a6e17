package org.payledger.tools.simulation;

import static org.payledger.ledger.protocol.UncheckedStop.LONG_LEAP_MICROS;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Gap;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.shard.state.Ageing;
import org.payledger.ledger.shard.state.Stopwatch;

/** The leaps that a {@link BareShard} must leave out of the ages of sales, worked out from its log and its clock. */
final class ExpectedLeaps {
    private List<Gap> leaps = List.of();
    private @Nullable Stopwatch last;
    private long clock;
    /** How far the clock may go without a leap. */
    private long allowed;
    /** How far the date is known to be ahead of that. */
    private long falseMicros;

    List<Gap> leaps() {
        return leaps;
    }

    void begin(long date, Stopwatch reading, long time, long lagMicros) {
        allowed = last != null && last.run() == reading.run()
                ? allowed + reading.micros() - last.micros()
                : Math.max(clock, date - falseMicros);
        last = reading;
        reach(time);
        allowed = Math.min(allowed, time + lagMicros);
        falseMicros = time + lagMicros - allowed > LONG_LEAP_MICROS ? time + lagMicros - allowed : 0;
    }

    /** Takes the clock after a frame. */
    void reach(long time) {
        if (clock >= Ageing.BEFORE_ANY_LEDGER && time - allowed > LONG_LEAP_MICROS)
            leaps = Stream.concat(leaps.stream(), Stream.of(new Gap(allowed, time))).toList();
        falseMicros = Math.max(0, falseMicros - Math.max(0, time - allowed));
        allowed = Math.max(allowed, time);
        clock = time;
    }

    /** Takes a page of a move that the shard has accepted. */
    void unpack(Command.Unpack page) {
        for (Parcel parcel : page.parcels()) {
            if (parcel instanceof Parcel.OfGaps gaps && gaps.leaps() != null) leaps = Gap.mostOf(leaps, gaps.leaps());
        }
    }
}
