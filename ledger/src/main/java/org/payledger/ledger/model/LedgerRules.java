package org.payledger.ledger.model;

/**
 * What every replica and gateway of one ledger must agree on. It is fixed when the ledger is made.
 *
 * @param ledgerId random; makes ids from other ledgers invalid
 * @param windowMicros how long after its reserve a key may first be executed, and how long an early fact waits
 * @param retentionMicros how long after that a key is kept, or {@link #FOR_EVER}
 * @param pendingMicros how long a payment may stay pending before it is a case
 * @param idleMicros how long a sub-account may go without an entry before it is retired
 */
public record LedgerRules(long ledgerId, long windowMicros, long retentionMicros, long pendingMicros,
        long idleMicros) {
    public static final long FOR_EVER = Long.MAX_VALUE / 4;
    private static final long MINUTE_MICROS = 60_000_000L;
    private static final long DAY_MICROS = 24 * 60 * MINUTE_MICROS;

    public LedgerRules {
        for (long micros : new long[]{windowMicros, retentionMicros, pendingMicros, idleMicros}) {
            Checks.require(micros > 0 && micros <= FOR_EVER, "durations must be positive");
        }
    }

    public static LedgerRules defaults(long ledgerId) {
        return new LedgerRules(ledgerId, DAY_MICROS, 30 * DAY_MICROS, DAY_MICROS, 10 * MINUTE_MICROS);
    }

    /**
     * How long after its reserve a key is known. The window is counted twice: once for a late first execution, and once
     * as the allowance for skew between the clocks of the reserving and executing shards.
     */
    public long keyLifeMicros() {
        return 2 * windowMicros + retentionMicros;
    }
}
