package org.payledger.tools.simulation;

import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks the simulation. It finds the places from which the product syncs, makes each one do nothing in turn, and prints how many
 * seeds it takes to notice. It exits with 1 if one is never noticed.
 */
final class RemovedSyncs {
    private static final long SEEDS_TO_FIND_THEM = 200;
    private static final Set<String> PLACES = new ConcurrentSkipListSet<>();
    /** Null in an ordinary run. */
    private static volatile @Nullable String removed;

    private RemovedSyncs() {}

    /** Takes the most seeds to try for each, and optionally a pattern for the places. */
    public static void main(String[] arguments) {
        removed = "";
        new Seeds(_ -> {}).run(0, SEEDS_TO_FIND_THEM, Long.MAX_VALUE);
        boolean missed = false;
        for (String place : PLACES) {
            if (arguments.length > 1 && !place.matches(arguments[1])) continue;
            removed = place;
            String failure = new Seeds(_ -> {}).run(0, Long.parseLong(arguments[0]), 1);
            System.out.printf("%-48s %.150s%n", place, failure == null ? "MISSED" : failure);
            missed |= failure == null;
        }
        System.exit(missed ? 1 : 0);
    }

    /** Whether the sync that this thread is making takes effect. */
    static boolean isKept() {
        if (removed == null) return true;
        String place = StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> !frame.getMethodName().equals("force"))
                        .skip(1).filter(frame -> !frame.getMethodName().matches("sync|persist")).findFirst()
                        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber() + " " + frame.getMethodName())
                        .orElseThrow());
        // The commands that set a node up are not under test.
        if (place.endsWith("syncTree")) return true;
        PLACES.add(place);
        return !place.equals(removed);
    }
}
