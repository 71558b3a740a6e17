package org.payledger.tools.bench;

import java.util.function.IntPredicate;

/** Finds the highest rate that passes a test, to within about 5%. */
final class RateSearch {
    private static final double GROWTH = 1.6;
    private static final double PRECISION = 0.05;
    private static final double RETREAT = 0.9;
    private static final int LEAST_RATE = 10;
    private static final int MOST_RATE = 100_000_000;

    private RateSearch() {}

    /**
     * Brackets the rate with short trials, then steps down until a full-length run passes too. Returns 0 if none does.
     */
    static int highest(int first, IntPredicate shortTrial, IntPredicate fullRun) {
        int passed = 0;
        int failed = 0;
        for (int rate = Math.max(first, LEAST_RATE); rate >= LEAST_RATE && rate <= MOST_RATE;) {
            if (shortTrial.test(rate)) passed = rate;
            else
                failed = rate;
            if (failed > 0 && failed - passed <= Math.max(1, PRECISION * failed)) break;
            rate = failed == 0 ? (int) (rate * GROWTH) : (passed + failed) / 2;
        }
        for (int rate = passed; rate >= LEAST_RATE; rate = (int) (rate * RETREAT)) {
            if (fullRun.test(rate)) return rate;
        }
        return 0;
    }
}
