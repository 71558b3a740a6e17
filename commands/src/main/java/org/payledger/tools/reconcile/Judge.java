package org.payledger.tools.reconcile;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Difference.Amount;
import org.payledger.tools.reconcile.Difference.Finding;
import org.payledger.tools.reconcile.Edge.Standing;
import org.payledger.tools.reconcile.Story.Step;
import org.payledger.tools.reconcile.Verdict.Grade;

/**
 * Compares one payment's rows with its facts, and its facts with its entries. Times are in microseconds.
 *
 * <p>The facts leave open how a part stood at each {@link Edge} of the period. Each pair of standings gives a
 * {@link Reading} of its rows, and the part gets the {@link Verdict} of the best. So it agrees only if each row is
 * accounted for, differs only if nothing that the facts leave open explains it, and is otherwise undecided.
 */
record Judge(Period period) {
    private static final String NO_FAILURE = "the ledger has heard of no failure";

    Judge(long from, long to, long lateness) {
        this(new Period(from, to, lateness));
    }

    List<Difference> judge(List<Clue> clues) {
        List<Row> all = Clue.only(Row.class, clues);
        List<Row> rows = new ArrayList<>(all);
        rows.removeIf(row -> !row.isOwn());
        List<Made> made = Clue.only(Made.class, clues);
        if (made.isEmpty()) return rows.stream().map(Difference::unknown).toList();
        List<Learned> facts = Clue.only(Learned.class, clues);
        facts.sort(Comparator.comparingLong(Learned::time));
        var differences = new ArrayList<Difference>(0);
        for (Row row : rows) {
            if (row.category() == Category.OTHER)
                differences.add(Difference.of(row, "the ledger knows no such movement"));
        }
        rows.removeIf(row -> row.category() == Category.OTHER);
        all.removeIf(row -> row.category() == Category.OTHER);
        var history = new History(made.getFirst(), facts, all);
        for (Story story : history.stories()) {
            Difference difference = compare(history, story);
            if (difference != null) differences.add(difference);
        }
        boolean excess = history.implied() < 0 && history.posted() == 0;
        // Otherwise a part that differs has already told why.
        if (excess || (history.posted() != history.implied()
                && differences.stream().noneMatch(one -> one.finding().isMismatch()))) {
            String currency = history.made.currency();
            differences.add(new Difference(Finding.DIFFERS, history.made.payment(), Part.TOTAL, "",
                    new Amount(history.implied(), currency), new Amount(history.posted(), currency), places(rows),
                    excess
                            ? "its refunds and disputes took more than it brought in, and the ledger moves no more than that"
                            : "over the payment's whole life, its entries do not add up to its charges, refunds and disputes"));
        }
        return differences;
    }

    private static List<Place> places(List<Row> rows) {
        return rows.stream().map(Row::place).sorted(Comparator.comparingInt(Place::file).thenComparingLong(Place::line))
                .toList();
    }

    private @Nullable Difference compare(History history, Story story) {
        Made made = history.made;
        String currency = made.currency();
        String fault = "";
        for (Row row : story.rows) {
            if (!row.currency().equals(made.currency())) currency = row.currency();
            if (fault.isEmpty()) fault = fault(history, story, row);
        }
        int start = story.before(Step::first, period.from());
        int end = story.before(Step::first, period.to());
        long expected = story.netAfter(end) - story.netAfter(start);
        if (story.restated && (end > start || !story.rows.isEmpty())) fault = "the ledger was told two amounts for it";
        Verdict verdict = fault.isEmpty() && currency.equals(made.currency()) && (story.known || story.rows.isEmpty())
                ? verdict(history, story, expected)
                : new Verdict(Grade.DIFFERS, fault);
        Finding finding = switch (verdict.grade()) {
            case AGREES -> null;
            case EXCUSED -> Finding.EXCUSED;
            case UNDECIDED -> Finding.UNDECIDED;
            case DIFFERS -> story.rows.isEmpty()
                    ? Finding.MISSING_IN_REPORT
                    : story.known ? Finding.DIFFERS : Finding.MISSING_IN_LEDGER;
        };
        if (finding == null) return null;
        return new Difference(finding, made.payment(), story.part, story.subject,
                story.rows.isEmpty() ? null : new Amount(story.netOfRows(), currency),
                story.known ? new Amount(expected, made.currency()) : null, places(story.rows), verdict.reason());
    }

    private Verdict verdict(History history, Story story, long expected) {
        Function<Story, Verdict> judge = one -> bestReading(one, history);
        Map<String, Story> charges = history.chargesIn(story);
        Verdict verdict = charges.isEmpty() ? judge.apply(story) : new Allotment(charges, judge).of(story);
        if (verdict.grade() != Grade.AGREES && isConvertedInPieces(story) && expected > 0) {
            // Each row gives the whole charge's amount, so only a charge that lies within the period is proved.
            return expected == story.net()
                    ? Verdict.AGREES
                    : Verdict.excused(
                            "a converted charge's rows give only its total, and it was captured in several periods");
        }
        if (verdict.grade() != Grade.DIFFERS) return verdict.and(ListedMovements.verdict(period, story));
        if (story.rows.stream().anyMatch(row -> isUnheardFailure(history, row)))
            return new Verdict(Grade.DIFFERS, NO_FAILURE);
        if (story.netOfRows() != expected) return verdict;
        return new Verdict(Grade.DIFFERS, story.lacksReturn(0, story.steps.size(), story.rows)
                ? "it was booked and then undone, and the report lacks both rows"
                : "the ledger has no such reversal in the period, or a row is repeated");
    }

    private Verdict bestReading(Story story, History history) {
        Edge start = Edge.start(period, story, history);
        Edge end = Edge.end(period, story, history);
        Verdict best = new Reading(period, story, start.asHeard(), end.asHeard()).verdict();
        if (best.grade() == Grade.AGREES) return best;
        List<Standing> ends = end.standings();
        for (Standing first : start.standings()) {
            for (Standing last : ends) {
                best = best.or(new Reading(period, story, first, last).verdict());
            }
        }
        return best;
    }

    /** What is wrong with a row in any reading, or empty. */
    private String fault(History history, Story story, Row row) {
        Category category = row.category();
        if (row.amount() != 0 && Long.signum(row.amount()) != category.sign) {
            return "a " + Difference.words(category) + " must be " + (category.sign > 0 ? "positive" : "negative");
        }
        if (history.areNamed() && isUnheardFailure(history, row)) return NO_FAILURE;
        // Only a charge is booked in pieces, and only a dispute comes back in part.
        if (story.known && story.part != Part.CHARGE && (category == Category.DISPUTE_REVERSAL
                ? row.amount() > story.amount
                : !story.mayHaveTaken(Math.abs(row.amount())))) {
            return "a row has another amount";
        }
        // Further from an edge the ledger's own times decide, so a report's dates need not be trusted.
        return period.narrowlyExcludes(row)
                ? "a row was booked outside the period, at " + Instant.EPOCH.plus(row.booked(), ChronoUnit.MICROS)
                : "";
    }

    private static boolean isUnheardFailure(History history, Row row) {
        return row.category() == Category.CHARGE_FAILURE && !history.hasFailure(row.source());
    }

    private static boolean isConvertedInPieces(Story story) {
        return story.part == Part.CHARGE && !story.rows.isEmpty()
                && story.rows.stream().allMatch(row -> !row.conversion().isEmpty() && row.amount() == story.net())
                && story.rows.stream().allMatch(row -> row.source().equals(story.rows.getFirst().source()))
                && (story.rows.size() == 1 || !story.rows.getFirst().source().isEmpty())
                && story.rows.stream().map(Row::conversion).distinct().count() == story.rows.size();
    }
}
