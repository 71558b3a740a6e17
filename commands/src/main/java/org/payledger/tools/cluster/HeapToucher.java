package org.payledger.tools.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.payledger.runtime.LowPriority;
import org.slf4j.LoggerFactory;

/**
 * Has Linux give a one-core node its heap's memory ahead of use. The collector's pauses there are several times longer
 * when they touch a page for the first time. The JVM's {@code AlwaysPreTouch} would do the same before the node starts,
 * which keeps its shards waiting for up to ten seconds. Even in the background a gigabyte costs a second or two, which a
 * restarted node cannot spare, so only what will soon be used is touched in a hurry.
 */
final class HeapToucher {
    private static final Path MAPPINGS = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS = Pattern.compile("(\\w+)-(\\w+) rw-p \\w+ 00:00 0\\b");
    private static final long LARGEST_HEAP_BYTES = 4L << 30;
    private static final long STEP_BYTES = 2 << 20;
    private static final long LEAD_BYTES = 48 << 20;
    private static final Duration REST = Duration.ofMillis(500);
    /** Faults pages in as a write would, and changes nothing in them. Linux has had it since 5.14. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** A range of addresses. */
    record Mapping(long start, long end) {}

    private HeapToucher() {}

    /** Returns at once. It does nothing if the node's options mention {@code AlwaysPreTouch}, either way. */
    static void start() throws IOException {
        Runtime runtime = Runtime.getRuntime();
        if (runtime.availableProcessors() > 1 || runtime.maxMemory() > LARGEST_HEAP_BYTES || !Files.exists(MAPPINGS)
                || ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("AlwaysPreTouch")
                        .getOrigin() != VMOption.Origin.DEFAULT) {
            return;
        }
        Mapping heap = heapAmong(Files.readAllLines(MAPPINGS, StandardCharsets.ISO_8859_1));
        LowPriority.threads("touch-heap-").newThread(() -> touch(heap)).start();
    }

    /** The heap is by far the largest writable mapping that belongs to no file. */
    static Mapping heapAmong(List<String> mappings) {
        return mappings.stream().map(ANONYMOUS::matcher).filter(Matcher::lookingAt)
                .map(found -> new Mapping(Long.parseUnsignedLong(found.group(1), 16),
                        Long.parseUnsignedLong(found.group(2), 16)))
                .max(Comparator.comparingLong(mapping -> mapping.end - mapping.start)).orElseThrow();
    }

    /** All of the young generation, and what has been promoted to the old, which is the only pool with a threshold. */
    private static long bytesInUse() {
        return ManagementFactory.getMemoryPoolMXBeans().stream().filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.isUsageThresholdSupported()
                        ? pool.getUsage().getUsed()
                        : pool.getUsage().getCommitted())
                .sum();
    }

    /** The heap fills from its low end, so this keeps ahead of it. */
    private static void touch(Mapping heap) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            for (long at = heap.start; at < heap.end; at += STEP_BYTES) {
                if (at - heap.start > bytesInUse() + LEAD_BYTES) Thread.sleep(REST);
                if ((int) madvise.invokeExact(at, Math.min(STEP_BYTES, heap.end - at), MADV_POPULATE_WRITE) != 0) {
                    LoggerFactory.getLogger(HeapToucher.class).warn("Linux would not fill in the heap, so pauses will "
                            + "be longer for a while. Adding -XX:+AlwaysPreTouch to jvm.options avoids that.");
                    return;
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
    }
}
