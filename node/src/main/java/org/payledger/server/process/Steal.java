package org.payledger.server.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** How long a virtual machine's cores have waited for its host. Only Linux tells. For one thread. */
final class Steal {
    private static final int STEAL_COLUMN = 8;
    private static final List<Integer> WORK_COLUMNS = List.of(1, 2, 3, 6, 7);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
    /** The kernel takes a while to make the file, so between readings the last rate is taken to hold. */
    private static final long APART_NANOS = MILLISECONDS.toNanos(250);
    private static final double FADING_NANOS = (double) SECONDS.toNanos(15);
    /** An idle machine's few late wakes say little, so it is taken to work for this share of the time. */
    private static final double LEAST_WORK = 0.2;

    /** For each core, on average. */
    private record Reading(long stolenNanos, long workedNanos) {}

    private final Path stat;
    private final LongSupplier clock;
    private long readAtNanos;
    private Reading reading = new Reading(0, 0);
    private long summedNanos;
    private double lastRate;
    private double rate;
    private double usualRate;
    private double usualWork;

    Steal(Path stat, LongSupplier clock) {
        this.stat = stat;
        this.clock = clock;
        readAtNanos = clock.getAsLong();
        reading = read();
    }

    /** For each core, on average. */
    long nanos() {
        long elapsed = clock.getAsLong() - readAtNanos;
        long total = summedNanos + (long) (rate * elapsed);
        if (elapsed < APART_NANOS) return total;
        Reading before = reading;
        reading = read();
        double latest = (double) (reading.stolenNanos - before.stolenNanos) / elapsed;
        // One long pause is in a single reading.
        rate = Math.min(latest, lastRate);
        lastRate = latest;
        double weight = Math.min(1, elapsed / FADING_NANOS);
        usualRate += weight * (rate - usualRate);
        usualWork += weight * ((double) (reading.workedNanos - before.workedNanos) / elapsed - usualWork);
        readAtNanos += elapsed;
        summedNanos = total;
        return total;
    }

    /** How many times as long the machine's work has lately taken for those waits. It hardly depends on how much work that is. */
    double slowdown() {
        nanos();
        return 1 + usualRate / Math.max(LEAST_WORK, usualWork);
    }

    private Reading read() {
        try (Stream<String> lines = Files.lines(stat)) {
            List<String> cores = lines.takeWhile(line -> line.startsWith("cpu")).toList();
            String[] ticks = cores.getFirst().split(" +", -1);
            long worked = WORK_COLUMNS.stream().mapToLong(column -> Long.parseLong(ticks[column])).sum();
            int count = Math.max(1, cores.size() - 1);
            return new Reading(Long.parseLong(ticks[STEAL_COLUMN]) * TICK_NANOS / count, worked * TICK_NANOS / count);
        } catch (IOException | UncheckedIOException _) {
            return reading;
        }
    }
}
