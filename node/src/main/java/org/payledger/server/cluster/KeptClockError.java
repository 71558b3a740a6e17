package org.payledger.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.payledger.runtime.Loop;
import org.payledger.storage.files.Disk;

/** How far this node's clock was ahead of the agreed time when it last knew that, which outlives a restart. It belongs to one loop. */
public final class KeptClockError {
    /** The file is written again once the error has changed by this much. */
    private static final long DRIFT_MICROS = TieBreak.AGREEMENT_MICROS / 4;
    /** An error that is being slewed would explain nothing after a restart, so it must first have held for so long. */
    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Path file;
    private final Loop loop;
    private long micros;
    private long latestMicros;
    private long steadySinceNanos;

    /** Reads the file, so call it on no loop. One that is missing or damaged tells of no error. */
    public KeptClockError(Path file, Loop loop) {
        this.file = file;
        this.loop = loop;
        micros = read(file);
        latestMicros = micros;
    }

    /** Whether this node's clock, less its error, agrees with another's. It does not if either has been set since. */
    boolean explains(long aheadMicros) {
        return Math.abs(aheadMicros - micros) <= TieBreak.AGREEMENT_MICROS / 2;
    }

    /** A clock that agrees has no error, and so writes nothing. A write that fails is tried again later. */
    void keep(long aheadMicros, long nowNanos) {
        long error = Math.abs(aheadMicros) > TieBreak.AGREEMENT_MICROS ? aheadMicros : 0;
        if (Math.abs(error - latestMicros) >= DRIFT_MICROS) {
            latestMicros = error;
            steadySinceNanos = nowNanos;
        }
        if (latestMicros == micros || nowNanos - steadySinceNanos < STEADY_NANOS) return;
        steadySinceNanos = nowNanos;
        long steady = latestMicros;
        loop.offload(Loop.Workers.BACKGROUND, () -> {
            Disk.replace(file, Long.toString(steady).getBytes(UTF_8));
            return file;
        }).thenRun(() -> micros = steady);
    }

    private static long read(Path file) {
        try {
            return Files.exists(file) ? Long.parseLong(Disk.readText(file)) : 0;
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
    }
}
