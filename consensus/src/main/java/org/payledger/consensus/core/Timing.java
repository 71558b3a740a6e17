package org.payledger.consensus.core;

import java.util.function.IntUnaryOperator;

/**
 * How long a replica waits for each thing, in nanoseconds.
 *
 * @param timeout how long a follower bears its leader's silence
 * @param absence how long a leader bears a voter's silence before it deactivates that voter
 * @param betterHeirs given a leader, how many voters should succeed it rather than this one
 */
public record Timing(long timeout, long absence, IntUnaryOperator betterHeirs) {
    /** For a voter that is as good an heir as any. */
    public Timing(long timeout, long absence) {
        this(timeout, absence, _ -> 0);
    }

    public Timing {
        // An idle follower answers only every other heartbeat, so a shorter silence says nothing.
        absence = Math.max(absence, timeout);
    }

    /** The time between ticks. */
    public long heartbeat() {
        return timeout / 4;
    }

    /**
     * How much longer a follower bears a leader's silence, so that a better heir wins. That one's two requests for a vote arrive a
     * round trip apart, and a timeout that suits the distance is well over that.
     */
    long deference(int leader) {
        return leader == Raft.NOBODY ? 0 : betterHeirs.applyAsInt(leader) * (timeout - heartbeat());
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
