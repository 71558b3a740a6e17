package org.payledger.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.ThreadFactory;

/** Makes threads that get a core only when the loops leave it. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class LowPriority {
    /** Against a busy loop such a thread still gets a tenth of the core, so its work cannot stop altogether. */
    private static final int NICENESS = 10;
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    private LowPriority() {}

    /** Daemon threads, named by a prefix and a number. */
    public static ThreadFactory threads(String prefix) {
        ThreadFactory plain = Thread.ofPlatform().name(prefix, 0).daemon().factory();
        return work -> plain.newThread(() -> {
            lower();
            work.run();
        });
    }

    /** Elsewhere than on Linux the call would lower the whole process. */
    private static void lower() {
        if (!"Linux".equals(System.getProperty("os.name"))) return;
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, CALLER, NICENESS);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority", e);
        }
    }
}
