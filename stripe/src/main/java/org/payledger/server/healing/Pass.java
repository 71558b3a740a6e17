package org.payledger.server.healing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Register;
import org.payledger.server.archive.RestoredShard;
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
     * @param restsFirst whether its very first round waits for a rest, since another pass reads the same events
     * @param rest the least time between two rounds once it has caught up
     * @param span present for a sweep
     */
    record Plan(String name, boolean undeliveredOnly, int lagSeconds, int backfillSeconds, int readers,
            boolean restsFirst, Supplier<Duration> rest, @Nullable Span span) {}

    /**
     * The ages that a sweep reads again while the thorough pass finds no event. See {@link #rereadQuietWindows}.
     *
     * @param oldest the age at which the next sweep takes over
     * @param widest a wider window would leave more doubt of its events' times than the sweep's own rounds do
     */
    record Span(Pass thorough, Duration oldest, Duration widest) {}

    private record Failure(Moment since, Moment last, int count, String cause) {}

    private final Plan plan;
    private final EventList list;
    private final Healer.Host host;
    private final Allowance allowance;
    private final Bookmark bookmark;
    private final Losses losses;
    private final Trail trail;
    private final RetryAfter retryAfter;
    private final Revisits revisits = new Revisits();
    private final Stragglers stragglers;
    private final Counter events;
    private final Counter failures;
    private final List<Reading> inHand = new ArrayList<>();
    private long windowSeconds = MAX_WINDOW_SECONDS;
    private volatile long quietSince;
    private long gapListedUpTo;
    private Moment rereadQuiet;
    /** Where the last window ends that is left to the revisits. */
    private long revisitedUpTo;
    /** Whether the list's last answer left out the processor's time. */
    private volatile boolean undated;
    private volatile long readUpTo;
    /** Null while this node does not read. */
    private volatile @Nullable Position saved;
    /** Null while there is more to read. */
    private volatile @Nullable Moment caughtUp;
    private volatile Moment readingSince;
    private volatile @Nullable Failure failure;
    /** How far this cluster's clocks are ahead of the processor's. */
    private volatile long aheadSeconds;

    Pass(Plan plan, EventList list, Healer.Host host, Allowance allowance, Losses losses) {
        this.plan = plan;
        this.list = list;
        this.host = host;
        this.allowance = allowance;
        this.losses = losses;
        String register = "healing/" + list.name() + "/" + plan.name;
        bookmark = new Bookmark(register, host.ledger());
        trail = new Trail(register + "/trail", host, plan.backfillSeconds);
        retryAfter = new RetryAfter(list, host);
        stragglers = new Stragglers(host, revisits);
        readingSince = Moment.now(host.clock());
        rereadQuiet = readingSince;
        Tags tags = Tags.of("list", list.name(), "pass", plan.name);
        events = Counter.builder("payledger.healing.events").description("Listed events that were read").tags(tags)
                .register(host.registry());
        failures = Counter.builder("payledger.healing.failures").description("Rounds of healing that must be repeated")
                .tags(tags).register(host.registry());
        Gauge.builder("payledger.healing.behind", this::behindSeconds)
                .description("How far a pass is behind its schedule; 0 on nodes that do not read").baseUnit("seconds")
                .tags(tags).register(host.registry());
    }

    /**
     * The end of a sentence for an operator, if this pass is in trouble. Any thread may ask. A list of many accounts rests
     * for long, and takes a while to catch up.
     */
    Optional<String> trouble() {
        Failure failing = failure;
        if (failing != null && failing.since.isOlderThan(STUCK)) return Optional.of("is stuck: " + failing.cause);
        return oldestWait().filter(oldest -> oldest.first().isOlderThan(STUCK))
                .map(oldest -> "is stuck on " + (stragglers.count() + revisits.events()) + " of its events, such as "
                        + oldest.event() + ": " + oldest.cause())
                .or(() -> Optional.of(behindSeconds()).filter(seconds -> seconds > FAR_BEHIND_SECONDS
                        && readingSince.isOlderThan(STUCK.plusSeconds(list.readsPerWindow() - 1)))
                        .map(seconds -> "is " + seconds + " s behind"));
    }

    private Optional<Wait> oldestWait() {
        return Stream.concat(stragglers.oldest().stream(), revisits.oldest().stream())
                .min(Comparator.comparingLong(reason -> reason.window().from()));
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
            if (saved != null) allowForLosses();
            if (stragglers.retry()) save();
            boolean due = !stragglers.isFull() && isDue();
            if (due && saved != null) round();
            boolean revisited = !stragglers.isFull() && revisit();
            failure = null;
            return due || revisited;
        } catch (ExecutionException | RuntimeException e) {
            retryAfter.save();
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
        return rest == null || (plan.span != null && isDueToReread())
                || (rest.isOlderThan(plan.rest.get()) && (!list.metered() || allowance.permits(rest.age())));
    }

    /** Drops what only this node knew. Whoever reads next starts from the saved position. */
    private void forget() {
        saved = null;
        caughtUp = null;
        inHand.clear();
        stragglers.clear();
        revisits.clear();
    }

    private void resume() throws InterruptedException, ExecutionException {
        if (!plan.undeliveredOnly) listAccountsLostInRestore();
        retryAfter.obeySaved();
        trail.load();
        Position position = bookmark.load();
        long first = now() - plan.backfillSeconds;
        readUpTo = position == null ? first : position.second();
        quietSince = position == null ? first : position.quietSince();
        readingSince = Moment.now(host.clock());
        if (position == null) {
            // Saved before any reading, or the start would slide forward for as long as the list is unreachable.
            position = new Position(first, first);
            if (!bookmark.save(position)) return;
            trail.begin(first);
            if (plan.restsFirst) caughtUp = readingSince;
        }
        saved = position;
    }

    /** The position goes back before a loss counts as dealt with, so a leader that dies between the two misses nothing. */
    private void allowForLosses() throws InterruptedException, ExecutionException {
        List<Losses.Loss> known = losses.latest();
        OptionalLong start = trail.startFor(known);
        if (start.isPresent()) {
            if (!plan.undeliveredOnly) listForgottenAccounts(known);
            readUpTo = Math.min(readUpTo, start.getAsLong());
            quietSince = Math.min(quietSince, readUpTo);
            gapListedUpTo = 0;
            caughtUp = null;
            inHand.clear();
            save();
        }
        Position position = saved;
        if (position != null && !trail.note(position.second(), known)) forget();
    }

    private void listForgottenAccounts(List<Losses.Loss> known) throws InterruptedException, ExecutionException {
        for (Losses.Loss loss : known) {
            if (loss.shard() != 0 || trail.startFor(List.of(loss)).isEmpty()) continue;
            listForgottenAccounts("forced quorum " + loss.forcedQuorums() + " of shard 0", loss.afterMicros());
            LOG.info("Healing from the list '{}' has noticed forced quorum {} of shard 0", list.name(),
                    loss.forcedQuorums());
        }
    }

    /** Each leader lists it again, which changes nothing even once it has been closed. */
    private void listAccountsLostInRestore() throws InterruptedException, ExecutionException {
        Register restored = host.ledger().call(gateway -> gateway.register(RestoredShard.LATEST_REGISTER)).get();
        if (restored.version() > 0) listForgottenAccounts("a restore", Codec.of(Long.class).decode(restored.value()));
    }

    private void listForgottenAccounts(String loss, long afterMicros) throws InterruptedException, ExecutionException {
        if (!list.mayLackAccounts()) return;
        flagGap(loss + " may have lost connected accounts that were first heard from after "
                + Instant.ofEpochSecond(afterMicros / 1_000_000)
                + "; if there are any, add them to connected_accounts or reconcile their reports");
    }

    private void save() throws InterruptedException, ExecutionException {
        long second = Math.min(readUpTo, oldestWait().map(reason -> reason.window().from()).orElse(readUpTo));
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
        rereadQuietWindows();
        long horizon = horizon();
        if (inHand.isEmpty()) {
            for (long from = readUpTo; from < horizon && inHand.size() < plan.readers; from += windowSeconds) {
                inHand.add(
                        Reading.first(new Window(from, Math.min(horizon, from + windowSeconds), plan.undeliveredOnly)));
            }
        }
        List<Future<Reading>> outcomes = readAll(inHand);
        resize();
        advance();
        save();
        rethrow(outcomes);
        Moment ended = Moment.now(host.clock());
        // A pause or a leap of the clock during the round can leave it far behind.
        if (saved != null && readUpTo >= Math.min(horizon, horizon()) && readUpTo <= now()
                && horizon() - readUpTo <= FAR_BEHIND_SECONDS) {
            caughtUp = ended;
        }
    }

    /** Reads some windows again for the events that named lost payments. Returns whether any was due. */
    private boolean revisit() throws InterruptedException, ExecutionException {
        List<Reading> due = revisits.due(plan.readers);
        if (due.isEmpty()) return false;
        List<Future<Reading>> outcomes = readAll(due);
        due.forEach(revisits::note);
        save();
        rethrow(outcomes);
        return true;
    }

    private List<Future<Reading>> readAll(List<Reading> readings) throws InterruptedException {
        try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
            return readers.invokeAll(readings.stream().<Callable<Reading>>map(reading -> () -> read(reading)).toList());
        }
    }

    private static void rethrow(List<Future<Reading>> outcomes) throws InterruptedException, ExecutionException {
        for (Future<Reading> outcome : outcomes) {
            outcome.get();
        }
    }

    /** A clock that was ahead has passed over seconds whose events did not exist yet. */
    private void goBack() {
        long backfill = Math.min(Math.max(horizon(), trail.beginning()), now() - plan.backfillSeconds);
        // The thorough pass finds the undelivered events too, so the quick one need not go far.
        quietSince = plan.undeliveredOnly ? backfill : Math.min(quietSince, backfill);
        readUpTo = quietSince;
        inHand.clear();
    }

    /**
     * Only an event shows how far the time of a list with no dates has come, so the windows after the last one may have been
     * in its future. Each sweep reads those of its own ages.
     */
    private void rereadQuietWindows() {
        if (!isDueToReread()) return;
        rereadQuiet = Moment.now(host.clock());
        Span span = plan.span;
        if (span != null) windowSeconds = Math.min(windowSeconds, span.widest.toSeconds());
        long earliest = Math.max(revisitedUpTo, now() - (span == null ? Sweep.FIRST.age() : span.oldest).toSeconds());
        readUpTo = Math.min(readUpTo, Math.max((span == null ? this : span.thorough).quietSince, earliest));
    }

    /** An event that is waiting would start its wait anew. */
    private boolean isDueToReread() {
        Pass thorough = plan.span == null ? this : plan.span.thorough;
        return thorough.undated && !thorough.plan.undeliveredOnly && !list.metered() && inHand.isEmpty()
                && oldestWait().isEmpty() && thorough.quietSince < horizon()
                && rereadQuiet.isOlderThan(Duration.ofSeconds(thorough.plan.lagSeconds));
    }

    private Reading read(Reading reading) throws InterruptedException, ExecutionException {
        while (!reading.finished && !reading.isTooWide() && !stragglers.isFull()) {
            if (reading.blocked) {
                // No cursor leads past the event, and the window can be no narrower.
                listGap(reading.window.from(), reading.window.to(), "one of them is too large to read");
                reading.finished = true;
                break;
            }
            Page page = fetch(reading);
            if (page == null) continue;
            undated = page.date() == null;
            if (page.date() != null) {
                long ahead = host.clock().instant().getEpochSecond() - page.date().getEpochSecond();
                aheadSeconds = ahead > CLOCK_SLACK_SECONDS ? ahead : 0;
            }
            if (!page.events().isEmpty() && !reading.isRepeat) {
                allowance.noteChange();
                if (!plan.undeliveredOnly) allowance.earn(page.events().stream().filter(Listed::earnsReads).count());
            }
            stragglers.apply(page.events(), reading);
            events.increment(page.events().size());
            reading.advance(page);
        }
        return reading;
    }

    /** Null if the page is too large, which the reading has then noted. */
    private @Nullable Page fetch(Reading reading) throws InterruptedException, ExecutionException {
        long wanted = SMALL_PAGE * Math.max(1, horizon() - readUpTo);
        int limit = reading.limit(Math.clamp(wanted, 1, list.largestPage()));
        try {
            return list.read(reading.window, reading.cursor, limit).get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof Problem problem)) throw e;
            if (Remote.isTooLarge(problem) || Remote.isTooSlow(problem)) reading.shrink(limit);
            if (Remote.isTooLarge(problem)) {
                reading.blocked = limit == 1;
                return null;
            }
            // The cursor may be what the processor refuses, as when it has expired.
            if (!problem.retryable()) reading.restart();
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
            windowSeconds = Math.min(
                    undated && plan.span != null ? plan.span.widest.toSeconds() : MAX_WINDOW_SECONDS,
                    windowSeconds * 2);
        }
    }

    /** Moves past the first windows that are finished, as far as the processor's own time had come. */
    private void advance() throws InterruptedException, ExecutionException {
        while (!inHand.isEmpty() && inHand.getFirst().finished) {
            Reading reading = inHand.getFirst();
            listGap(reading.window.from());
            inHand.removeFirst();
            if (reading.lost != null) {
                revisits.add(reading.lost, reading.lostEvents);
                revisitedUpTo = reading.window.to();
            }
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
        listGap(from, oldest, "the processor no longer lists them");
        gapListedUpTo = oldest;
    }

    private void listGap(long from, long to, String cause) throws InterruptedException, ExecutionException {
        String detail = "healing did not read the events from " + Instant.ofEpochSecond(from) + " to "
                + Instant.ofEpochSecond(to) + ", and " + cause + "; reconcile this gap";
        flagGap(detail);
    }

    private void flagGap(String detail) throws InterruptedException, ExecutionException {
        host.ledger().call(gateway -> gateway.flag(Case.Kind.HEALING_GAP, "list " + list.name(), detail)).get();
    }
}
