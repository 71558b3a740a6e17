package org.payledger.server.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.net.ThreadDemand;
import org.payledger.server.cluster.HindranceMeter;

/** What replicas need to know of the real machine, to tell a restart of the process from anything worse. */
final class ThisMachine {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path STAT = Path.of("/proc/stat");

    private final Steal steal = new Steal(STAT, System::nanoTime);

    /** Where the kernel does not name its boot, the start of the first process does. */
    static String bootId() throws IOException {
        return Files.isReadable(BOOT_ID)
                ? Files.readString(BOOT_ID)
                : ProcessHandle.of(1).flatMap(first -> first.info().startInstant()).toString();
    }

    /** How long the JVM's compilers have worked so far. */
    static LongSupplier compilingMillis() {
        var compiler = ManagementFactory.getCompilationMXBean();
        return compiler == null ? () -> 0 : compiler::getTotalCompilationTime;
    }

    /** Only one thread may use this and {@link #probeNanos}. */
    HindranceMeter.Core core() {
        var demand = new ThreadDemand();
        return new HindranceMeter.Core(ownCpuNanos(), () -> demand.nanos() + steal.nanos());
    }

    /** Times a fixed piece of work. That is too short to be interrupted often, so the host's usual share is added. */
    LongSupplier probeNanos() {
        var probe = new SpeedProbe();
        return () -> (long) (probe.getAsLong() * steal.slowdown());
    }

    /** The CPU time of the thread that asks, and one core's share of that of the process's other threads. */
    private static LongSupplier ownCpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        int cores = Runtime.getRuntime().availableProcessors();
        return () -> {
            long own = threads.getCurrentThreadCpuTime();
            return own + (system.getProcessCpuTime() - own) / cores;
        };
    }

    /** When this process started, by {@link System#nanoTime}. */
    static long startedAtNanos() {
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getRuntimeMXBean().getUptime());
    }
}
