package org.payledger.consensus.core;

/**
 * How a voter counts. It moves one step at a time, and each step is committed before the next. So a quorum of the voters
 * that are left knows that it no longer counts, before one of them may be unsure in its place.
 */
public enum Standing {
    ACTIVE,
    /** It counts only in the quorum of all voters. It is still sent the log, votes and may stand. */
    DEACTIVATED,
    /** It is deactivated, and in its place one voter of a majority need not be sure. */
    AWAY
}
