package org.payledger.storage.lsm.summary;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import org.payledger.storage.lsm.bytes.Linux;

/**
 * Has Linux begin to read some pages into its cache, all at once, so that reading them in turn waits for the disk only once. It
 * is only a hint, so its failures are left for those reads to meet.
 */
final class ReadHints {
    private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
    private static final int POSIX_FADV_WILLNEED = 3;

    /** Linked on first use, and so only where they exist. */
    private static final class Calls {
        static final MethodHandle OPEN = Linux.link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle ADVISE = Linux.link("posix_fadvise",
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = Linux.link("close", FunctionDescriptor.ofVoid(JAVA_INT));

        private Calls() {}
    }

    private ReadHints() {}

    static void expect(Path file, List<Integer> pages) {
        if (!Linux.IS_HERE || !file.getFileSystem().equals(FileSystems.getDefault())) return;
        try (Arena arena = Arena.ofConfined()) {
            // Java does not show the descriptor of a channel.
            int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()),
                    READ_ONLY_AND_CLOSE_ON_EXEC);
            if (descriptor < 0) return;
            for (int page : pages)
                Calls.ADVISE.invokeExact(descriptor, (long) page * SummaryPage.BYTES, (long) SummaryPage.BYTES,
                        POSIX_FADV_WILLNEED);
            Calls.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_fadvise", e);
        }
    }
}
