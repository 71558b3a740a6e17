package org.payledger.server.healing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;

/** A processor's list of events. Any thread may use it. */
public interface EventList {
    /** The events created from one epoch second up to, but without, another. */
    record Window(long from, long to, boolean undeliveredOnly) {}

    /** Some events, and the cursor of the next page if there is one. */
    record Page(List<Listed> events, @Nullable String next) {}

    /** One event of a page. */
    interface Listed {
        String id();

        /**
         * Makes the event durable in the ledger. Called on the gateway's thread. It throws or fails with a
         * {@code Problem} that is not retryable if the event can never be understood.
         */
        CompletableFuture<?> apply(Gateway gateway);
    }

    /** Names the list's positions and metrics. */
    String name();

    /** How long to wait before asking again, once a pass has caught up. */
    Duration pause();

    /** Reads a page of at most {@code limit} events, which is from 100 to 1,000. */
    CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit);
}
