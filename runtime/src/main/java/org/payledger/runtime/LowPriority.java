package org.payledger.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/** Makes threads that get a core only when the loops leave it. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class LowPriority {
    /** Against a busy loop such a thread still gets a tenth of the core, so its work cannot stop altogether. */
    private static final int NICENESS = 10;
    /** The compiler gets a quarter, since a loop that is short of time gains most from its work. */
    private static final int COMPILER_NICENESS = 5;
    /** Elsewhere a priority belongs to the whole process. */
    private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    private LowPriority() {}

    /** Daemon threads, named by a prefix and a number. */
    public static ThreadFactory threads(String prefix) {
        ThreadFactory plain = Thread.ofPlatform().name(prefix, 0).daemon().factory();
        return work -> plain.newThread(() -> {
            lower(CALLER, NICENESS);
            work.run();
        });
    }

    /**
     * Lowers the threads of the JVM's optimizing compiler, and so those that they start later. The JVM's own option
     * for this makes it print a warning unless it runs as root.
     */
    public static void lowerOptimizingCompiler() throws IOException {
        if (!LINUX) return;
        try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).startsWith("C2 Compiler")) {
                    lower(Integer.parseInt(thread.getFileName().toString()), COMPILER_NICENESS);
                }
            }
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            // The thread has ended.
            return "";
        }
    }

    private static void lower(int thread, int niceness) {
        if (!LINUX) return;
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, thread, niceness);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority", e);
        }
    }
}
