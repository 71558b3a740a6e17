package org.payledger.server.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that repeats on a thread of its own, so it may wait for things. After a failure it pauses and goes on. */
public final class Chore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chore.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    /** One round of the work. */
    @FunctionalInterface
    public interface Round {
        void run() throws IOException;
    }

    private final CountDownLatch closed = new CountDownLatch(1);

    /** Starts the first round after one period. The purpose is a phrase that can follow "Could not". */
    public Chore(String purpose, Duration period, Round round) {
        Thread.ofPlatform().daemon().name(purpose).start(() -> {
            for (Duration pause = period; isOpenAfter(pause);) {
                try {
                    round.run();
                    pause = period;
                } catch (IOException | CompletionException e) {
                    LOG.warn("Could not {}: {}", purpose, e.getMessage());
                    pause = PAUSE_AFTER_FAILURE;
                } catch (RuntimeException e) {
                    LOG.error("Could not {}", purpose, e);
                    pause = PAUSE_AFTER_FAILURE;
                }
            }
        });
    }

    /** Starts no more rounds. One that is running is not waited for. */
    @Override
    public void close() {
        closed.countDown();
    }

    private boolean isOpenAfter(Duration pause) {
        try {
            return !closed.await(pause.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            return false;
        }
    }
}
