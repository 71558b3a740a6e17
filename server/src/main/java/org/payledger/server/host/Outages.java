package org.payledger.server.host;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.Moment;
import org.payledger.ledger.shard.Stopwatch;

/**
 * Notices time that this replica saw pass, and its shard's log did not. That happens if the others restart and elect a
 * leader while it is paused or cut off. It reads no clock itself. Thread-safe.
 */
public final class Outages {
    private static final long TOLERANCE_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** The shard had reached {@code moment} when this replica's monotonic clock read {@code atMicros}, before so many outages. */
    public record Mark(Moment moment, long atMicros, int outages) {
        public Command.Witness wordAt(long nowMicros) {
            return new Command.Witness(moment.clock(), moment.slowedMicros(), nowMicros - atMicros);
        }
    }

    private @Nullable Stopwatch reading;
    private long ledgerMicros;
    /** The last entry before a backlog. The age of those in it rests on the date, which may have been set meanwhile. */
    private @Nullable Mark dated;
    private long loggedSinceDated;
    /** How far behind it seemed to be when it had last gained a second on the log, and when that was. */
    private long behindMicros;
    private long gainedAt;
    private @Nullable Mark untold;

    /**
     * Notes an entry that has been applied, and the shard's time after it.
     *
     * @param ageMicros how long ago it is known to have been written
     * @return whether such time may lie before this entry, so that the age is too great
     */
    synchronized boolean applied(@Nullable Stopwatch next, Moment moment, long nowMicros, long ageMicros) {
        boolean noticed = false;
        boolean keepsMark = false;
        if (reading != null && next != null && dated != null) {
            long logged = reading.run() == next.run() ? next.micros() - reading.micros() : 0;
            loggedSinceDated += logged;
            long unlogged = nowMicros - dated.atMicros - loggedSinceDated;
            if (dated.moment.clock() == ledgerMicros || behindMicros - unlogged > TOLERANCE_MICROS) {
                behindMicros = unlogged;
                gainedAt = nowMicros;
            }
            boolean jumped = moment.clock() - ledgerMicros - logged > TOLERANCE_MICROS
                    || moment.steppedAt() > ledgerMicros;
            noticed = jumped && unlogged > TOLERANCE_MICROS;
            if (noticed) {
                // A word that is on its way may not cover this one, so it must not count as told.
                untold = untold == null ? dated : new Mark(untold.moment, untold.atMicros, untold.outages + 1);
            } else {
                // Once it gains no more, it has caught up. What is left then has passed before any later leap.
                keepsMark = unlogged > TOLERANCE_MICROS && nowMicros - gainedAt < TOLERANCE_MICROS;
            }
        }
        reading = next;
        ledgerMicros = moment.clock();
        if (!keepsMark) {
            dated = new Mark(moment, noticed ? nowMicros : nowMicros - ageMicros, 1);
            loggedSinceDated = 0;
        }
        return noticed;
    }

    /** The last entry before such time, until the shard has been {@link #told}. */
    public synchronized @Nullable Mark untold() {
        return untold;
    }

    public synchronized void told(Mark mark) {
        if (mark.equals(untold)) untold = null;
    }
}
