package org.payledger.server.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** How long each of a virtual machine's cores has waited for its host, on average. Only Linux tells. For one thread. */
final class Steal {
    private static final int COLUMN = 8;
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    /** The kernel takes a while to make the file, so between readings the last rate is taken to hold. */
    private static final long APART_NANOS = MILLISECONDS.toNanos(250);

    private final Path stat;
    private final LongSupplier clock;
    private long readAtNanos;
    private long readNanos;
    private long summedNanos;
    private double lastRate;
    private double rate;

    Steal(Path stat, LongSupplier clock) {
        this.stat = stat;
        this.clock = clock;
        readAtNanos = clock.getAsLong();
        readNanos = read();
    }

    long nanos() {
        long elapsed = clock.getAsLong() - readAtNanos;
        long total = summedNanos + (long) (rate * elapsed);
        if (elapsed < APART_NANOS) return total;
        long before = readNanos;
        readNanos = read();
        double latest = (double) (readNanos - before) / elapsed;
        // One long pause is in a single reading.
        rate = Math.min(latest, lastRate);
        lastRate = latest;
        readAtNanos += elapsed;
        summedNanos = total;
        return total;
    }

    private long read() {
        try (Stream<String> lines = Files.lines(stat)) {
            List<String> cores = lines.takeWhile(line -> line.startsWith("cpu")).toList();
            return Long.parseLong(cores.getFirst().split(" +", -1)[COLUMN]) * TICK_NANOS
                    / Math.max(1, cores.size() - 1);
        } catch (IOException | UncheckedIOException _) {
            return readNanos;
        }
    }
}
