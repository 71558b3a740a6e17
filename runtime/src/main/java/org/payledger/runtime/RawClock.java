package org.payledger.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Linux's monotonic clock that no time daemon can speed up or slow down. */
public final class RawClock {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    /** Two readings that are further apart were interrupted. */
    private static final long PROMPT_NANOS = 20_000;
    private static final int TRIES = 5;
    private static final @Nullable MethodHandle GET_TIME = "Linux".equals(System.getProperty("os.name"))
            ? link()
            : null;

    private RawClock() {}

    /** See {@link Loop#slewNanos}. It is always 0 on other systems. */
    public static long slewNanos() {
        if (GET_TIME == null) return 0;
        long[] time = new long[2];
        for (int tries = 1;; tries++) {
            long before = System.nanoTime();
            try {
                if ((int) GET_TIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(time)) != 0) return 0;
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call clock_gettime", e);
            }
            if (System.nanoTime() - before <= PROMPT_NANOS || tries == TRIES)
                return before - (time[0] * 1_000_000_000 + time[1]);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));
    }
}
