package org.payledger.server.auth;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cluster's time, which leaves out a jump of the clocks until that has lasted. Either may be right meanwhile. */
public final class DoubtedTime implements InstantSource {
    /** @param dateMillis this machine's date when it was taken */
    @SuppressWarnings("ArrayRecordComponent") // It is never written to.
    record Reading(long dateMillis, long micros, long doubtedMicros, long[] tooFewClocks) {}

    private final LongSupplier micros;
    private final LongUnaryOperator doubtedMicros;
    private final Supplier<long[]> tooFewClocks;
    private volatile @Nullable Reading latest;

    /**
     * @param doubtedMicros how far the clocks are beyond a reading that {@code micros} has just given
     * @param tooFewClocks the clocks that are known, while they are too few to outvote a wrong one; otherwise none
     */
    public DoubtedTime(LongSupplier micros, LongUnaryOperator doubtedMicros, Supplier<long[]> tooFewClocks) {
        this.micros = micros;
        this.doubtedMicros = doubtedMicros;
        this.tooFewClocks = tooFewClocks;
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plus(micros.getAsLong(), ChronoUnit.MICROS);
    }

    /** The signatures of one millisecond share a reading, since all loops would otherwise queue for the clock's lock. */
    Reading read() {
        long dateMillis = System.currentTimeMillis();
        Reading reading = latest;
        if (reading == null || reading.dateMillis != dateMillis) {
            long now = micros.getAsLong();
            reading = new Reading(dateMillis, now, doubtedMicros.applyAsLong(now), tooFewClocks.get());
            latest = reading;
        }
        return reading;
    }
}
