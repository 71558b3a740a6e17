package org.payledger.server.host.time;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.shard.state.Stopwatch;

/**
 * The last log entry that one replica knows of, and how much time it knows to have passed since that was written.
 *
 * @param dateMicros the leader's date in the entry
 * @param outOfMemory only holds its place in the format
 * @param lapse present if the replica is out of step, and its own machine's monotonic clock has measured the age
 */
public record Sighting(int shard, Stopwatch reading, long dateMicros, long ageMicros, boolean outOfMemory,
        @Since(value = 6, ignorable = true) @Nullable Role role,
        @Since(value = 7, ignorable = true) @Nullable Lapse lapse) {
    public Sighting(int shard, Stopwatch reading, long dateMicros, long ageMicros, boolean outOfMemory,
            @Nullable Role role) {
        this(shard, reading, dateMicros, ageMicros, outOfMemory, role, null);
    }

    /** Whether the replica wrote that entry itself. */
    public enum Role {
        WRITER, FOLLOWER
    }

    /** Whether the replica's process has run all that time. */
    public enum Lapse {
        LIVED, RECALLED
    }

    /** The same some time later, from a process that has ended since. */
    Sighting recalledAfter(long micros) {
        return new Sighting(shard, reading, dateMicros, ageMicros + micros, false, Role.FOLLOWER, Lapse.RECALLED);
    }

    boolean isSecondHand() {
        return role == Role.FOLLOWER;
    }
}
