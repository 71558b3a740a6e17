package org.payledger.consensus.core;

/**
 * How long a replica waits for each thing, in nanoseconds.
 *
 * @param timeout how long a follower bears its leader's silence
 * @param absence how long a leader bears a voter's silence before it benches that voter
 */
public record Timing(long timeout, long absence) {
    public Timing {
        // An idle follower answers only every other heartbeat, so a shorter silence says nothing.
        absence = Math.max(absence, timeout);
    }

    /** The time between ticks. */
    public long heartbeat() {
        return timeout / 4;
    }

    /** A heartbeat that is this late is missing. */
    long overdue() {
        return heartbeat() + heartbeat() / 4;
    }

    /**
     * How long a leader goes on without a quorum. Alone it acknowledges and answers nothing, so this can be long enough
     * that a short stall of its followers does not depose it.
     */
    public long solitude() {
        return 5 * timeout;
    }
}
