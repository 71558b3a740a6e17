package org.payledger.consensus;

import java.nio.file.Path;
import java.time.Duration;

/**
 * Settings for all the replicas of one node.
 *
 * @param directory where logs and checkpoints live; on the same file system as the state machines' files
 * @param witnessDirectory a directory of this node alone, that a restore of its data directory does not touch, such as
 *        one under {@code /run}; losing it only slows the next start
 * @param electionTimeout how long a follower waits for a silent leader, at least
 * @param checkpointLogBytes how much a log grows between checkpoints, which bounds the replay after a restart
 * @param thrifty whether a leader sends at once only to a majority, which saves packets and hides a slow follower later
 */
public record ConsensusOptions(Path directory, Path witnessDirectory, Duration electionTimeout,
        long checkpointLogBytes, boolean thrifty) {}
