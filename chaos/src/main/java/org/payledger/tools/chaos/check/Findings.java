package org.payledger.tools.chaos.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Counts the checks of each promise, and keeps the evidence of the first few that failed. Thread-safe. */
public final class Findings {
    private static final int EXAMPLES_KEPT = 5;

    private static final class Tally {
        long checked;
        long failed;
        final List<String> examples = new ArrayList<>();
    }

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

    /** Counts one check, and returns whether it held. */
    public synchronized boolean expect(Promise promise, boolean held, Supplier<String> evidence) {
        Tally tally = tally(promise);
        tally.checked++;
        if (!held && tally.failed++ < EXAMPLES_KEPT) tally.examples.add(evidence.get());
        return held;
    }

    public void fail(Promise promise, String evidence) {
        expect(promise, false, () -> evidence);
    }

    public synchronized Set<Promise> broken() {
        Set<Promise> broken = EnumSet.allOf(Promise.class);
        broken.removeIf(promise -> tally(promise).failed == 0);
        return broken;
    }

    private Tally tally(Promise promise) {
        return tallies.computeIfAbsent(promise, _ -> new Tally());
    }

    @Override
    public synchronized String toString() {
        var text = new StringBuilder(String.format(Locale.ROOT, "%11s %8s  promise%n", "checked", "failed"));
        for (Promise promise : Promise.values()) {
            Tally tally = tally(promise);
            if (tally.checked == 0 && promise.isOccasional()) continue;
            text.append(String.format(Locale.ROOT, "%,11d %,8d  %s%n", tally.checked, tally.failed, promise.text()));
        }
        return text + evidence(EXAMPLES_KEPT);
    }

    /** A line for each of the first failures of each promise. */
    public synchronized String evidence(int each) {
        var text = new StringBuilder();
        tallies.forEach((promise, tally) -> tally.examples.stream().limit(each)
                .forEach(line -> text.append(promise + ": " + line + "\n")));
        return text.toString();
    }
}
