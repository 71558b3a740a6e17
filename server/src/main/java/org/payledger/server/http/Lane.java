package org.payledger.server.http;

import java.util.concurrent.TimeUnit;

/** A kind of request. Each has its own room and its own share of a loop's turn, so that none can crowd out another. */
public enum Lane {
    /** Payments, and whatever else needs a read-write key. */
    WRITES(1000, true),
    /** What processors send. They have no API key, and their handlers may wait for the processor. */
    NOTIFICATIONS(500, true),
    /** Reads of one thing. */
    READS(500, false),
    /** Reads of many rows, which cost their shards as much as hundreds of payments. */
    LISTS(125, false),
    /** Pages of all accounts, which cost the most and are the least urgent. They are paced while payments are served. */
    SCANS(125, false),
    /** What an operator needs, most of all from a node that is in trouble. */
    OPERATIONS(125, false),
    /** Health checks, metrics and static files. */
    PUBLIC(125, false);

    /** How long the lane may spend starting requests in one turn. */
    final long sliceNanos;
    /** Whether its room grows with what it finishes. Reads share the shards with payments, so theirs does not. */
    final boolean grows;

    Lane(int sliceMicros, boolean grows) {
        this.sliceNanos = TimeUnit.MICROSECONDS.toNanos(sliceMicros);
        this.grows = grows;
    }

    /** Whether it waits while a lane before it is short of time. */
    boolean yields() {
        return this == READS || hasPages();
    }

    boolean hasPages() {
        return this == LISTS || this == SCANS;
    }
}
