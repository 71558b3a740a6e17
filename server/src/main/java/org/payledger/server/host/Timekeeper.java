package org.payledger.server.host;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.Stopwatch;

/**
 * Reads the stopwatch for one replica's log entries. A new leader carries on from the last entry, with the most time
 * that any replica saw pass since it was written, so an election counts even if the winner was paused or restarted.
 * Beyond what it saw itself after applying that entry, it counts no more than the date has moved, so a monotonic clock
 * that runs fast gains nothing. It reads no clock itself. Thread-safe.
 */
final class Timekeeper {
    /** A leader writes every second, so a longer step is an outage, or a monotonic clock that has jumped after all. */
    private static final long LONGEST_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long RECENT_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** An entry that was already {@code ageMicros} old when this replica's monotonic clock read {@code atMicros}. */
    private record Noted(Stopwatch reading, long dateMicros, long ageMicros, long atMicros) {
        long ageAt(long nowMicros) {
            return ageMicros + nowMicros - atMicros;
        }

        long stopwatchAt(long nowMicros) {
            return reading.micros() + ageAt(nowMicros);
        }

        /** How much further the date moved than the stopwatch, up to a later entry. That may have been an outage. */
        long unseenUntil(Noted later) {
            long logged = later.reading.micros() - reading.micros();
            return logged > 0 ? Math.max(0, later.dateMicros - dateMicros - logged) : 0;
        }
    }

    private final int shard;
    private final LongSupplier random;
    private final Map<Integer, Noted> peers = new TreeMap<>();
    private @Nullable Noted last;
    private @Nullable Stopwatch applied;
    private boolean wroteLast;

    Timekeeper(int shard, LongSupplier random) {
        this.shard = shard;
        this.random = random;
    }

    /** Notes an entry that this replica applies, perhaps long after it was written, and did not propose as the present leader. */
    synchronized void follow(Stopwatch reading, long writtenDateMicros, long nowMicros, long dateMicros) {
        long age = last == null || last.reading.run() != reading.run()
                ? 0
                : Math.min(last.stopwatchAt(nowMicros) - reading.micros(),
                        dateMicros - writtenDateMicros);
        last = new Noted(reading, writtenDateMicros, Math.max(0, age), nowMicros);
        wroteLast = false;
    }

    /** Part of the last entry's age may have passed before it was written, and must not age what came since. */
    synchronized void forgetAge() {
        if (last != null) last = new Noted(last.reading, last.dateMicros, 0, last.atMicros);
    }

    /** Notes that an entry has been applied, whoever proposed it. */
    synchronized void applied(@Nullable Stopwatch reading) {
        applied = reading;
    }

    /** Whether the last entry that was applied is known to have been written within a second. */
    synchronized boolean isStateRecent(long nowMicros) {
        return wroteLast && last != null && applied != null && applied.run() == last.reading.run()
                && last.stopwatchAt(nowMicros) - applied.micros() <= RECENT_MICROS;
    }

    /** How much time this replica has seen pass since the last entry was written. */
    synchronized long ageOfLast(long nowMicros) {
        return last == null ? 0 : last.ageAt(nowMicros);
    }

    /** What this replica can tell the others. It never passes on what they told it. */
    synchronized @Nullable Sighting sighting(long nowMicros) {
        return last == null ? null : new Sighting(shard, last.reading, last.dateMicros, last.ageAt(nowMicros));
    }

    synchronized void heard(int node, Sighting theirs, long nowMicros) {
        peers.put(node, new Noted(theirs.reading(), theirs.dateMicros(), theirs.ageMicros(), nowMicros));
    }

    synchronized Stopwatch read(long nowMicros, long dateMicros) {
        Stopwatch next = carriedOn(nowMicros, dateMicros);
        if (next == null) next = new Stopwatch(random.getAsLong(), 0);
        last = new Noted(next, dateMicros, 0, nowMicros);
        wroteLast = true;
        return next;
    }

    private @Nullable Stopwatch carriedOn(long nowMicros, long dateMicros) {
        // A replica that starts from a checkpoint may have applied no entry.
        Noted from = last != null
                ? last
                : peers.values().stream().max(Comparator.comparingLong(Noted::dateMicros)).orElse(null);
        if (from == null || nowMicros < from.atMicros) return null;
        long micros = from.reading.micros() + nowMicros - from.atMicros;
        if (!wroteLast) {
            long seen = from.stopwatchAt(nowMicros);
            for (Noted peer : peers.values()) {
                if (peer.reading.run() == from.reading.run())
                    seen = Math.max(seen, peer.stopwatchAt(nowMicros) - peer.unseenUntil(from));
            }
            micros = Math.max(micros, Math.min(seen, from.reading.micros() + dateMicros - from.dateMicros));
        }
        return micros - from.reading.micros() > LONGEST_STEP_MICROS ? null : new Stopwatch(from.reading.run(), micros);
    }
}
