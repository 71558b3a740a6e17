package org.payledger.server.healing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A pass that reads old events again. Most ask for the undelivered ones, in case the list has gained one.
 *
 * @param age how old the events are that it reads
 * @param rest the time between its rounds
 */
record Sweep(String name, Duration age, Duration rest) {
    /** Its age is under a day, for which a notice may wait for its payment. */
    static final Sweep FIRST = new Sweep("late", Duration.ofHours(12), Duration.ofHours(1));

    /**
     * These read {@link EventList#forRecheck}. One is past the day by which an event may be early, and the last allows for an
     * event that was itself three days late.
     */
    static final List<Sweep> RECHECKS = List.of(new Sweep("recheck-hour-1", Duration.ofHours(1), Duration.ofHours(2)),
            new Sweep("recheck-hour-6", Duration.ofHours(6), Duration.ofHours(4)),
            new Sweep("recheck-hour-25", Duration.ofHours(25), Duration.ofHours(8)),
            new Sweep("recheck-day-5", Duration.ofDays(5), Duration.ofDays(5)));

    /** How long a list that never forgets has to show an event. */
    private static final Duration LONGEST_DELAY = Duration.ofDays(30);
    private static final Duration DAY = Duration.ofDays(1);
    private static final int RESTS_PER_AGE = 6;

    /**
     * Ages double, so a late event waits about as long again. The last sweep reads what the list is about to forget. The one
     * before it leaves time for an outage, and for a list of so many accounts that it is read once a day.
     */
    static List<Sweep> over(EventList list) {
        return within(list.retention().orElse(LONGEST_DELAY));
    }

    static List<Sweep> within(Duration retention) {
        List<Sweep> sweeps = new ArrayList<>(List.of(FIRST));
        long safeDays = retention.toDays() - 2;
        for (long days = 1; days < safeDays; days *= 2) {
            sweeps.add(after(days));
        }
        sweeps.add(after(safeDays));
        sweeps.add(new Sweep("last", retention.minusHours(2), Duration.ofHours(1)));
        return sweeps;
    }

    /** @param backfillSeconds the age at which it starts, if it has no position yet */
    Pass.Plan plan(int backfillSeconds, int readers, Allowance allowance) {
        return new Pass.Plan(name, true, Math.toIntExact(age.toSeconds()), backfillSeconds, readers, true,
                () -> allowance.stretch(rest));
    }

    private static Sweep after(long days) {
        Duration age = Duration.ofDays(days);
        return new Sweep("day-" + days, age, Collections.min(List.of(age.dividedBy(RESTS_PER_AGE), DAY)));
    }
}
