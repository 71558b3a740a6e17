package org.payledger.storage.lsm.run;

import java.lang.foreign.Arena;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the memory of a store's {@link Region}s until the reads that may have seen it have ended. Whoever reads a region
 * that may be held does so within a {@link Visit}, which covers a whole look-up, scan or step. Closing an arena under a
 * reader is no substitute, since the JVM then interrupts that thread. Thread-safe.
 */
public final class Readers {
    /** The reads that began between two regions' retirements. Each of them closes it once. */
    public final class Visit implements AutoCloseable {
        /** Its reads, the visit before it, and one more until it has been retired. */
        private final AtomicInteger users;
        private @Nullable Arena retired;
        private @Nullable Visit next;

        private Visit(int users) {
            this.users = new AtomicInteger(users);
        }

        @Override
        public void close() {
            for (Visit ended = this; ended != null && ended.users.decrementAndGet() == 0; ended = ended.next) {
                if (ended.retired != null) cleaner.execute(ended.retired::close);
            }
        }
    }

    private final Executor cleaner;
    private volatile Visit present = new Visit(1);

    public Readers(Executor cleaner) {
        this.cleaner = cleaner;
    }

    public Visit visit() {
        while (true) {
            Visit visit = present;
            int users = visit.users.get();
            if (users > 0 && visit.users.compareAndSet(users, users + 1)) return visit;
        }
    }

    /** Has an arena closed, which no visit that begins from now on can find. */
    public synchronized void retire(Arena arena) {
        Visit last = present;
        last.retired = arena;
        present = new Visit(2);
        last.next = present;
        last.close();
    }
}
