package org.payledger.tools.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.ConcurrentModificationException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.payledger.simulator.Scheduler;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLoggerFactory;

/** What one run does and what its nodes log, and the rare states that it reaches. While open, it takes its thread's log. */
final class Diary implements AutoCloseable {
    private static final ThreadLocal<Diary> OPEN = new ThreadLocal<>();
    private static final Pattern REBUILDING = Pattern.compile("of shard (\\d+), so it is fetched from the archive");

    static {
        loggers().addTurboFilter(new TurboFilter() {
            @Override
            public FilterReply decide(Marker marker, Logger logger, Level level, @Nullable String format,
                    Object[] arguments, @Nullable Throwable cause) {
                Diary diary = OPEN.get();
                if (diary == null) return FilterReply.NEUTRAL;
                if (format != null && level.isGreaterOrEqual(Level.INFO)) {
                    FormattingTuple line = MessageFormatter.arrayFormat(format, arguments);
                    diary.logged(level + " " + line.getMessage(), cause != null ? cause : line.getThrowable());
                }
                return FilterReply.DENY;
            }
        });
    }

    final Set<Rare> reached = EnumSet.noneOf(Rare.class);
    /** What came of the force requests that followed a loss. */
    final Map<Fate, Integer> forceRequests = new EnumMap<>(Fate.class);

    /** The shards of which a node has begun, or been asked, to rebuild a replica from the archive. */
    final Set<Integer> rebuiltFromArchive = new HashSet<>();

    private final Scheduler scheduler;
    private long beganNanos;
    private final Consumer<String> out;
    private @Nullable AssertionError broken;

    Diary(Scheduler scheduler, Consumer<String> out) {
        this.scheduler = scheduler;
        this.out = out;
        OPEN.set(this);
        scheduler.checkAfterEachEvent(() -> {
            if (broken != null) throw broken;
        });
    }

    /** Plays a seed with a diary open, and names the seed in whatever goes wrong. */
    static <T> T keep(long seed, Scheduler scheduler, Consumer<String> out, Function<Diary, T> play) {
        try (var diary = new Diary(scheduler, out)) {
            return play.apply(diary);
        } catch (RuntimeException | AssertionError | StackOverflowError failure) {
            throw new AssertionError(
                    "seed " + seed + ": " + (failure instanceof AssertionError ? failure.getMessage() : failure),
                    failure);
        }
    }

    /** Lets time pass before anything has started. */
    void beginAfter(Duration time) {
        scheduler.runFor(time);
        beganNanos = scheduler.nowNanos();
    }

    long elapsedNanos() {
        return scheduler.nowNanos() - beganNanos;
    }

    void note(String what) {
        out.accept(elapsedNanos() / 1e9 + " " + what);
    }

    /** Ends the run after this event. A node might catch what was thrown at once, and so might a future. */
    void fail(String invariant, String evidence, @Nullable Throwable cause) {
        if (broken == null) broken = new AssertionError(invariant + " is broken: " + evidence, cause);
    }

    void require(boolean holds, String invariant, Supplier<String> evidence) {
        if (!holds) fail(invariant, evidence.get(), null);
    }

    @Override
    public void close() {
        OPEN.remove();
    }

    private void logged(String line, @Nullable Throwable cause) {
        note(cause == null ? line : line + ": " + cause);
        REBUILDING.matcher(line).results().forEach(found -> rebuiltFromArchive.add(Integer.valueOf(found.group(1))));
        for (Throwable inner = cause; inner != null; inner = inner.getCause()) {
            if (isBug(inner)) fail("No bug in the log", line, inner);
        }
    }

    private static boolean isBug(Throwable thrown) {
        return thrown instanceof NullPointerException
                || (thrown instanceof IllegalStateException && !(thrown instanceof CancellationException))
                || thrown instanceof IllegalArgumentException || thrown instanceof IndexOutOfBoundsException
                || thrown instanceof ClassCastException || thrown instanceof ArithmeticException
                || thrown instanceof NoSuchElementException || thrown instanceof ConcurrentModificationException;
    }

    /** While another test's thread sets the logging up, SLF4J hands out a stand-in. */
    private static LoggerContext loggers() {
        while (LoggerFactory.getILoggerFactory() instanceof SubstituteLoggerFactory)
            Thread.onSpinWait();
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }
}
