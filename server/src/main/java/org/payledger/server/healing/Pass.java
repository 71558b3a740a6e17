package org.payledger.server.healing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Anomaly;
import org.payledger.server.healing.Bookmark.Position;
import org.payledger.server.healing.EventList.Listed;
import org.payledger.server.healing.EventList.Page;
import org.payledger.server.healing.EventList.Window;
import org.payledger.server.http.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows an event list at a fixed distance. Each round reads several windows at once, then moves the position. Times
 * are epoch seconds.
 */
final class Pass implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Pass.class);
    /** A small page does not hold up the payments behind it. Pages grow by this for each second that a pass lags. */
    private static final int SMALL_PAGE = 250;
    private static final int LARGE_PAGE = 1_000;
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(10);
    /** Windows widen while each has fewer events than this, so that a quiet day takes one request. */
    private static final int EVENTS_PER_WINDOW = 2_000;
    private static final long MAX_WINDOW_SECONDS = 2 * 86_400;
    /** Trouble that passes sooner, such as an election, is not reported. */
    private static final Duration STUCK = Duration.ofSeconds(10);
    private static final long FAR_BEHIND_SECONDS = 900;
    /** The processor's time is in whole seconds, and is a little old when it arrives. */
    private static final long CLOCK_SLACK_SECONDS = 5;

    /**
     * How a pass reads.
     *
     * @param lagSeconds the age at which it reads an event
     * @param backfillSeconds the age at which it starts, if it has no position yet
     */
    record Plan(String name, boolean undeliveredOnly, int lagSeconds, int backfillSeconds, int readers) {}

    private record Failure(Moment since, Moment last, int count, String cause) {}

    private final Plan plan;
    private final EventList list;
    private final Healer.Host host;
    private final Allowance allowance;
    private final Bookmark bookmark;
    private final Stragglers stragglers;
    private final Counter events;
    private final Counter failures;
    private final List<Reading> inHand = new ArrayList<>();
    private long windowSeconds = MAX_WINDOW_SECONDS;
    private long quietSince;
    private long gapListedUpTo;
    private volatile long readUpTo;
    /** Null while this node does not read. */
    private volatile @Nullable Position saved;
    /** Null while there is more to read. */
    private volatile @Nullable Moment caughtUp;
    private volatile Moment readingSince;
    private volatile @Nullable Failure failure;
    /** How far this cluster's clocks are ahead of the processor's. */
    private volatile long aheadSeconds;

    Pass(Plan plan, EventList list, Healer.Host host, Allowance allowance) {
        this.plan = plan;
        this.list = list;
        this.host = host;
        this.allowance = allowance;
        bookmark = new Bookmark("healing/" + list.name() + "/" + plan.name, host.ledger());
        stragglers = new Stragglers(host);
        readingSince = Moment.now(host.clock());
        Tags tags = Tags.of("list", list.name(), "pass", plan.name);
        events = Counter.builder("payledger.healing.events").description("Listed events that were read").tags(tags)
                .register(host.registry());
        failures = Counter.builder("payledger.healing.failures").description("Rounds of healing that must be repeated")
                .tags(tags).register(host.registry());
        Gauge.builder("payledger.healing.behind", this::behindSeconds)
                .description("How far a pass is behind its schedule; 0 on nodes that do not read").baseUnit("seconds")
                .tags(tags).register(host.registry());
    }

    /** The end of a sentence for an operator, if this pass is in trouble. Any thread may ask. */
    Optional<String> trouble() {
        Failure failing = failure;
        if (failing != null && failing.since.isOlderThan(STUCK)) return Optional.of("is stuck: " + failing.cause);
        return stragglers.oldest().filter(oldest -> oldest.first().isOlderThan(STUCK))
                .map(oldest -> "is stuck on " + stragglers.count() + " of its events, such as " + oldest.event().name()
                        + ": " + oldest.cause())
                .or(() -> Optional.of(behindSeconds()).filter(seconds -> seconds > FAR_BEHIND_SECONDS
                        && readingSince.isOlderThan(STUCK)).map(seconds -> "is " + seconds + " s behind"));
    }

    /** A rest between rounds is part of the schedule. */
    private long behindSeconds() {
        Position position = saved;
        if (position == null || (caughtUp != null && position.second() >= readUpTo)) return 0;
        return Math.max(0, horizon() - position.second());
    }

    private long now() {
        return host.clock().instant().getEpochSecond() - aheadSeconds;
    }

    private long horizon() {
        return now() - plan.lagSeconds;
    }

    @Override
    public void run() {
        try {
            while (true) {
                if (!step()) Thread.sleep(TICK);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether there is more to do at once. */
    private boolean step() throws InterruptedException {
        if (!host.leads().getAsBoolean()) {
            forget();
            failure = null;
            return false;
        }
        Failure failing = failure;
        if (failing != null && !failing.last.isOlderThan(backoff(failing))) return false;
        try {
            if (saved == null) resume();
            if (stragglers.retry()) save();
            boolean due = !stragglers.isFull() && isDue();
            if (due && saved != null) round();
            failure = null;
            return due;
        } catch (ExecutionException | RuntimeException e) {
            failures.increment();
            Moment now = Moment.now(host.clock());
            failing = failing == null
                    ? new Failure(now, now, 1, cause(e))
                    : new Failure(failing.since, now, failing.count + 1, cause(e));
            failure = failing;
            if (Integer.bitCount(failing.count) == 1) {
                LOG.warn("The {} pass over the list '{}' failed {} times in a row, and will go on: {}", plan.name,
                        list.name(), failing.count, failing.cause);
            }
            return false;
        }
    }

    /** A quarter of the time that it has been failing, so that it resumes soon after a short outage. */
    private Duration backoff(Failure failing) {
        Duration longest = list.metered() ? Allowance.LONGEST_PAUSE : LONGEST_BACKOFF;
        long millis = failing.since.age().minus(failing.last.age()).toMillis() / 4;
        return Duration.ofMillis(Math.clamp(millis, list.pause().toMillis() / 15, longest.toMillis()));
    }

    private static String cause(Throwable failure) {
        if (failure instanceof Problem) return String.valueOf(failure.getMessage());
        return failure.getCause() == null ? failure.toString() : cause(failure.getCause());
    }

    private boolean isDue() {
        Moment rest = caughtUp;
        return rest == null || (rest.isOlderThan(list.pause()) && (!list.metered() || allowance.permits(rest.age())));
    }

    /** Drops what only this node knew. Whoever reads next starts from the saved position. */
    private void forget() {
        saved = null;
        caughtUp = null;
        inHand.clear();
        stragglers.clear();
    }

    private void resume() throws InterruptedException, ExecutionException {
        Position position = bookmark.load();
        long first = Math.min(horizon(), now() - plan.backfillSeconds);
        readUpTo = position == null ? first : position.second();
        quietSince = position == null ? first : position.quietSince();
        readingSince = Moment.now(host.clock());
        if (position == null) {
            // Saved before any reading, or the start would slide forward for as long as the list is unreachable.
            position = new Position(first, first);
            if (!bookmark.save(position)) return;
        }
        saved = position;
    }

    private void save() throws InterruptedException, ExecutionException {
        long second = Math.min(readUpTo, stragglers.oldest().map(Stragglers.Straggler::second).orElse(readUpTo));
        Position position = new Position(second, Math.min(quietSince, second));
        if (position.equals(saved)) return;
        if (bookmark.save(position)) saved = position;
        else
            forget();
    }

    private void round() throws InterruptedException, ExecutionException {
        if (caughtUp != null) readingSince = Moment.now(host.clock());
        caughtUp = null;
        if (readUpTo > now()) goBack();
        long horizon = horizon();
        if (inHand.isEmpty()) {
            for (long from = readUpTo; from < horizon && inHand.size() < plan.readers; from += windowSeconds) {
                inHand.add(
                        new Reading(new Window(from, Math.min(horizon, from + windowSeconds), plan.undeliveredOnly)));
            }
        }
        try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Reading>> outcomes = readers
                    .invokeAll(inHand.stream().<Callable<Reading>>map(reading -> () -> read(reading)).toList());
            resize();
            advance();
            save();
            for (Future<Reading> outcome : outcomes) {
                outcome.get();
            }
        }
        if (saved != null && readUpTo >= Math.min(horizon, horizon()) && readUpTo <= now()) {
            caughtUp = Moment.now(host.clock());
        }
    }

    /** A clock that was ahead has passed over seconds whose events did not exist yet. */
    private void goBack() {
        long backfill = Math.min(horizon(), now() - plan.backfillSeconds);
        // The thorough pass finds the undelivered events too, so the quick one need not go far.
        quietSince = plan.undeliveredOnly ? backfill : Math.min(quietSince, backfill);
        readUpTo = quietSince;
        inHand.clear();
    }

    private Reading read(Reading reading) throws InterruptedException, ExecutionException {
        while (!reading.finished && !reading.isTooWide() && !stragglers.isFull()) {
            int limit = Math.clamp(SMALL_PAGE * (horizon() - readUpTo), SMALL_PAGE, LARGE_PAGE);
            Page page = fetch(reading, limit);
            if (page.date() != null) {
                long ahead = host.clock().instant().getEpochSecond() - page.date().getEpochSecond();
                aheadSeconds = ahead > CLOCK_SLACK_SECONDS ? ahead : 0;
            }
            if (!page.events().isEmpty()) allowance.noteChange();
            if (!plan.undeliveredOnly) allowance.earn(page.events().stream().filter(Listed::earnsReads).count());
            stragglers.apply(page.events(), reading.window.from());
            events.increment(page.events().size());
            reading.advance(page);
        }
        return reading;
    }

    private Page fetch(Reading reading, int limit) throws InterruptedException, ExecutionException {
        try {
            return list.read(reading.window, reading.cursor, limit).get();
        } catch (ExecutionException e) {
            // The cursor may be what the processor refuses, as when it has expired.
            if (e.getCause() instanceof Problem problem && !problem.retryable()) reading.restart();
            throw e;
        }
    }

    private void resize() {
        long busiest = inHand.stream().mapToLong(reading -> reading.events).max().orElse(0);
        Optional<Reading> tooWide = inHand.stream().filter(Reading::isTooWide).findFirst();
        if (tooWide.isPresent()) {
            windowSeconds = Math.ceilDiv(tooWide.get().seconds(), 8);
            inHand.subList(inHand.indexOf(tooWide.get()), inHand.size()).clear();
        } else if (busiest < EVENTS_PER_WINDOW && inHand.stream().allMatch(reading -> reading.finished)
                && inHand.stream().anyMatch(reading -> reading.seconds() == windowSeconds)) {
            windowSeconds = Math.min(MAX_WINDOW_SECONDS, windowSeconds * 2);
        }
    }

    /** Moves past the first windows that are finished, as far as the processor's own time had come. */
    private void advance() throws InterruptedException, ExecutionException {
        while (!inHand.isEmpty() && inHand.getFirst().finished) {
            Reading reading = inHand.getFirst();
            listGap(reading.window.from());
            inHand.removeFirst();
            if (reading.events > 0) quietSince = reading.window.from();
            if (reading.window.from() > reading.listedAt) {
                goBack();
            } else if (reading.window.to() - CLOCK_SLACK_SECONDS > reading.listedAt - plan.lagSeconds) {
                readUpTo = Math.max(readUpTo, reading.listedAt - plan.lagSeconds);
                inHand.clear();
            } else {
                readUpTo = reading.window.to();
            }
        }
    }

    /** Called only after an answer, which shows whether this cluster's clocks can be believed. */
    private void listGap(long from) throws InterruptedException, ExecutionException {
        long oldest = list.retention().map(retention -> now() - retention.toSeconds()).orElse(0L);
        if (plan.undeliveredOnly || from >= oldest || from < gapListedUpTo) return;
        String detail = "healing did not read the events from " + Instant.ofEpochSecond(from) + " to "
                + Instant.ofEpochSecond(oldest) + ", and the processor no longer lists them; reconcile this gap";
        host.ledger().call(gateway -> gateway.flag(Anomaly.Kind.HEALING_GAP, "list " + list.name(), detail)).get();
        gapListedUpTo = oldest;
    }
}
