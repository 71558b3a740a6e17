package org.payledger.storage.lsm.work;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Background work, in bounded steps. The steps come one at a time, though not all on one thread. */
public interface Job {
    /** Does a step. Returns the nanoseconds to rest before the next, or {@link Workers#DONE}. */
    long step() throws IOException;

    /** Is called once, when the job has finished or else with the reason why it never will. It must not throw. */
    default void end(@Nullable RuntimeException failure) {}

    /** Whether the store cannot go on after this job's step has thrown something. */
    default boolean isFatal(RuntimeException failure) {
        return true;
    }

    /** Among the jobs that wait in a lane, the first with the least goes next. */
    default long rank() {
        return 0;
    }

    /** Whether it has done more than it needs to for now, so that any other job goes first. */
    default boolean isAhead() {
        return false;
    }
}
