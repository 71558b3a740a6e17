package org.payledger.server.cluster;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when an heir has been ready to lead for long enough. A replica counts as caught up while it has seconds left
 * to apply, and clients would wait for those if it took over. One thread at a time calls it.
 */
final class Probation {
    private static final long LENGTH_NANOS = Duration.ofMillis(1_500).toNanos();
    /** An heir keeps pace while it applies each entry this soon after the leader. */
    private static final long LAG_NANOS = Duration.ofMillis(300).toNanos();
    /** An heir that has been caught up for this long has no backlog, so waiting would not shorten its lag. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    private final LongSupplier nanos;
    private long startNanos;
    private long laggedNanos;
    private long targetIndex;
    private long targetNanos;

    Probation(LongSupplier nanos) {
        this.nanos = nanos;
        startNanos = nanos.getAsLong();
        laggedNanos = startNanos;
        targetNanos = startNanos;
    }

    /** Call it whenever there is no heir that is caught up and warm. */
    void restart() {
        startNanos = nanos.getAsLong();
        laggedNanos = startNanos;
    }

    /** Takes the last entries that the heir and the leader have applied. Call it several times a second. */
    void compare(long heirIndex, long leaderIndex) {
        long now = nanos.getAsLong();
        if (now - targetNanos > LAG_NANOS) laggedNanos = now;
        if (heirIndex < targetIndex) return;
        targetIndex = leaderIndex;
        targetNanos = now;
    }

    boolean isPassed() {
        long now = nanos.getAsLong();
        return now - laggedNanos >= LENGTH_NANOS || now - startNanos >= PATIENCE_NANOS;
    }
}
