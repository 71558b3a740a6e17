package org.payledger.server.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.MemoryLimits;

/** Optional settings. Each method gives a setting or its default, which follows the JVM's cores and heap. */
// A file that 0.3.0 read may have these settings, which no longer mean anything.
@JsonIgnoreProperties({"http_threads", "peer_threads", "gather_micros"})
public record Tuning(@Nullable Integer storeMemoryMb, @Nullable Integer indexMemoryMb, @Nullable Integer loops,
        @Nullable Integer electionTimeoutMs, @Nullable Integer checkpointLogMb, @Nullable Integer rebuildAfterSeconds,
        @Nullable Integer stopDelaySeconds, @Nullable Integer packetMicros, @Nullable String witnessDirectory,
        @Nullable Integer warmUpSeconds) {
    public static final Tuning DEFAULT = new Tuning(null, null, null, null, null, null, null, null, null, null);
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int PACKET_MICROS = 500;
    private static final int MOST_LOOPS = 128;

    public Tuning {
        atLeast("store_memory_mb", storeMemoryMb, 16);
        atLeast("index_memory_mb", indexMemoryMb, 1);
        atLeast("loops", loops, 1);
        atLeast("election_timeout_ms", electionTimeoutMs, 50);
        atLeast("checkpoint_log_mb", checkpointLogMb, 1);
        atLeast("rebuild_after_seconds", rebuildAfterSeconds, 1);
        atLeast("stop_delay_seconds", stopDelaySeconds, 0);
        atLeast("packet_micros", packetMicros, 0);
        atLeast("warm_up_seconds", warmUpSeconds, 0);
    }

    public long storeMemoryBytes() {
        return storeMemoryMb == null ? MemoryLimits.defaultBufferBytes() : (long) storeMemoryMb << 20;
    }

    /** Without the setting, only the machine's memory limits it. */
    public long indexMemoryBytes() {
        return indexMemoryMb == null ? Long.MAX_VALUE : (long) indexMemoryMb << 20;
    }

    public int loopCount() {
        return Math.min(MOST_LOOPS, requireNonNullElse(loops, CORES));
    }

    /** The unit by which loops and links are paced. */
    public Duration perPacket() {
        return Duration.ofNanos(1000L * requireNonNullElse(packetMicros, PACKET_MICROS));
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

    /** How long after its start a node may go on rehearsing before it listens. */
    public Duration warmUp() {
        return Duration.ofSeconds(requireNonNullElse(warmUpSeconds, 10));
    }

    private static void atLeast(String name, @Nullable Integer value, int least) {
        if (value != null && value < least) throw new IllegalArgumentException(name + " must be at least " + least);
    }
}
