package org.payledger.server.healing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Register;
import org.payledger.server.healing.EventList.Listed;
import org.payledger.server.healing.EventList.Page;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.http.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows an event list at a fixed distance. Each round reads several windows at once, then moves the position. */
final class Pass implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Pass.class);
    private static final int FORMAT = 1;
    /** A small page does not hold up the payments behind it. Pages grow by this for each second that a pass lags. */
    private static final int SMALL_PAGE = 250;
    private static final int LARGE_PAGE = 1_000;
    private static final int ATTEMPTS_PER_PAGE = 6;
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
    private static final Duration IDLE = Duration.ofSeconds(1);
    /** Windows widen while each has fewer events than this, so that a quiet day takes few requests. */
    private static final int EVENTS_PER_WINDOW = 2_000;
    private static final long MAX_WINDOW_SECONDS = 3_600;

    /**
     * How a pass reads.
     *
     * @param lagSeconds the age at which it reads an event
     * @param backfillSeconds the age at which it starts, if it has no position yet
     */
    record Plan(String name, boolean undeliveredOnly, int lagSeconds, int backfillSeconds, int readers) {}

    private record Position(int format, long epochSecond) {}

    private static final Codec<Position> CODEC = Codec.of(Position.class);

    private final Plan plan;
    private final EventList list;
    private final Healer.Host host;
    private final String register;
    private final Counter events;
    private final Counter failures;
    private long windowSeconds = 1;
    private volatile long position;

    Pass(Plan plan, EventList list, Healer.Host host) {
        this.plan = plan;
        this.list = list;
        this.host = host;
        register = "healing/" + list.name() + "/" + plan.name;
        Tags tags = Tags.of("list", list.name(), "pass", plan.name);
        events = Counter.builder("payledger.healing.events").description("Listed events read and made durable")
                .tags(tags).register(host.registry());
        failures = Counter.builder("payledger.healing.failures").description("Rounds of healing that must be repeated")
                .tags(tags).register(host.registry());
        Gauge.builder("payledger.healing.behind", () -> position == 0 ? 0 : Math.max(0, horizon() - position))
                .description("How far a pass is behind its schedule; 0 on nodes that do not read").baseUnit("seconds")
                .tags(tags).register(host.registry());
    }

    private long horizon() {
        return host.clock().instant().getEpochSecond() - plan.lagSeconds;
    }

    @Override
    public void run() {
        try {
            for (long failedInARow = 0;;) {
                try {
                    if (!host.leads().getAsBoolean()) {
                        position = 0;
                        Thread.sleep(IDLE);
                    } else if (round()) {
                        Thread.sleep(list.pause());
                    }
                    failedInARow = 0;
                } catch (ExecutionException | RuntimeException e) {
                    failures.increment();
                    if (Long.bitCount(++failedInARow) == 1) {
                        LOG.warn("{} failed {} times in a row, and will go on: {}", register, failedInARow, cause(e));
                    }
                    Thread.sleep(IDLE);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static String cause(Throwable failure) {
        return failure.getCause() == null ? failure.toString() : cause(failure.getCause());
    }

    /** Returns whether the pass has caught up. */
    private boolean round() throws InterruptedException, ExecutionException {
        Register saved = host.ledger().call(gateway -> gateway.register(register)).get();
        long horizon = horizon();
        if (saved.version() == 0) {
            // Saved before any reading, or the start would slide forward for as long as the list is unreachable.
            save(saved, Math.min(horizon, horizon + plan.lagSeconds - plan.backfillSeconds));
            return false;
        }
        Position known = CODEC.decode(saved.value());
        if (known.format != FORMAT) throw new IllegalStateException("the position has format " + known.format);
        position = known.epochSecond;
        if (position > horizon + plan.lagSeconds) {
            // A clock that ran ahead has passed over seconds whose events did not exist yet.
            save(saved, horizon - plan.backfillSeconds);
            return false;
        }
        long end = Math.min(horizon, position + windowSeconds * plan.readers);
        if (end <= position) return true;
        long busiest = readAll(position, end);
        if (busiest > 2 * EVENTS_PER_WINDOW) windowSeconds = Math.max(1, windowSeconds * EVENTS_PER_WINDOW / busiest);
        else if (busiest < EVENTS_PER_WINDOW && end < horizon)
            windowSeconds = Math.min(MAX_WINDOW_SECONDS, windowSeconds * 2);
        save(saved, end);
        return end == horizon;
    }

    private void save(Register before, long second) throws InterruptedException, ExecutionException {
        byte[] value = CODEC.encode(new Position(FORMAT, second));
        // If another node moved it meanwhile, the next round starts from there.
        host.ledger().call(gateway -> gateway.compareAndSet(register, before.version(), value)).get();
        position = second;
    }

    /** Returns the most events that any one window had. */
    private long readAll(long start, long end) throws InterruptedException, ExecutionException {
        long width = Math.max(Math.ceilDiv(end - start, plan.readers),
                Math.min(windowSeconds, list.pause().toSeconds() * 2));
        List<Callable<Long>> windows = new ArrayList<>();
        for (long from = start; from < end; from += width) {
            Window window = new Window(from, Math.min(end, from + width), plan.undeliveredOnly);
            windows.add(() -> read(window));
        }
        long busiest = 0;
        try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> window : readers.invokeAll(windows)) {
                busiest = Math.max(busiest, window.get());
            }
        }
        return busiest;
    }

    private long read(Window window) throws InterruptedException, ExecutionException {
        long count = 0;
        String cursor = null;
        do {
            Page page = healPage(window, cursor);
            count += page.events().size();
            events.increment(page.events().size());
            if (cursor != null && cursor.equals(page.next())) throw new IllegalStateException("the cursor is stuck");
            cursor = page.next();
        } while (cursor != null);
        return count;
    }

    private Page healPage(Window window, @Nullable String cursor) throws InterruptedException, ExecutionException {
        for (int attempt = 1;; attempt++) {
            try {
                Page page = list
                        .read(window, cursor, Math.clamp(SMALL_PAGE * (horizon() - position), SMALL_PAGE, LARGE_PAGE))
                        .get();
                host.ledger().call(gateway -> CompletableFuture.allOf(
                        page.events().stream().map(event -> apply(event, gateway))
                                .toArray(CompletableFuture<?>[]::new)))
                        .get();
                return page;
            } catch (ExecutionException e) {
                if (attempt == ATTEMPTS_PER_PAGE) throw e;
                Thread.sleep(FIRST_BACKOFF.multipliedBy(1L << (attempt - 1)));
            }
        }
    }

    /** An event that can never be understood becomes an exception, so that it is neither lost nor in the way. */
    private static CompletableFuture<Void> apply(Listed event, Gateway gateway) {
        return CompletableFuture.completedFuture(gateway).thenCompose(_ -> event.apply(gateway).thenRun(() -> {}))
                .exceptionallyCompose(failure -> {
                    Problem problem = Problem.of(failure);
                    if (problem.retryable()) throw problem;
                    return gateway.flag(Anomaly.Kind.UNMATCHED, "event " + Problem.quote(event.id()),
                            "the processor lists an event that cannot be read: " + problem.getMessage());
                });
    }
}
