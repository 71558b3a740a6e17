package org.payledger.server.healing;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How often a metered list may be read. Stripe allots 500 reads for each transaction in 30 days, and at least 10,000.
 *
 * <p>Two passes that rest for {@link #LONGEST_PAUSE} and the {@linkplain Sweep sweeps} make 7,605 reads in that time.
 * Any earlier read spends a credit, of which 2,000 come with time and 50 with each transaction.
 * That is within the allocation at every volume, and
 * leaves most of a busy account's to its owner. Credits are spent only soon after the list or the ledger has changed.
 * Any thread may use it.
 */
final class Allowance {
    static final Duration LONGEST_PAUSE = Duration.ofMinutes(15);

    /** A list of so many accounts that this is reached has transactions enough to pay for it. */
    private static final Duration LONGEST_STRETCH = Duration.ofDays(1);
    private static final Duration TIME_PER_CREDIT = Duration.ofDays(30).dividedBy(2_000);
    private static final int CREDITS_PER_TRANSACTION = 50;
    private static final int FIRST_CREDITS = 100;
    private static final int MAX_CREDITS = 2_000;
    /** The pause is this part of the time since the last change, so a single change costs about 20 reads a pass. */
    private static final int QUIET_PER_PAUSE = 4;

    private final InstantSource clock;
    private final IntSupplier readsPerRound;
    private @Nullable Moment changed;
    private Moment credited;
    private long credits = FIRST_CREDITS;

    /** @param readsPerRound what a round of an idle list takes. Pauses and credits grow with it */
    Allowance(InstantSource clock, IntSupplier readsPerRound) {
        this.readsPerRound = readsPerRound;
        this.clock = clock;
        credited = Moment.now(clock);
    }

    /** A pause that leaves as many reads as the given one would if a round took one. */
    Duration stretch(Duration pause) {
        return Collections.min(List.of(pause.multipliedBy(readsPerRound.getAsInt()), LONGEST_STRETCH));
    }

    /** Notes a sign that events may be on their way. */
    synchronized void noteChange() {
        changed = Moment.now(clock);
    }

    synchronized void earn(long transactions) {
        credits = Math.min(MAX_CREDITS, credits + transactions * CREDITS_PER_TRANSACTION);
    }

    /** Whether a pass that has rested for so long may read now. If so, the read is paid for. */
    synchronized boolean permits(Duration rested) {
        if (rested.compareTo(stretch(LONGEST_PAUSE)) >= 0) return true;
        long accrued = credited.age().dividedBy(TIME_PER_CREDIT);
        if (accrued > 0) {
            credits = Math.min(MAX_CREDITS, credits + accrued);
            credited = Moment.now(clock);
        }
        int reads = readsPerRound.getAsInt();
        if (credits < reads || changed == null || changed.isOlderThan(rested.multipliedBy(QUIET_PER_PAUSE)))
            return false;
        credits -= reads;
        return true;
    }
}
