package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.engine.Engine;
import org.payledger.consensus.log.Log;

/** Keeps a run's files bounded. It may wait for the disk, so it runs on a worker and not on the supervisor. */
final class Upkeep {
    private static final long CHECKPOINT_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);
    /** Bounds the replay after a restart where entries are slow to apply, as on a small machine. */
    private static final long REPLAY_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long SAVE_SIGHTINGS_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** While a peer copies a checkpoint, the log after it is kept, up to this many times its usual length. */
    private static final int GROWTH_DURING_A_COPY = 32;

    private final Holdings holdings;
    private final Engine engine;
    private final Applier<?> applier;
    private final long usualBytes;
    private CompletableFuture<?> checkpoint = CompletableFuture.completedFuture(null);
    private double share = nextShare();
    private long applyingNanosThen;
    private long checkpointedAtNanos = System.nanoTime();
    private long savedAtNanos = System.nanoTime();
    private long lastSerial;
    private long firstIndexNeeded;

    Upkeep(Holdings holdings, Engine engine, Applier<?> applier, long checkpointLogBytes) {
        this.holdings = holdings;
        this.engine = engine;
        this.applier = applier;
        usualBytes = checkpointLogBytes;
    }

    void run() throws IOException {
        Log log = holdings.log();
        Checkpoints checkpoints = holdings.checkpoints();
        long now = System.nanoTime();
        long saved = checkpoints.latest().index();
        long applied = engine.appliedIndex();
        long grown = log.bytesAfter(saved) - log.bytesAfter(applied);
        boolean due = checkpoints.isBeingCopied()
                ? grown > GROWTH_DURING_A_COPY * usualBytes
                : grown > share * usualBytes || applier.applyingNanos() - applyingNanosThen > share * REPLAY_NANOS
                        || now - checkpointedAtNanos > CHECKPOINT_AGE_NANOS;
        if (due && applied > saved && checkpoint.isDone()) {
            checkpoint = engine.checkpoint();
            checkpointedAtNanos = now;
            applyingNanosThen = applier.applyingNanos();
            share = nextShare();
        }
        checkpoints.sweep();
        // The index is one turn old, so that a read that began before it rose has ended.
        log.dropBefore(firstIndexNeeded);
        firstIndexNeeded = engine.firstIndexNeeded();
        log.prepare();
        if (log.serial() == lastSerial) log.seal();
        lastSerial = log.serial();
        if (now - savedAtNanos > SAVE_SIGHTINGS_NANOS) {
            holdings.sightings().save();
            savedAtNanos = now;
        }
    }

    /** Varies, so that the replicas of a group do not all flush at once. */
    private static double nextShare() {
        return ThreadLocalRandom.current().nextDouble(0.75, 1.25);
    }
}
