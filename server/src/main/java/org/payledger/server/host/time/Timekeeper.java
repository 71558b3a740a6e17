package org.payledger.server.host.time;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.state.Stopwatch;

/**
 * One replica's copy of its shard's stopwatch. Within a <b>run</b> the stopwatch keeps real time, to within a round trip,
 * whoever leads. So a replica carries a run on only if it is <b>in step</b>: it has led in that run, or has had a prompt
 * answer from a replica that is in step. Log entries alone are not enough, since it cannot tell how old they are. Any
 * other leader starts a new run, and what anyone saw of the old one then only bars late captures. No date sets the stopwatch.
 * It reads no clock itself. Thread-safe.
 */
public final class Timekeeper {
    /** A leader writes every second, so a longer step is an outage, or a monotonic clock that has jumped after all. */
    private static final long LONGEST_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long RECENT_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long PROMPT_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
    /** A follower leaves out this part of what it sees pass, so that a monotonic clock that runs fast gains nothing. */
    private static final int DRIFT = 1000;
    private static final int MOST_RECALLED = 16;

    /**
     * The stopwatch had reached {@code micros} when this replica's monotonic clock read {@code atMicros}.
     *
     * @param written the latest reading that is known to have been taken for an entry, whose date was {@code dateMicros}
     * @param own whether this replica took it
     */
    private record Step(Stopwatch written, long dateMicros, long micros, long atMicros, boolean own) {
        long microsAt(long nowMicros) {
            long passed = nowMicros - atMicros;
            return micros + (own ? passed : passed - passed / DRIFT);
        }

        long ageAt(long nowMicros) {
            return microsAt(nowMicros) - written.micros();
        }

        /** With news of another replica's entry of this run, and the stopwatch as it is known now. */
        Step with(Stopwatch reading, long itsDateMicros, long known, long nowMicros) {
            return reading.micros() > written.micros()
                    ? new Step(reading, itsDateMicros, known, nowMicros, false)
                    : new Step(written, dateMicros, known, nowMicros, false);
        }
    }

    private final int shard;
    private final LongSupplier random;
    private final BooleanSupplier outagesAgeNoKeys;
    /** Null unless this replica is in step. */
    private @Nullable Step step;
    /** The log's run, as far as is known, if this replica is not in step with it. */
    private @Nullable Step lapsed;
    /** Whether this replica measured that lapse itself. */
    private boolean hasLived;
    /** What an earlier process of this node saw. */
    private @Nullable Step inherited;
    private @Nullable Stopwatch applied;
    /** What this node and others have {@linkplain KeptSightings kept} across their restarts, by run, the latest heard last. */
    private final SequencedMap<Long, Step> recalled = new LinkedHashMap<>();
    /** For the log's latest runs, what the run before each read as it began. */
    private final SequencedMap<Long, Stopwatch> origins = new LinkedHashMap<>();

    /** @param outagesAgeNoKeys whether the cluster's rules say so. Otherwise an outage of over ten minutes must end the run */
    public Timekeeper(int shard, LongSupplier random, BooleanSupplier outagesAgeNoKeys) {
        this.outagesAgeNoKeys = outagesAgeNoKeys;
        this.shard = shard;
        this.random = random;
    }

    /** Notes an entry that this replica applies, perhaps long after it was written, and did not propose as the present leader. */
    public synchronized void follow(Stopwatch reading, long dateMicros, long nowMicros) {
        Step known = stepAt(nowMicros);
        if (known == null) return;
        if (known.written.run() == reading.run())
            step = known.with(reading, dateMicros, Math.max(reading.micros(), known.microsAt(nowMicros)), nowMicros);
        else if (known.own) step = null;
    }

    /** Notes an entry that has a reading of two runs. The earlier then measures the later, which may end before any node has saved it. */
    public synchronized void relate(Stopwatch reading, Stopwatch earlier) {
        if (reading.run() == earlier.run() || origins.containsKey(reading.run())) return;
        origins.putLast(reading.run(), new Stopwatch(earlier.run(), earlier.micros() - reading.micros()));
        if (origins.size() > MOST_RECALLED) origins.pollFirstEntry();
    }

    /** Notes that an entry has been applied, whoever proposed it. Returns whether it begins a run that is unknown here. */
    public synchronized boolean applied(@Nullable Stopwatch reading) {
        boolean isNew = reading != null && !isOfTheLog(reading)
                && (step == null || step.written.run() != reading.run());
        applied = reading;
        if (step != null && isOfTheLog(step.written)) lapsed = null;
        return isNew;
    }

    /** Whether the last entry that was applied is known to have been written within a second. */
    public synchronized boolean isStateRecent(long nowMicros) {
        return step != null && step.own && applied != null && isOfTheLog(step.written)
                && step.microsAt(nowMicros) - applied.micros() <= RECENT_MICROS;
    }

    /** What this replica can tell the others, if it is in step, or if that is too old to put them in step. */
    public synchronized @Nullable Sighting sighting(long nowMicros) {
        Step known = stepAt(nowMicros);
        if (known == null && lapsed != null && lapsed.ageAt(nowMicros) > LONGEST_STEP_MICROS) {
            return new Sighting(shard, lapsed.written, lapsed.dateMicros, lapsed.ageAt(nowMicros), false,
                    Sighting.Role.FOLLOWER, hasLived ? Sighting.Lapse.LIVED : null);
        }
        return known == null
                ? null
                : new Sighting(shard, known.written, known.dateMicros, known.ageAt(nowMicros), false,
                        known.own ? Sighting.Role.WRITER : Sighting.Role.FOLLOWER);
    }

    public synchronized void heard(Sighting theirs, long roundTripMicros, long nowMicros) {
        Step known = stepAt(nowMicros);
        Stopwatch reading = theirs.reading();
        long least = reading.micros() + theirs.ageMicros();
        boolean isOld = theirs.ageMicros() > LONGEST_STEP_MICROS;
        if (known == null && resumesWith(theirs, roundTripMicros, nowMicros)) return;
        if (theirs.lapse() == Sighting.Lapse.RECALLED) {
            recalled.putLast(reading.run(),
                    new Step(reading, theirs.dateMicros(), least + roundTripMicros, nowMicros, true));
            if (recalled.size() > MOST_RECALLED) recalled.pollFirstEntry();
        } else if (known != null && known.written.run() == reading.run()) {
            long beyond = reading.micros() - known.written.micros();
            if (isOld || (known.own && beyond <= 0)) return;
            // The latest leader's stopwatch is the shard's, so its word also takes back what has run ahead.
            long most = !theirs.isSecondHand() && beyond >= 0 ? least + roundTripMicros : Long.MAX_VALUE;
            // Across an outage, another's count rests on its own clock alone, and may only make up for the drift.
            long raised = theirs.ageMicros() <= 2 * RECENT_MICROS
                    ? least
                    : Math.clamp(known.microsAt(nowMicros) + 2 * theirs.ageMicros() / DRIFT, reading.micros(), least);
            step = known.with(reading, theirs.dateMicros(), Math.max(raised, Math.min(known.microsAt(nowMicros), most)),
                    nowMicros);
        } else if (!isOld && roundTripMicros <= PROMPT_MICROS
                && (known == null || !(known.own || isOfTheLog(known.written)))) {
            step = new Step(reading, theirs.dateMicros(), least, nowMicros, false);
            if (applied != null) follow(applied, theirs.dateMicros(), nowMicros);
        } else if (known == null || !isOfTheLog(known.written)) {
            noteLapsed(new Step(reading, theirs.dateMicros(), least, nowMicros, false), /* lived= */ false);
        }
    }

    /** Takes what an earlier process of this node saw. */
    public synchronized void recall(Sighting own, long nowMicros) {
        heard(own, 0, nowMicros);
        inherited = recalled.get(own.reading().run());
    }

    /** Carries a run on over a long outage that one replica lived through, as far as a second machine's clock bears that out. */
    private boolean resumesWith(Sighting theirs, long roundTripMicros, long nowMicros) {
        Step own = hasLived && lapsed != null ? lapsed : theirs.lapse() == Sighting.Lapse.LIVED ? inherited : null;
        Stopwatch reading = theirs.reading();
        if (own == null || theirs.lapse() == null || own.written.run() != reading.run()
                || (applied != null && !isOfTheLog(reading))) {
            return false;
        }
        long seen = Math.min(own.microsAt(nowMicros), reading.micros() + theirs.ageMicros() + roundTripMicros);
        long outage = outagesAgeNoKeys.getAsBoolean() ? seen - own.written.micros() : 0;
        step = new Step(new Stopwatch(reading.run(), seen), own.dateMicros + outage, seen, nowMicros, false);
        lapsed = null;
        return true;
    }

    /** Gives up the run if its last entry's date, carried on by the stopwatch, is before this one. The next entry then follows a stop. */
    public synchronized void endRunIfBefore(long dateMicros, long nowMicros) {
        Step known = stepAt(nowMicros);
        if (known == null || known.dateMicros + known.ageAt(nowMicros) >= dateMicros) return;
        noteLapsed(known, /* lived= */ true);
        step = null;
    }

    public synchronized Stopwatch read(long nowMicros, long dateMicros) {
        Step known = stepAt(nowMicros);
        long micros = known == null ? 0 : known.microsAt(nowMicros);
        Stopwatch next = known == null
                ? new Stopwatch(random.getAsLong(), 0)
                : new Stopwatch(known.written.run(), Math.max(known.written.micros(), micros));
        // If the clock has been corrected backwards, the stopwatch stands still until that has caught up.
        step = new Step(next, dateMicros, micros, nowMicros, true);
        return next;
    }

    /** What the stopwatch would read now in a run that this replica does not carry on. */
    public synchronized @Nullable Stopwatch readLapsed(long nowMicros) {
        stepAt(nowMicros);
        return lapsed == null ? null : new Stopwatch(lapsed.written.run(), lapsed.microsAt(nowMicros));
    }

    /** The same for the run of a shard's last entry, which only an earlier process may have seen. */
    public synchronized @Nullable Stopwatch readLapsed(long nowMicros, @Nullable Stopwatch last) {
        Stopwatch seen = readLapsed(nowMicros);
        if (last == null || (seen != null && seen.run() == last.run())
                || (step != null && step.written.run() == last.run())) {
            return seen;
        }
        // What the run that is tried read as the last entry's began. A leader may return to an earlier run, so origins can form a circle.
        Stopwatch origin = new Stopwatch(last.run(), 0);
        for (int tried = 0; origin != null && tried <= origins.size(); tried++) {
            Step measure = measureOf(origin.run());
            if (measure != null) return new Stopwatch(last.run(), measure.microsAt(nowMicros) - origin.micros());
            Stopwatch earlier = origins.get(origin.run());
            origin = earlier == null ? null : new Stopwatch(earlier.run(), earlier.micros() + origin.micros());
        }
        return seen;
    }

    private @Nullable Step measureOf(long run) {
        if (lapsed != null && lapsed.written.run() == run) return lapsed;
        Step kept = recalled.get(run);
        return kept == null && step != null && step.written.run() == run ? step : kept;
    }

    private @Nullable Step stepAt(long nowMicros) {
        if (step != null && Math.abs(step.ageAt(nowMicros)) > LONGEST_STEP_MICROS) {
            noteLapsed(step, /* lived= */ true);
            step = null;
        }
        return step;
    }

    /** It is kept as this replica's own, so that nothing is left out for drift. */
    private void noteLapsed(Step old, boolean lived) {
        if (lapsed != null && isOfTheLog(lapsed.written) && !(lived && isOfTheLog(old.written))) return;
        lapsed = new Step(old.written, old.dateMicros, old.micros, old.atMicros, true);
        hasLived = lived;
    }

    private boolean isOfTheLog(Stopwatch reading) {
        return applied != null && applied.run() == reading.run();
    }
}
