package org.payledger.server.audit.pace;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes one step of a verification give way to payments. A thread that spent part of its step off the processor was
 * competing for it, or for the disk, and rests in proportion. On an idle machine it does not rest at all.
 */
public final class Courtesy {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int REST_PER_WAIT = 3;
    private static final Duration LONGEST_REST = Duration.ofSeconds(10);

    private final long startNanos = System.nanoTime();
    private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();

    /** The share of the step so far that this thread did not run for. */
    public double contention() {
        double ran = THREADS.getCurrentThreadCpuTime() - (double) startCpuNanos;
        return Math.clamp(1 - ran / Math.max(1, System.nanoTime() - startNanos), 0, 1);
    }

    /** Ends the step. */
    public void rest(double contention) {
        long nanos = (long) (REST_PER_WAIT * contention * (System.nanoTime() - startNanos));
        LockSupport.parkNanos(Math.min(nanos, LONGEST_REST.toNanos()));
    }
}
