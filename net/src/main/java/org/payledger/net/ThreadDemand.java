package org.payledger.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** For how long a thread has wanted a core. On a full machine, much of that is spent waiting for one. */
public final class ThreadDemand {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** The nanoseconds that the opening thread has run, and that it has waited to. Only Linux tells the second. */
    private static final Path SCHEDULING = Path.of("/proc/thread-self/schedstat");
    private static final boolean HAS_WAITS = Files.isReadable(SCHEDULING);

    private final byte[] line = new byte[64];
    /** Opening it costs several times as much as a reading, so it stays open until this is collected. */
    private @Nullable RandomAccessFile scheduling;
    private long waitedNanos;

    /** The part of the last {@link #nanos} that was spent waiting. */
    long waitedNanos() {
        return waitedNanos;
    }

    /** Only one thread may call this. */
    public long nanos() {
        try {
            if (HAS_WAITS) waitedNanos = readWaitedNanos();
        } catch (IOException _) {
            // The process has no descriptor to spare. A later reading makes up for this one.
        }
        return THREADS.getCurrentThreadCpuTime() + waitedNanos;
    }

    private long readWaitedNanos() throws IOException {
        if (scheduling == null) scheduling = new RandomAccessFile(SCHEDULING.toFile(), "r");
        scheduling.seek(0);
        String figures = new String(line, 0, scheduling.read(line), US_ASCII);
        return Long.parseLong(figures, figures.indexOf(' ') + 1, figures.lastIndexOf(' '), 10);
    }
}
