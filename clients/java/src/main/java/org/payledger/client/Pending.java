package org.payledger.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Bounds the pending calls of one kind. A caller that keeps running into the bound does not wait for its answers, and a full
 * queue would only make every call late. For as long as it does, it may have pending what ends in a second.
 */
final class Pending {
    static final int LEAST = 5_000;
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Must be run once for each call that was admitted. */
    final Runnable end = this::end;
    private final String calls;
    private final int most;
    private final LongSupplier nanos;
    private final AtomicInteger count = new AtomicInteger();
    private final LongAdder ended = new LongAdder();
    private volatile int bound;
    private volatile long reviewedNanos;

    /** @param calls their name, in the plural */
    Pending(String calls, int most, LongSupplier nanos) {
        this.calls = calls;
        this.most = most;
        this.nanos = nanos;
        bound = most;
        reviewedNanos = nanos.getAsLong() - SECOND_NANOS;
    }

    boolean admit() {
        int place = count.incrementAndGet();
        if (place > bound && nanos.getAsLong() - reviewedNanos >= REVIEW_NANOS) review();
        if (place <= bound) return true;
        count.decrementAndGet();
        return false;
    }

    /** Why a call was not admitted. */
    String refusal() {
        return "this client already has " + bound + " " + calls + " pending";
    }

    private void end() {
        count.decrementAndGet();
        ended.increment();
    }

    private synchronized void review() {
        long elapsedNanos = nanos.getAsLong() - reviewedNanos;
        if (elapsedNanos < REVIEW_NANOS) return;
        long inSecond = (long) ((double) ended.sumThenReset() * SECOND_NANOS / elapsedNanos);
        bound = elapsedNanos >= SECOND_NANOS ? most : (int) Math.min(most, Math.max(LEAST, inSecond));
        reviewedNanos = nanos.getAsLong();
    }
}
