package org.payledger.ledger.shard.time;

/**
 * What ledger time and each count of the {@link HoldClock} read when a hold has had its life.
 *
 * @param time later than the hold's expiry time if ledger time lagged behind the clocks when it was placed
 */
public record HoldDues(long amount, long expires, long time, long seen, long dated, long feared) {
    /** Whether its least age has reached its life. Even then it does not end before the time that its caller was told. */
    public boolean hasExpired(HoldClock clock, long now) {
        return clock.seen() >= seen && now >= expires;
    }

    /**
     * Whether its greatest age has. A lead counts while it lasts, but not the part that is older than the hold. Ledger
     * time is a count apart, so a stop that both the clocks and another shard's time show is not counted twice.
     */
    public boolean mayHaveExpired(HoldClock clock, long now) {
        return now >= endOfCaptures(clock, now) || (clock.dated() + clock.lead() >= dated && clock.feared() >= feared);
    }

    /** A capture is dated after the expiry time only if ledger time has since made up a lag of more than clocks differ by. */
    private long endOfCaptures(HoldClock clock, long now) {
        long madeUp = (now - expires) - (clock.seen() - seen);
        return madeUp > ClockJumps.TOLERANCE_MICROS ? time : Math.min(time, expires);
    }
}
