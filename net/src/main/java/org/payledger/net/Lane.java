package org.payledger.net;

/** Each lane to a peer is its own connection, so that one kind of traffic never queues behind another. */
public enum Lane {
    /** Small messages whose delay would be taken for a failure: heartbeats, votes and quorum rounds. */
    CONTROL,
    /** Log entries and frames for shards. */
    DATA,
    /** File transfers. */
    BULK
}
