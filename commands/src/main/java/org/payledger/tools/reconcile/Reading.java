package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Edge.Standing;
import org.payledger.tools.reconcile.Story.Step;
import org.payledger.tools.reconcile.Verdict.Grade;

/**
 * One way to read a part: its rows lead from a standing at the period's start to one at its end. The net accounts for rows
 * that all go one way. A row that goes the other way could cancel a false one, so it needs a step of its own.
 */
record Reading(Period period, Story story, Standing start, Standing end) {
    private static final String ASK = "look up each of these rows at the processor";

    private record Failure(Attempt attempt, long amount) {}

    Verdict verdict() {
        long net = story.netOfRows();
        if (start.steps() > end.steps() || start.least() + net > end.most() || start.most() + net < end.least())
            return Verdict.DIFFERS;
        // A standing that departs from the steps may already hold the return.
        if (start.least() == story.netAfter(start.steps()) && story.lacksReturn(start.steps(), end.steps(), story.rows))
            return Verdict.DIFFERS;
        Verdict verdict = start.verdict().and(end.verdict()).and(switch (story.part) {
            case CHARGE -> failures().and(releases());
            case REFUND -> returns();
            case DISPUTE -> reinstatements();
            case TOTAL -> throw new IllegalStateException("the total has no story");
        });
        if (story.rows.isEmpty() && IntStream.range(start.steps(), end.steps()).anyMatch(story::mayBeBookedReturn)) {
            verdict = verdict.and(Verdict.undecided("it has failed, and has no rows though it may have been booked",
                    "look it up at the processor"));
        }
        // Where the ledger's times prove nothing, the rows' own dates count.
        return verdict.grade() == Grade.UNDECIDED && story.rows.stream().anyMatch(period::excludes)
                ? Verdict.DIFFERS
                : verdict;
    }

    /** An attempt fails once, and that takes back all that it had booked. */
    private Verdict failures() {
        if (story.count(Category.CHARGE_FAILURE) == 0) return Verdict.AGREES;
        List<Failure> heard = new ArrayList<>();
        for (int step = start.steps(); step < end.steps(); step++) {
            Attempt failed = story.steps.get(step).failed();
            if (failed != null) heard.add(new Failure(failed, -story.change(step)));
        }
        List<Row> unmatched = new ArrayList<>();
        for (Row row : story.rowsOf(Category.CHARGE_FAILURE)) {
            if (!take(heard, one -> one.amount == -row.amount() || one.attempt.wasSaidToBeFor(-row.amount())))
                unmatched.add(row);
        }
        // Once a charge with no id has ended, the failure of another attempt leaves no fact.
        boolean mayBeUnheard = story.attempts.stream().anyMatch(one -> one.id.isEmpty() && one.hasEnded());
        List<Row> charges = new ArrayList<>(story.rowsOf(Category.CHARGE));
        for (Row row : unmatched) {
            if (!take(heard, one -> !one.attempt.hasFirmAmount)
                    && !(mayBeUnheard && take(charges, charge -> mayUndo(row, charge)))) {
                return Verdict.DIFFERS;
            }
        }
        return unmatched.isEmpty()
                ? Verdict.AGREES
                : Verdict.undecided("the ledger cannot tell whether a charge of that amount failed in the period", ASK);
    }

    private static boolean mayUndo(Row failure, Row charge) {
        return charge.amount() == -failure.amount()
                && (charge.source().isEmpty() || failure.source().isEmpty()
                        || charge.source().equals(failure.source()));
    }

    /** A partial capture releases the rest of its charge. That is no fact, but follows from the charge's two amounts. */
    private Verdict releases() {
        if (story.count(Category.PARTIAL_CAPTURE_REVERSAL) == 0) return Verdict.AGREES;
        // A charge's only row cannot be one too many.
        boolean alone = story.count(Category.CHARGE) <= 1 + story.count(Category.CHARGE_FAILURE);
        boolean captures = end.steps() > start.steps() && end.most() > 0;
        List<Attempt> unreleased = new ArrayList<>(story.attempts);
        Verdict verdict = Verdict.AGREES;
        for (Row row : story.rowsOf(Category.PARTIAL_CAPTURE_REVERSAL)) {
            long rest = -row.amount();
            if (story.attempts.stream().allMatch(one -> one.claimed != 0 && rest >= one.claimed))
                return Verdict.DIFFERS;
            if (!captures || !take(unreleased,
                    one -> one.collected && (one.claimed == 0 ? alone : one.wasSaidToBeFor(one.captured + rest)))) {
                verdict = Verdict.undecided("no capture in the period accounts for a release of that amount", ASK);
            }
        }
        return verdict;
    }

    /** A refund may come back and be paid again, which is no step. Only its rows' dates can show that it did. */
    private Verdict returns() {
        // It cannot be back without having gone.
        if (start.steps() == 0 && story.netAfter(end.steps()) != 0 && story.rows.isEmpty()) return Verdict.DIFFERS;
        if (story.sum(Category.REFUND_FAILURE) <= story.returnedBetween(start.steps(), end.steps()))
            return Verdict.AGREES;
        if (start.steps() == end.steps() && story.netAfter(start.steps()) == 0) return Verdict.DIFFERS;
        boolean dated = story.rows.stream().allMatch(period::holds);
        Map<Long, Long> bySecond = new TreeMap<>();
        story.rows.forEach(row -> bySecond.merge(dated ? row.booked() : 0, row.amount(), Long::sum));
        long net = start.least();
        for (long change : bySecond.values()) {
            net += change;
            if (net != 0 && net != -story.amount) return Verdict.DIFFERS;
        }
        // A repeated row has the date of its original.
        if (bySecond.size() < story.rows.size())
            return Verdict.undecided("it may have come back and been paid again, but no dates put its rows in order",
                    ASK);
        if (start.steps() > story.before(Step::last, period.from()))
            return Verdict.undecided("its first payout may lie before --from, or be missing", Edge.ADD_EARLIER);
        if (story.returnedBetween(end.steps(), story.before(Step::first, period.to() + period.lateness())) > 0)
            return Verdict.undecided("its return may be the failure that was heard of just after --to", Edge.ADD_LATER);
        return Verdict.AGREES;
    }

    /** The ledger may have held and given back what was never withdrawn, so some of its returns may have no rows. */
    private Verdict reinstatements() {
        long returned = story.sum(Category.DISPUTE_REVERSAL);
        long most = story.returnedBetween(start.steps(), end.steps());
        if (returned > most) return Verdict.DIFFERS;
        long booked = IntStream.range(start.steps(), end.steps()).filter(story::isBookedReturn)
                .mapToLong(story::change).sum();
        if (returned == 0 && booked > 0) return Verdict.DIFFERS;
        IntStream others = IntStream.range(start.steps(), end.steps())
                .filter(step -> story.change(step) > 0 && !story.isBookedReturn(step));
        return returned == most || story.sumsOf(others).contains(returned - booked)
                ? Verdict.AGREES
                : Verdict.undecided("less came back than the ledger heard of, and less may have been withdrawn", ASK);
    }

    /** Removes the first that fits, and says whether there was one. */
    private static <T> boolean take(List<T> from, Predicate<T> fits) {
        for (var each = from.iterator(); each.hasNext();) {
            if (fits.test(each.next())) {
                each.remove();
                return true;
            }
        }
        return false;
    }
}
