package org.payledger.net;

/** Each lane to a peer is its own connection, so that one kind of traffic never queues behind another. */
public enum Lane {
    /** Small messages whose delay would be taken for a failure: heartbeats, votes and quorum rounds. */
    CONTROL,
    /** Log entries. */
    DATA,
    /** File transfers. */
    BULK,
    /** Calls to shards, which go from every node to every other. They never delay a log entry. */
    FRAMES,
    /** The same, where calls are spread over so many links that they wait a little to share packets. */
    PACED_FRAMES
}
