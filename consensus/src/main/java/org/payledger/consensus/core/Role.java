package org.payledger.consensus.core;

/** What a replica does in one part of one term. */
sealed interface Role permits Follower, Candidate, Leader {
    /** Called once in each heartbeat's time. */
    void tick();

    /** When {@link #expire} is due. */
    long deadline();

    void expire();

    /** Called when more of the log may be synced. */
    default void written() {}

    /** See {@link Raft#hasNews}. */
    default boolean hasNews() {
        return false;
    }

    /** Makes the messages that the turn has made due. */
    void flush();
}
