package org.payledger.consensus;

/**
 * What a replica's meters show, as of its last tick. The totals count from the start of the process.
 *
 * @param sure whether its disk is known to have kept every promise
 * @param lastIndex the last entry in its log
 * @param commitIndex the last that it knows to be committed
 * @param writes how often its log has been written and synced
 * @param writeNanos how long those writes took in all, with their waits for a thread
 * @param writtenBytes the size of their entries
 */
public record ReplicaFigures(long term, boolean sure, long lastIndex, long commitIndex, long writes, long writeNanos,
        long writtenBytes) {
    public static final ReplicaFigures NONE = new ReplicaFigures(0, false, 0, 0, 0, 0, 0);
}
