package org.payledger.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * What a daemon such as chrony has told the kernel about this machine's clock. Its time comes from outside the cluster, so it
 * can tell a stop from clocks that are all wrong.
 */
public final class TimeDaemon {
    private static final boolean LINUX = "Linux".equals(System.getProperty("os.name"));
    // The layout of Linux's struct timex on 64-bit machines.
    private static final int TIMEX_BYTES = 208;
    private static final int MAX_ERROR_AT = 24;
    private static final int ESTIMATE_AT = 32;
    private static final int STATUS_AT = 40;
    private static final int SECONDS_AT = 72;
    private static final int FRACTION_AT = 80;
    private static final int STA_UNSYNC = 0x40;
    private static final int STA_NANO = 0x2000;
    /** Until it has reached a server, ntpd gives its 16 seconds where the kernel expects microseconds. */
    private static final long FIRST_ESTIMATE_OF_NTPD = 16;
    /** The kernel's bound from a boot, or a setting of the clock, until a daemon gives a better one. */
    private static final long UNSYNCHRONISED_MICROS = 16_000_000;

    /** The true time is within {@code errorMicros} of {@code micros}. */
    public record Reading(long micros, long errorMicros) {}

    private TimeDaemon() {}

    /** Empty unless a daemon has synchronised the clock. It changes nothing, and needs no privilege. */
    @SuppressWarnings("restricted")
    public static Optional<Reading> read() {
        if (!LINUX) return Optional.empty();
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment timex = arena.allocate(TIMEX_BYTES, Long.BYTES);
            int state = (int) linker.downcallHandle(linker.defaultLookup().findOrThrow("adjtimex"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS)).invokeExact(timex);
            return state < 0 ? Optional.empty() : parse(timex);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call adjtimex", e);
        }
    }

    static Optional<Reading> parse(MemorySegment timex) {
        long error = timex.get(JAVA_LONG, MAX_ERROR_AT);
        int status = timex.get(JAVA_INT, STATUS_AT);
        if ((status & STA_UNSYNC) != 0 || error >= UNSYNCHRONISED_MICROS
                || timex.get(JAVA_LONG, ESTIMATE_AT) == FIRST_ESTIMATE_OF_NTPD) {
            return Optional.empty();
        }
        long fraction = timex.get(JAVA_LONG, FRACTION_AT);
        boolean inNanos = (status & STA_NANO) != 0;
        return Optional.of(new Reading(
                timex.get(JAVA_LONG, SECONDS_AT) * 1_000_000 + (inNanos ? fraction / 1000 : fraction), error));
    }
}
