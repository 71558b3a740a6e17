package org.payledger.storage;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How much of this machine's or container's memory a node's stores may take. All of it is outside the heap. */
public final class MemoryLimits {
    private MemoryLimits() {}

    /** Seven tenths of what the heap leaves. The rest is for the JVM, the sockets and the page cache. */
    public static long storeBytes() {
        long total = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(total / 8, (total - Runtime.getRuntime().maxMemory()) / 10 * 7);
    }

    /** The part of it for write buffers and caches. The heap tells how large a node is meant to be, if it shares the machine. */
    public static long defaultBufferBytes() {
        return Math.min(Runtime.getRuntime().maxMemory(), storeBytes() / 2);
    }
}
