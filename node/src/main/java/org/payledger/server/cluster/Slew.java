package org.payledger.server.cluster;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How far this machine's monotonic clock has been pushed along with its date, as that was slewed. Less that, it measures time as
 * if the date had been stepped. One thread at a time may sample it, and any may ask.
 */
final class Slew {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A daemon makes up for a crystal's error by a smaller part of the time than this, and that makes the clock better. */
    private static final int GENTLEST = 500;
    /** Linux slews by a tenth at most, so a larger gain is a jump of one of the two clocks. */
    private static final int STEEPEST = 8;

    private final LongSupplier slewNanos;
    private long sampledNanos;
    private long lastNanos;
    private volatile long nanos;

    /** @param slewNanos see {@link org.payledger.runtime.Loop#slewNanos} */
    Slew(LongSupplier slewNanos, long nowNanos) {
        this.slewNanos = slewNanos;
        sampledNanos = nowNanos;
        lastNanos = slewNanos.getAsLong();
    }

    void sample(long nowNanos) {
        long passed = nowNanos - sampledNanos;
        if (passed < PERIOD_NANOS) return;
        long gain = slewNanos.getAsLong() - lastNanos;
        sampledNanos = nowNanos;
        lastNanos += gain;
        if (Math.abs(gain) > passed / GENTLEST && Math.abs(gain) < passed / STEEPEST) nanos = nanos() + gain;
    }

    long nanos() {
        return nanos;
    }

    long micros() {
        return nanos / 1000;
    }
}
