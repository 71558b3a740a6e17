package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.protocol.Gap;

/**
 * How old things really are. Ledger time follows the date, which may jump, so only what the leaders' stopwatches saw
 * pass while the shard served makes a key older. The rest is kept as {@link Gap}s. A jump or downtime thus only keeps keys for longer.
 */
public final class Ageing {
    /** A year after 1970. A shard that is added later counts from 0 until another shard's time reaches it. */
    public static final long BEFORE_ANY_LEDGER = TimeUnit.DAYS.toMicros(365);

    private static final int MAX_GAPS = 32;
    private static final int TOLERANCES_PER_WINDOW = 1024;
    /** Ledger time that is ahead of the date loses this part of real time, until the date has caught up. */
    private static final int SLOWING = 64;

    /**
     * @param last the latest entry's reading
     * @param loose unseen time that is too little for a gap yet; it counts as one that ends now
     * @param gaps in order, and all less than a key's life ago
     */
    public record Stored(@Nullable Stopwatch last, long loose, List<Gap> gaps) {
        static final Stored NONE = new Stored(null, 0, List.of());
    }

    private final long lifeMicros;
    private final long windowMicros;
    private final long toleranceMicros;
    private final List<Gap> gaps;
    private @Nullable Stopwatch last;
    private long loose;
    private long gapMicros;
    private long floor;
    private long longestStepMicros = Long.MAX_VALUE;
    /** Whether only {@link #forgetBefore} moves the horizon. */
    private boolean shared;

    Ageing(LedgerRules rules, Stored stored, long floor, RuleVersion version) {
        shared = version.atLeast(RuleVersion.V0_6);
        this.floor = floor;
        lifeMicros = rules.keyLifeMicros();
        windowMicros = rules.windowMicros();
        toleranceMicros = windowMicros / TOLERANCES_PER_WINDOW;
        last = stored.last;
        loose = stored.loose;
        gaps = new ArrayList<>(stored.gaps);
        gapMicros = gaps.stream().mapToLong(Gap::length).sum();
    }

    Stored stored() {
        return new Stored(last, loose, gaps);
    }

    public @Nullable Stopwatch last() {
        return last;
    }

    /** Whether the present log entry has a reading, as all have but those of release 0.1.0. */
    public boolean timed() {
        return last != null;
    }

    /** The least that ledger time must advance by, so that it does not stand still while it is ahead of the date. */
    public long leastStep(@Nullable Stopwatch next) {
        return slowed(seenUntil(next));
    }

    /** The least that ledger time advances by in so much real time. */
    public static long slowed(long micros) {
        return Math.max(1, micros - micros / SLOWING);
    }

    /** If the stopwatch has seen more than this pass by the next entry, the shard was not serving, and all of it is a gap. */
    public void limitNextStep(long micros) {
        longestStepMicros = micros;
    }

    /** Notes that ledger time has advanced, at the start of a log entry. Without a reading, all of it counts. */
    public void enter(@Nullable Stopwatch next, long from, long to) {
        long served = seenUntil(next) > longestStepMicros ? 0 : seenUntil(next);
        longestStepMicros = Long.MAX_VALUE;
        if (next != null) skip(to - from - served, to);
        last = next;
        dropPassedGaps(to);
    }

    /** Notes that ledger time has been carried forward by another shard's, within a log entry. */
    public void follow(long from, long to) {
        if (timed()) skip(to - from, to);
        dropPassedGaps(to);
    }

    /** Notes that a shard with no log entry yet starts at a time. It has seen none of the past, as {@link #inherit} expects. */
    void startAt(long time) {
        skip(time, time);
    }

    /** Whatever is earlier than this is forgotten. Once it is shared, it never goes back. */
    public long horizon(long now) {
        return shared ? floor : horizonAlone(now);
    }

    /** What the horizon is if no other shard holds it back, as before cluster version 6. Only {@link #allowFor} lowers it. */
    public long horizonAlone(long now) {
        return floor == 0 ? lifeAgo(now) : Math.max(floor, lifeAgo(now));
    }

    /** See {@code Horizons}. */
    public void share(long now) {
        forgetBefore(horizon(now));
        shared = true;
    }

    public void forgetBefore(long time) {
        floor = Math.max(floor, time);
    }

    /** Keeps the horizon from going back. It then stands still for as long as {@link #allowFor} would have taken it back. */
    public void holdHorizon(long now) {
        floor = horizon(now);
    }

    /** The earliest that the horizon can be, or 0 if it has never been held. */
    public long floor() {
        return floor;
    }

    /** Whatever is earlier than this has outlived a key, by what this shard has seen. */
    public long lifeAgo(long now) {
        return now - loose - gapMicros - lifeMicros;
    }

    /** Only an import forgets keys before a shard has run for a key's life. Until it has, this is when that ended, and otherwise 0. */
    long importedUntil(long now) {
        return floor > 0 && lifeAgo(now) <= 0 ? floor + lifeMicros : 0;
    }

    /** No more than the time that has passed since another. */
    public long leastSince(long time, long now) {
        return now - time - loose - Gap.lengthAfter(gaps, time);
    }

    /** What {@link #inherit} takes. It ends with the future, which this shard has not seen either. */
    public List<Gap> bequest(long now) {
        List<Gap> all = new ArrayList<>(gaps);
        all.add(new Gap(now - loose, Long.MAX_VALUE));
        return all;
    }

    /**
     * A shard's first gap is all the time before it was made. This fills that in from an older shard, whose reservations would
     * otherwise be kept here for a whole life more, long after their results.
     */
    public void inherit(List<Gap> older, long now) {
        long born = firstTime();
        if (born == 0) return;
        gaps.removeFirst();
        gaps.addAll(0, older.stream().filter(gap -> gap.from() < born)
                .map(gap -> new Gap(gap.from(), Math.min(gap.to(), born))).toList());
        recount();
        dropPassedGaps(now);
    }

    /** Where the shard's first gap ends, or 0 if that has passed. */
    public long firstTime() {
        return gaps.isEmpty() || gaps.getFirst().from() > BEFORE_ANY_LEDGER ? 0 : gaps.getFirst().to();
    }

    /** Makes nothing older here than on the shard whose {@link #bequest} this is. The horizon may go back, unless it is held. */
    public void allowFor(List<Gap> bequest, long now) {
        // After a long stop that shard's time may not have caught up yet. A key's life allows for a window of that.
        List<Gap> theirs = bequest.stream().filter(gap -> gap.to() <= now || now - gap.from() > windowMicros)
                .map(gap -> new Gap(gap.from(), Math.min(gap.to(), now))).toList();
        List<Gap> most = Gap.mostOf(gaps, theirs);
        gaps.clear();
        gaps.addAll(most);
        recount();
        dropPassedGaps(now);
    }

    /** Whether one stopwatch has run from the last entry to the next. */
    public boolean watchedUntil(@Nullable Stopwatch next) {
        return last != null && next != null && last.run() == next.run();
    }

    /** How much time the stopwatch has seen pass from the last entry to the next. */
    public long seenUntil(@Nullable Stopwatch next) {
        return last != null && next != null && watchedUntil(next) ? Math.max(0, next.micros() - last.micros()) : 0;
    }

    /** {@code unseen} may be negative, so that jitter between the two clocks cancels out. */
    private void skip(long unseen, long now) {
        loose = Math.max(0, loose + unseen);
        if (loose <= toleranceMicros) return;
        gaps.add(new Gap(now - loose, now));
        loose = 0;
        recount();
    }

    /**
     * Joins the closest gaps by moving one up to the next, which makes nothing older. The oldest never moves, or the
     * horizon might never reach it.
     */
    private void recount() {
        while (gaps.size() > MAX_GAPS) {
            int closest = IntStream.range(1, gaps.size() - 1).boxed()
                    .min(Comparator.comparingLong(i -> gaps.get(i + 1).from() - gaps.get(i).to())).orElseThrow();
            Gap moved = gaps.remove(closest);
            Gap next = gaps.get(closest);
            gaps.set(closest, new Gap(next.from() - moved.length(), next.to()));
        }
        gapMicros = gaps.stream().mapToLong(Gap::length).sum();
    }

    private void dropPassedGaps(long now) {
        while (!gaps.isEmpty() && lifeAgo(now) > gaps.getFirst().from()) {
            gapMicros -= gaps.removeFirst().length();
        }
    }
}
