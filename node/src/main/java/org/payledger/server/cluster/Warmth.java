package org.payledger.server.cluster;

import java.util.function.LongSupplier;

/**
 * Whether this process has compiled the code that its load runs. Until then it is several times slower, and a shard
 * that it led would fall behind. One thread calls {@link #look}, and any may ask.
 */
final class Warmth {
    private static final long WINDOW_MILLIS = 1_000;
    /** A window in which the compilers worked for less than this is calm. */
    private static final long CALM_MILLIS = 250;
    private static final long SEASONED_MILLIS = 30_000;

    private final LongSupplier millis;
    private final LongSupplier compilingMillis;
    private volatile long startMillis;
    private boolean worked;
    private long windowMillis;
    private long compiledMillis;
    private volatile boolean warm;

    Warmth(LongSupplier millis, LongSupplier compilingMillis) {
        this.millis = millis;
        this.compilingMillis = compilingMillis;
        startMillis = millis.getAsLong();
        windowMillis = startMillis;
        compiledMillis = compilingMillis.getAsLong();
    }

    /**
     * Call it several times a second.
     *
     * @param working whether it has a replica that is caught up; a node that has never had one has run nothing yet
     */
    void look(boolean working) {
        long now = millis.getAsLong();
        worked |= working;
        if (!worked) startMillis = now;
        if (now - windowMillis < WINDOW_MILLIS) return;
        long compiled = compilingMillis.getAsLong();
        warm = now - startMillis >= WINDOW_MILLIS && compiled - compiledMillis < CALM_MILLIS;
        windowMillis = now;
        compiledMillis = compiled;
    }

    /** True after a calm window, and in any case once the process has worked for long. */
    boolean isWarm() {
        return warm || isSeasoned();
    }

    boolean isSeasoned() {
        return millis.getAsLong() - startMillis >= SEASONED_MILLIS;
    }
}
