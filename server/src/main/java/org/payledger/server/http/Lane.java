package org.payledger.server.http;

import java.util.concurrent.TimeUnit;

/** A kind of request. Each has its own room and its own share of a loop's turn, so that none can crowd out another. */
public enum Lane {
    /** Payments, and whatever else needs a read-write key. */
    WRITES(1000, true, 0),
    /** What processors send. They have no API key, and their handlers may wait for the processor. */
    NOTIFICATIONS(500, true, 0),
    /** Reads of one thing. */
    READS(500, false, 0),
    /** Reads of many rows, which cost their shards as much as hundreds of payments. */
    LISTS(125, false, 12_000_000),
    /** Pages of all accounts, which cost the most for their size. */
    SCANS(125, false, 5_000_000),
    /** The parts of a backup's files. */
    BACKUPS(125, false, 16_000_000),
    /** What an operator needs, most of all from a node that is in trouble. */
    OPERATIONS(125, false, 0),
    /** Health checks, metrics and static files. */
    PUBLIC(125, false, 0);

    /** How long the lane may spend starting requests in one turn. */
    final long sliceNanos;
    /** Whether its room grows with what it finishes. Reads share the shards with payments, so theirs does not. */
    final boolean grows;
    private final int pacedBytesPerSecond;

    /** @param pacedBytesPerSecond how much a lane of pages may answer on a loop that also serves writes */
    Lane(int sliceMicros, boolean grows, int pacedBytesPerSecond) {
        this.pacedBytesPerSecond = pacedBytesPerSecond;
        this.sliceNanos = TimeUnit.MICROSECONDS.toNanos(sliceMicros);
        this.grows = grows;
    }

    /** Whether it waits while a lane before it is short of time. */
    boolean yields() {
        return this == READS || hasPages();
    }

    boolean hasPages() {
        return pacedBytesPerSecond > 0;
    }

    /** How much it may answer beside writes of some cost a second. The feed is a list, and must keep up with them. */
    long pace(long writesRate) {
        return pacedBytesPerSecond + (this == LISTS ? writesRate : 0);
    }
}
