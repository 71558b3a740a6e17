package org.payledger.consensus.core;

/**
 * Numbers a leader's messages, so that a read can wait for a quorum to answer one that was sent after it arrived. There
 * are no leases. The reads of one turn share a round, and any append can carry it.
 */
final class ReadRounds {
    private long sent;
    private long wanted;
    /** The first round that was sent for the reads that have waited longest. */
    private long begun;
    private long confirmed;

    /** The number of the round that has not been sent yet. */
    long next() {
        return sent + 1;
    }

    long request() {
        wanted = next();
        return wanted;
    }

    long confirmed() {
        return confirmed;
    }

    void confirm(long round) {
        confirmed = Math.max(confirmed, round);
    }

    boolean isAwaited() {
        return wanted > confirmed;
    }

    boolean isUnsent() {
        return wanted > sent;
    }

    boolean isInFlight() {
        return begun > confirmed;
    }

    /** Whether a follower has yet to be sent a round that would serve every waiting read. */
    boolean isOwedTo(Progress follower) {
        return isAwaited() && follower.sentRound < wanted;
    }

    void markSent() {
        sent++;
        if (isAwaited() && !isInFlight()) begun = sent;
    }
}
