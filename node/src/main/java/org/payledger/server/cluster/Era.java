package org.payledger.server.cluster;

import java.util.concurrent.TimeUnit;

/**
 * An <b>era</b> is a million versions of the cluster map. Each forced quorum of shard 0 begins one, since the lost nodes may return
 * with maps that must pass for no later one. It is numbered by the second of the force request, so it also outranks the era of an earlier
 * survivor that nobody has heard from, however often that one was forced.
 */
public final class Era {
    /** That of a shard 0 which was never forced. */
    public static final long FIRST = 0;

    private static final long VERSIONS = 1_000_000;
    /** Releases before 0.6.0 went by the count alone. */
    private static final long PER_FORCED_QUORUM = 1_000;

    private Era() {}

    public static long ofForceRequest(int forcedQuorums, long dateMicros) {
        return Math.max(forcedQuorums * PER_FORCED_QUORUM, TimeUnit.MICROSECONDS.toSeconds(dateMicros));
    }

    static long of(long version) {
        return version / VERSIONS;
    }

    static long firstVersion(long era) {
        return era * VERSIONS;
    }

    static boolean followsAForcedQuorum(long version) {
        return of(version) >= PER_FORCED_QUORUM;
    }
}
