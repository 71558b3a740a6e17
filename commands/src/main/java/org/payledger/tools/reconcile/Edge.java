package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;
import org.payledger.tools.reconcile.Story.Basis;
import org.payledger.tools.reconcile.Story.Step;
import org.payledger.tools.reconcile.Verdict.Grade;

/** The start or the end of the period, and each way in which a part may then have stood at the processor. */
final class Edge {
    static final String ADD_EARLIER = "reconcile this period and earlier ones in one run";
    static final String ADD_LATER = "reconcile this period and later ones in one run";

    private static final long ANY_AMOUNT = Long.MAX_VALUE / 2;

    /**
     * @param steps how many of the story's steps lie before the edge
     * @param least the part's least net
     * @param verdict what follows from supposing this
     */
    record Standing(int steps, long least, long most, Verdict verdict) {}

    private final Period period;
    private final Story story;
    private final boolean isStart;
    private final long time;
    /** How many steps the ledger had heard of, or {@linkplain Period#timeOf puts} before the edge. */
    private final int heard;
    /** How many the processor may have booked, since news takes time. */
    private final int latest;
    /** The part's rows in the report on the other side, or null if the run lacks that. */
    private final @Nullable List<Row> beyond;

    /** Whether that report reaches past all that can have been booked of the part on its side. */
    private final boolean hasRest;

    /** Whether it is seen to reach as far back as a dispute that was opened just before the period may have been booked. */
    private final boolean hasLateDisputes;

    private Edge(Period period, Story story, boolean isStart, long lateness, String currency) {
        this.period = period;
        this.story = story;
        this.isStart = isStart;
        time = isStart ? period.from() : period.to();
        boolean madeBefore = story.opening != null && !story.steps.isEmpty() && period.timeOf(story.opening) < time;
        heard = Math.max(story.before(Step::first, time), madeBefore ? 1 : 0);
        latest = Math.max(heard, story.before(Step::first, time + lateness));
        Side side = isStart ? Side.PREVIOUS : Side.NEXT;
        hasRest = period.reach().passes(side, currency,
                isStart ? story.began() - period.lateness() : story.ended() + period.lateness());
        hasLateDisputes = hasRest || !isStart || period.reach().passes(side, currency, time - 2 * period.lateness());
        beyond = period.reports().contains(side)
                ? story.rowsOn(side)
                : null;
    }

    static Edge start(Period period, Story story, History history) {
        return new Edge(period, story, true, history.mayBeginBefore(period.from()) ? period.lateness() : 0,
                history.made.currency());
    }

    static Edge end(Period period, Story story, History history) {
        return new Edge(period, story, false, period.lateness(), history.made.currency());
    }

    /** The standing by the ledger's own times. */
    Standing asHeard() {
        int confirmed = story.before(Step::last, time);
        return after(heard, isStart && story.part != Part.CHARGE && confirmed < heard
                && story.before(Step::last, period.to()) > confirmed
                        ? Verdict.excused(
                                "it was requested before --from and confirmed after; it should be in an earlier report")
                        : Verdict.AGREES);
    }

    /** Every standing that the facts allow. */
    List<Standing> standings() {
        List<Standing> all = new ArrayList<>();
        for (int steps = announced(); steps <= latest; steps++) {
            all.add(steps == heard ? asHeard() : after(steps, shifted(steps)));
            addUnbooked(steps, all);
            addUnrecorded(steps, all);
        }
        addOvertaken(all);
        addUnheard(all);
        List<Row> rows = beyond;
        // The neighbour's own run may have taken such a row for another charge's.
        if (rows == null || rows.stream().anyMatch(story::mayBeOfSeveral)) return all;
        return all.stream().map(one -> one.verdict.grade() == Grade.EXCUSED && isBorneOut(one, all, rows)
                ? new Standing(one.steps, one.least, one.most, Verdict.AGREES)
                : one).toList();
    }

    /** Whether the neighbour's rows fit this standing, and could not be read by another with no more than an excuse. */
    private boolean isBorneOut(Standing excused, List<Standing> all, List<Row> rows) {
        if (story.part == Part.DISPUTE && excused.steps < heard && !hasLateDisputes) return false;
        int furthest = isStart ? 0 : story.steps.size();
        int nearest = hasRest ? furthest : isStart ? announced() : latest;
        if (!hasRest && rows.isEmpty() && (excused.steps != nearest || excused.least != story.netAfter(nearest)))
            return false;
        // Steps that cancel would fit a neighbour that has neither's row.
        if (isStart ? story.lacksReturn(nearest, excused.steps, rows) : story.lacksReturn(excused.steps, nearest, rows))
            return false;
        long net = rows.stream().mapToLong(Row::amount).sum();
        Set<Long> fitting = IntStream.rangeClosed(Math.min(nearest, furthest), Math.max(nearest, furthest))
                .mapToObj(far -> story.netAfter(far) + (isStart ? net : -net)).collect(Collectors.toSet());
        return fitting.contains(excused.least) && all.stream().noneMatch(other -> other.least != excused.least
                && other.verdict.grade() != Grade.UNDECIDED && fitting.contains(other.least));
    }

    private Standing after(int steps, Verdict verdict) {
        return new Standing(steps, story.netAfter(steps), story.netAfter(steps), verdict);
    }

    /** How many steps the processor had told of. It may announce a dispute shortly before it takes the money. */
    private int announced() {
        int confirmed = story.before(Step::last, time);
        return story.part == Part.DISPUTE && confirmed == 1
                ? story.before(Step::last, time - period.lateness())
                : confirmed;
    }

    /** The excuse for putting steps on the other side of the edge than the ledger's times do. */
    private Verdict shifted(int steps) {
        if (steps > heard) {
            if (isPresumed(steps) && !story.isNamedByItsRows()) return doubt("it may have been booked before");
            return excuse("the ledger heard of it just after --from; it should be in the report before",
                    "the ledger heard of it just after --to; it must not be in the next report too");
        }
        if (story.part == Part.CHARGE) {
            return excuse("it was made just before --from; it must not be in the report before too",
                    "it was made just before --to; it should be in the next report");
        }
        return story.part == Part.DISPUTE
                ? excuse("it was opened just before --from; it must not be in the report before too",
                        "it was opened just before --to; it should be in the next report")
                : excuse("it was requested before --from; it must not be in the report before too",
                        "the processor confirmed it after --to; it should be in a later report");
    }

    /** A notice does not say whether a charge that is under way, or a dispute that is open, has been booked. */
    private void addUnbooked(int steps, List<Standing> all) {
        if (steps == 0) return;
        long now = Math.max(time - 1, story.steps.get(steps - 1).first());
        for (long unbooked : story
                .sumsOf(IntStream.range(0, steps).filter(step -> story.steps.get(step).due() > now))) {
            long net = story.netAfter(steps) - unbooked;
            if (unbooked == 0 || (story.part == Part.CHARGE ? net < 0 : net > 0)) continue;
            // Only the row's own id and date show that a slow charge was booked just once.
            boolean shown = isStart && net == 0 && story.isNamedByItsRows() && story.count(Category.CHARGE) == 1
                    && story.rows.stream().allMatch(period::holds);
            all.add(new Standing(steps, net, net, shown
                    ? Verdict.excused("it was under way before --from and booked after; the report before lacks it")
                    : doubt("it may not have been booked by")));
        }
    }

    /** The facts lack the amount of some charges, and the return of any refund that may yet be paid again. */
    private void addUnrecorded(int steps, List<Standing> all) {
        if (isPresumed(steps)) {
            all.add(new Standing(steps, story.netAfter(steps - 1), ANY_AMOUNT,
                    doubt("it may have been booked for another amount before")));
        }
        // A refund that is back at present is a difference, whatever may become of it.
        if (story.mayReturnUnheard() && story.netAfter(steps) != 0 && time != Period.NO_END)
            all.add(new Standing(steps, 0, 0, doubt("it may have come back, and been waiting to be paid again at")));
    }

    /** The ledger keeps no total that a later one overtook, so a total heard of after the edge may lie across it. */
    private void addOvertaken(List<Standing> all) {
        int first = story.before(Step::first, time);
        for (int step = first; step < latest; step++) {
            if (story.steps.get(step).basis() != Basis.TOTAL) {
                first = step + 1;
                continue;
            }
            var nets = IntStream.rangeClosed(first, step + 1).mapToLong(story::netAfter).summaryStatistics();
            all.add(new Standing(isStart ? first : step + 1, nets.getMin(), nets.getMax() + story.uncaptured(),
                    doubt("it may have been booked in pieces on both sides of")));
        }
    }

    /** A debit that the ledger first heard of as collected looks like a late capture, but was booked when it was made. */
    private void addUnheard(List<Standing> all) {
        Clue.Learned opening = story.opening;
        if (latest > 0 || opening == null || opening.wholeChargeTime() == 0 || opening.charged() >= time) return;
        if (isStart && hasRest && beyond != null && beyond.isEmpty()) return;
        all.add(after(1,
                excuse("it was made before --from, and may have been booked then; it should be in an earlier report",
                        "the ledger heard of it after --to; it must not be in a later report too")));
    }

    private boolean isPresumed(int steps) {
        return steps > 0 && story.steps.get(steps - 1).basis() == Basis.PRESUMED;
    }

    private Verdict excuse(String atStart, String atEnd) {
        return Verdict.excused(isStart ? atStart : atEnd);
    }

    private Verdict doubt(String what) {
        if (isStart) return Verdict.undecided(what + " --from", ADD_EARLIER);
        return time == Period.NO_END
                ? Verdict.undecided(what + " now", "reconcile again when it has ended")
                : Verdict.undecided(what + " --to", ADD_LATER);
    }
}
