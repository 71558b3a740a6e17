package org.payledger.storage.lsm.run;

/** The ledger's time, the time before which rows have expired, and how long they usually stay. */
public record Retention(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
    public static final Retention UNKNOWN = new Retention(0, 0, Long.MAX_VALUE);

    /** Each bucket costs every new key a cache miss in its filter. Fewer would keep expired keys for too long. */
    private static final int BUCKETS = 8;
    private static final long SECOND_MICROS = 1_000_000;

    /** The width of a time bucket: four days, at the default retention. */
    public long bucketMicros() {
        double seconds = (double) lifeMicros / BUCKETS / SECOND_MICROS;
        return Math.clamp(Math.round(seconds), 1, Long.MAX_VALUE / SECOND_MICROS) * SECOND_MICROS;
    }
}
