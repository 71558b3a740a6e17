package org.payledger.server.host.time;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.shard.state.Stopwatch;

/**
 * The last log entry that one replica knows of, and how much time it knows to have passed since that was written.
 *
 * @param dateMicros the leader's date in the entry
 * @param outOfMemory whether the replica's node has no memory for more keys, so that its leader should take none. Only release 0.5.0 says so
 * @param role null from release 0.5.0
 */
public record Sighting(int shard, Stopwatch reading, long dateMicros, long ageMicros, boolean outOfMemory,
        @Since(value = 6, ignorable = true) @Nullable Role role) {
    /** Whether the replica wrote that entry itself. */
    public enum Role {
        WRITER, FOLLOWER
    }

    boolean isSecondHand() {
        return role == Role.FOLLOWER;
    }
}
