package org.payledger.server.healing;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Case;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;

/** A processor's list of events. Any thread may use it. */
public interface EventList {
    /** The events created from one epoch second up to, but without, another. */
    record Window(long from, long to, boolean undeliveredOnly) {
        public static final long NO_END = Long.MAX_VALUE;

        /** The days that it touches, in UTC. */
        public Stream<LocalDate> days() {
            return dayOf(from).datesUntil(dayOf(to - 1).plusDays(1));
        }

        public static LocalDate dayOf(long second) {
            return LocalDate.ofInstant(Instant.ofEpochSecond(second), ZoneOffset.UTC);
        }

        /** Stands in for the name of one of its events that has no usable id. */
        public String nameless() {
            if (to == NO_END) return "with no id, created since " + Instant.ofEpochSecond(from);
            return "with no id, created between " + Instant.ofEpochSecond(from) + " and " + Instant.ofEpochSecond(to);
        }
    }

    /**
     * Some events.
     *
     * @param next the cursor of the next page, if there is one
     * @param date the processor's own time when it answered, if it says
     * @param overruns whether they may be from outside the window, so that a narrower one would have no fewer
     */
    record Page(List<Listed> events, @Nullable String next, @Nullable Instant date, boolean overruns) {
        public Page(List<Listed> events, @Nullable String next, @Nullable Instant date) {
            this(events, next, date, false);
        }
    }

    /** One event of a page. Only {@link #apply} may fail, however malformed it is. */
    interface Listed {
        /** Its id in quotes, or else whatever will help an operator to find it. */
        String name();

        /** Whether it stands for one of the transactions by which the processor allots reads. */
        default boolean earnsReads() {
            return false;
        }

        /**
         * Makes the event durable in the ledger. Called on the gateway's thread. It throws or fails with a
         * {@code Problem} that is not retryable if the event can never be understood.
         */
        CompletableFuture<?> apply(Gateway gateway);
    }

    /** Lists an event as an exception, in the same words whether it was pushed or listed. */
    static CompletableFuture<Void> giveUp(Gateway gateway, String name, Problem problem) {
        return gateway.flag(Case.Kind.UNFOLLOWED, "event " + name,
                "it cannot be " + (problem.retryable() ? "applied" : "read") + ": " + problem.getMessage());
    }

    /** Names the list's positions and metrics. */
    String name();

    /** The API that it is read from. */
    Remote remote();

    /** Names that API. Lists that share one also share its {@code Retry-After}. */
    default String processor() {
        return name();
    }

    /** The least time to wait before asking again, once a pass has caught up. */
    Duration pause();

    /** Whether the processor allots reads by the account's volume, so that an idle list must be read rarely. */
    boolean metered();

    /** How many requests it takes to read a window with no events. */
    default int readsPerWindow() {
        return 1;
    }

    /** Whether the processor may have an account that is not being read, as after a loss of shard 0. It blocks. */
    default boolean mayLackAccounts() {
        return false;
    }

    /** How far back the list reaches, if it forgets. */
    Optional<Duration> retention();

    /**
     * The same list, for reading events again.
     *
     * @param old whether they are days old, so that the keys which they name may have expired since they were applied
     */
    default EventList forSweep(BackgroundGateway ledger, boolean old) {
        return this;
    }

    /** The most events that a page may be asked for. */
    int largestPage();

    /** Reads a page of at most {@code limit} events. It fails as {@link Remote#get} does. */
    CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit);
}
