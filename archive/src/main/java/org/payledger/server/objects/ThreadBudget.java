package org.payledger.server.objects;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the threads of one store's calls. Those that hang on a dead mount may never end, so a budget that has run out begins anew
 * when the machine's mounts change. Thread-safe.
 */
final class ThreadBudget {
    /** Beyond this many, a call must first pass its {@link Probe}. */
    static final int UNPROBED = 64;
    static final int MOST = 256;
    /** A listing is all that a node needs to learn of a fence, so nothing else can use up its threads. */
    static final int MOST_FOR_LISTINGS = 512;

    /** @param needsProbe whether so many threads are in use that this one must not be left behind */
    record Permit(boolean needsProbe, int generation) {}

    private final Supplier<String> mounts;
    private @Nullable String mountsWhenSpent;
    private int generation;
    private int used;

    /** @param mounts describes the machine's mounts, without touching any */
    ThreadBudget(Supplier<String> mounts) {
        this.mounts = mounts;
    }

    /** Empty where the kernel does not tell. */
    static String mountTable() {
        try {
            return Files.readString(Path.of("/proc/self/mountinfo"), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    /** Null if no thread may be started now. */
    synchronized @Nullable Permit take(boolean isListing) {
        if (used < UNPROBED) mountsWhenSpent = null;
        else if (mountsWhenSpent == null) mountsWhenSpent = mounts.get();
        if (used >= (isListing ? MOST_FOR_LISTINGS : MOST)) {
            String now = mounts.get();
            if (now.equals(mountsWhenSpent)) return null;
            mountsWhenSpent = now;
            generation++;
            used = UNPROBED;
        }
        return new Permit(used++ >= UNPROBED, generation);
    }

    synchronized void giveBack(Permit permit) {
        if (permit.generation == generation) used--;
    }
}
