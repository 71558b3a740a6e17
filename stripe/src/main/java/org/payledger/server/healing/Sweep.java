package org.payledger.server.healing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A pass that asks for the undelivered events again, in case the list has gained one.
 *
 * @param age how old the events are that it reads
 * @param rest the time between its rounds
 */
record Sweep(String name, Duration age, Duration rest) {
    /** Its age is under a day, for which a notice may wait for its payment. */
    static final Sweep FIRST = new Sweep("late", Duration.ofHours(12), Duration.ofHours(1));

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

    private static Sweep after(long days) {
        Duration age = Duration.ofDays(days);
        return new Sweep("day-" + days, age, Collections.min(List.of(age.dividedBy(RESTS_PER_AGE), DAY)));
    }
}
