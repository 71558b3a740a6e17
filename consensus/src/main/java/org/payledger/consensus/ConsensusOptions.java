package org.payledger.consensus;

import java.nio.file.Path;
import java.time.Duration;

/**
 * Settings for all the replicas of one node.
 *
 * @param directory where logs and checkpoints live; on the same file system as the state machines' files
 * @param witnessDirectory a directory of this node alone, that a restore of its data directory does not touch, such as
 *        one under {@code /run}; losing it is like a reboot
 * @param electionTimeout how long a follower waits for a silent leader
 * @param deactivateAfter how long a voter is silent before its group goes on without it
 * @param checkpointLogBytes how much a log grows between checkpoints, which bounds the replay after a restart
 * @param thrifty whether a leader sends at once only to a majority, as every real node does. It saves packets, and hides a slow follower later
 * @param bootId differs each time the machine boots
 * @param startedAtNanos when this process started, by the loops' monotonic clock
 */
public record ConsensusOptions(Path directory, Path witnessDirectory, Duration electionTimeout,
        Duration deactivateAfter,
        long checkpointLogBytes, LogRoom logRoom, boolean thrifty, String bootId, long startedAtNanos) {
    /** It is well past the time in which a process that restarts comes back sure. */
    public static final Duration DEACTIVATE_AFTER = Duration.ofSeconds(10);
}
