package org.payledger.server.config;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Optional settings. Each method gives a setting or its default, which follows the JVM's cores and heap. */
public record Tuning(@Nullable Integer storeMemoryMb, @Nullable Integer httpThreads, @Nullable Integer peerThreads,
        @Nullable Integer electionTimeoutMs, @Nullable Integer checkpointLogMb, @Nullable Integer rebuildAfterSeconds,
        @Nullable Integer stopDelaySeconds, @Nullable Integer gatherMicros, @Nullable String witnessDirectory) {
    public static final Tuning DEFAULT = new Tuning(null, null, null, null, null, null, null, null, null);
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int GATHER_MICROS = 3000;

    public Tuning {
        atLeast("store_memory_mb", storeMemoryMb, 16);
        atLeast("http_threads", httpThreads, 1);
        atLeast("peer_threads", peerThreads, 1);
        atLeast("election_timeout_ms", electionTimeoutMs, 50);
        atLeast("checkpoint_log_mb", checkpointLogMb, 1);
        atLeast("rebuild_after_seconds", rebuildAfterSeconds, 1);
        atLeast("stop_delay_seconds", stopDelaySeconds, 0);
        atLeast("gather_micros", gatherMicros, 0);
    }

    public long storeMemoryBytes() {
        return storeMemoryMb == null ? Runtime.getRuntime().maxMemory() / 3 : (long) storeMemoryMb << 20;
    }

    /** Fewer loops make larger batches, and the shards need cores too. */
    public int httpLoops() {
        return requireNonNullElse(httpThreads, Math.ceilDiv(CORES, 2));
    }

    public int peerLoops() {
        return requireNonNullElse(peerThreads, Math.clamp(CORES / 8, 1, 4));
    }

    /** The least time for which a busy node lets work gather into batches. A small machine gains more than it loses. */
    public Duration shortestGather() {
        return Duration.ofNanos(1000L * requireNonNullElse(gatherMicros, Math.max(1000, GATHER_MICROS / CORES)));
    }

    public Duration longestGather() {
        return Duration.ofNanos(1000L * requireNonNullElse(gatherMicros, GATHER_MICROS));
    }

    /** With few cores, a packet to a follower costs a leader more than a second chance at a quick answer gains. */
    public boolean thrifty() {
        return CORES <= 2;
    }

    public Duration electionTimeout() {
        return Duration.ofMillis(requireNonNullElse(electionTimeoutMs, 200));
    }

    public long checkpointLogBytes() {
        return (long) requireNonNullElse(checkpointLogMb, 128) << 20;
    }

    /** Long enough for a reboot, so that one does not start a copy of the node's data. */
    public Duration rebuildAfter() {
        return Duration.ofSeconds(requireNonNullElse(rebuildAfterSeconds, 600));
    }

    /** Null if a stopping node is to judge by the health checks that it gets. */
    public @Nullable Duration stopDelay() {
        return stopDelaySeconds == null ? null : Duration.ofSeconds(stopDelaySeconds);
    }

    private static void atLeast(String name, @Nullable Integer value, int least) {
        if (value != null && value < least) throw new IllegalArgumentException(name + " must be at least " + least);
    }
}
