package org.payledger.tools.chaos;

import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A wait that misses its limit fails the run. It is then given far longer, since the money can be judged only once it has ended. */
record Overtime(Duration limit, Consumer<TimeoutException> onMiss) {
    private static final int TIMES_THE_LIMIT = 10;

    /** It may be begun again after a timeout. */
    @FunctionalInterface
    interface Wait {
        void await(Duration patience) throws InterruptedException, TimeoutException;
    }

    void await(Wait wait) throws InterruptedException, TimeoutException {
        try {
            wait.await(limit);
        } catch (TimeoutException missed) {
            onMiss.accept(missed);
            wait.await(limit.multipliedBy(TIMES_THE_LIMIT));
        }
    }
}
