package org.payledger.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * How many times dearer than usual a packet is taken to be. Small virtual machines differ twofold in speed, and stall once they
 * are over three fifths busy, so the slowest would set the whole cluster's tail. This rises until such a machine has that much to do.
 * Most of a packet's cost is outside this process, so it goes by the whole machine. Only its loop may use it.
 */
final class Strain {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);
    private static final double WANTED_BUSY = 0.6;
    private static final double GAIN = 2;
    /** Beyond this, little of what is left to do is packets. */
    private static final double MOST = 2.5;
    private static final Path CPU_TIMES = Path.of("/proc/stat");

    /** The time of all cores so far. What the host took from the machine is not idle. */
    record Ticks(long idle, long all) {
        static final Ticks UNKNOWN = new Ticks(0, 0);
    }

    private final Supplier<Ticks> meter;
    private Ticks last = Ticks.UNKNOWN;
    private long sampledNanos;
    private double factor = 1;

    Strain(Supplier<Ticks> meter, long nowNanos) {
        this.meter = meter;
        sampledNanos = nowNanos;
    }

    /** Only Linux tells this. */
    static Ticks ofThisMachine() {
        try (var lines = Files.newBufferedReader(CPU_TIMES, US_ASCII)) {
            // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts and stolen.
            long[] ticks = Arrays.stream(lines.readLine().split(" +")).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
            return new Ticks(ticks[3] + ticks[4], Arrays.stream(ticks).sum());
        } catch (IOException _) {
            return Ticks.UNKNOWN;
        }
    }

    double factor(long nowNanos) {
        if (nowNanos - sampledNanos < SAMPLE_NANOS) return factor;
        sampledNanos = nowNanos;
        Ticks now = meter.get();
        if (last.all > 0 && now.all > last.all) {
            double busy = 1 - (double) (now.idle - last.idle) / (now.all - last.all);
            factor = Math.clamp(factor + GAIN * (busy - WANTED_BUSY), 1, MOST);
        }
        last = now;
        return factor;
    }
}
