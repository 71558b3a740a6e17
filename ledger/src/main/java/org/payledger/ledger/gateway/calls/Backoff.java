package org.payledger.ledger.gateway.calls;

/** Pauses that double, up to a limit. */
record Backoff(long firstMillis, long longestMillis) {
    private static final int MOST_DOUBLINGS = 20;

    /** @param earlierPauses how many have come before this one */
    long millis(int earlierPauses) {
        return Math.min(longestMillis, firstMillis << Math.min(earlierPauses, MOST_DOUBLINGS));
    }
}
