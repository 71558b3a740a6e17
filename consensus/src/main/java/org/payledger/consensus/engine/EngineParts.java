package org.payledger.consensus.engine;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Position;
import org.payledger.net.Network;

/**
 * All that an engine is given.
 *
 * @param floor the replica may have forgotten entries up to here, so it helps elect no one whose log ends before it,
 *        itself included
 * @param thrifty whether a leader sends at once only to a majority
 * @param workers threads that may block
 */
public record EngineParts(int group, Log log, Checkpoints checkpoints, Download download, Sources sources,
        Position floor, Duration electionTimeout, boolean thrifty, Network network, Executor workers, EngineHost host) {
    /** Reaches the checkpoints of peers. */
    @FunctionalInterface
    public interface Sources {
        Download.Source at(int node, long index);
    }

    /** Where the replica's log ends on disk. */
    public Position last() {
        return checkpoints.lastWith(log);
    }

    public boolean isBelowFloor() {
        return last().isBehind(floor);
    }
}
