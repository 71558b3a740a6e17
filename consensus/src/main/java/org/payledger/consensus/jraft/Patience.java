package org.payledger.consensus.jraft;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** How long one replica waits for each thing, all derived from the election timeout. */
final class Patience {
    static final int HEARTBEATS_PER_TIMEOUT = 5;
    private static final long SLOW_VOTE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

    final LeaderWatch watch;
    private final int baseMillis;
    private volatile int voteMillis;
    private volatile long votedAtNanos;

    Patience(Duration electionTimeout, IntFunction<CompletableFuture<Boolean>> isGone) {
        baseMillis = Math.toIntExact(electionTimeout.toMillis());
        watch = new LeaderWatch(baseMillis, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), isGone);
    }

    /** Notes how long a vote took to reach the disk. An election takes three such writes, one after another. */
    void votingTook(long nanos) {
        voteMillis = (int) TimeUnit.NANOSECONDS.toMillis(nanos);
        votedAtNanos = System.nanoTime();
        watch.forgetLeader();
    }

    int baseMillis() {
        return baseMillis;
    }

    long heartbeatNanos() {
        return TimeUnit.MILLISECONDS.toNanos(baseMillis) / HEARTBEATS_PER_TIMEOUT;
    }

    /** How long a leader may be silent. */
    int silenceMillis() {
        return watch.silenceMillis() + slowDiskMillis();
    }

    /** When to look again at how long the leader has been silent. */
    long nextLookMillis() {
        return ThreadLocalRandom.current().nextLong(baseMillis / 10 + 1, baseMillis / 5 + 2);
    }

    /** How long a candidate waits for votes. */
    long ballotMillis() {
        return ThreadLocalRandom.current().nextLong(baseMillis / 2, baseMillis + 1) + slowDiskMillis();
    }

    /**
     * How long a leader goes on without hearing from a majority. Nothing that it does alone is acknowledged and reads
     * use no lease, so this can be long enough that a pause of its own does not depose it.
     */
    int solitudeMillis() {
        return 5 * baseMillis + slowDiskMillis();
    }

    private int slowDiskMillis() {
        return System.nanoTime() - votedAtNanos < SLOW_VOTE_MEMORY_NANOS ? 4 * voteMillis : 0;
    }
}
