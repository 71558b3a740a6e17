package org.payledger.tools.reconcile;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Difference.Amount;
import org.payledger.tools.reconcile.Difference.Finding;
import org.payledger.tools.reconcile.History.Attempt;
import org.payledger.tools.reconcile.Story.Step;

/**
 * Compares one payment's rows with its facts, and its facts with its entries. Times are in microseconds.
 *
 * <p>The ledger hears of each step after the processor has booked it. So what it learned within {@code lateness} after
 * the period's end may still be in this report, and what it learned as soon after the start may have been in the one
 * before. Neither report can prove that, so each such match is named.
 *
 * @param to {@link #NO_END} if the report runs up to the present
 */
record Judge(long from, long to, long lateness) {
    static final long NO_END = Long.MAX_VALUE / 2;

    private static final long SECOND = 1_000_000;

    List<Difference> judge(List<Clue> clues) {
        List<Row> rows = only(Row.class, clues);
        List<Made> made = only(Made.class, clues);
        if (made.isEmpty()) return rows.stream().map(Difference::unknown).toList();
        List<Learned> facts = only(Learned.class, clues);
        facts.sort(Comparator.comparingLong(Learned::time));
        var differences = new ArrayList<Difference>(0);
        for (Row row : rows) {
            if (row.category() == Category.OTHER)
                differences.add(Difference.of(row, "the ledger knows no such movement"));
        }
        rows.removeIf(row -> row.category() == Category.OTHER);
        var history = new History(made.getFirst(), facts, rows);
        for (Story story : history.stories()) {
            Difference difference = compare(history, story);
            if (difference != null) differences.add(difference);
        }
        boolean excess = history.implied() < 0 && history.posted() == 0;
        // Otherwise a part that differs has already told why.
        if (excess || (history.posted() != history.implied()
                && differences.stream().allMatch(one -> one.finding() == Finding.EXCUSED))) {
            String currency = history.made.currency();
            differences.add(new Difference(Finding.DIFFERS, history.made.payment(), Part.TOTAL, "",
                    new Amount(history.implied(), currency), new Amount(history.posted(), currency), places(rows),
                    excess
                            ? "its refunds and disputes took more than it brought in, and the ledger moves no more than that"
                            : "over the payment's whole life, its entries do not add up to its charges, refunds and disputes"));
        }
        return differences;
    }

    private static <T extends Clue> List<T> only(Class<T> type, List<Clue> clues) {
        List<T> found = new ArrayList<>(2);
        for (Clue clue : clues) {
            if (type.isInstance(clue)) found.add(type.cast(clue));
        }
        return found;
    }

    private static List<Place> places(List<Row> rows) {
        return rows.stream().map(Row::place).sorted(Comparator.comparingInt(Place::file).thenComparingLong(Place::line))
                .toList();
    }

    /** How many of the first steps came before a time. */
    private static int before(Story story, ToLongFunction<Step> when, long time) {
        int count = 0;
        while (count < story.steps.size() && when.applyAsLong(story.steps.get(count)) < time) {
            count++;
        }
        return count;
    }

    private @Nullable Difference compare(History history, Story story) {
        Made made = history.made;
        long net = 0;
        String currency = made.currency();
        String fault = "";
        for (Row row : story.rows) {
            net += row.amount();
            if (!row.currency().equals(made.currency())) currency = row.currency();
            if (fault.isEmpty()) fault = fault(history, story, row);
        }
        int start = before(story, Step::first, from);
        int end = before(story, Step::first, to);
        long expected = story.netAfter(end) - story.netAfter(start);
        if (story.restated && (end > start || !story.rows.isEmpty())) fault = "the ledger was told two amounts for it";
        Finding finding = story.rows.isEmpty()
                ? Finding.MISSING_IN_REPORT
                : story.known ? Finding.DIFFERS : Finding.MISSING_IN_LEDGER;
        String reason = fault;
        if (fault.isEmpty() && currency.equals(made.currency()) && (story.known || story.rows.isEmpty())) {
            if (fits(story, start, end) && (story.part != Part.CHARGE
                    || history.attempts().stream().allMatch(this::matches))) {
                // The ledger's times cannot say in which period a refund was booked that was requested before this one.
                int confirmedBefore = before(story, Step::last, from);
                if (confirmedBefore >= start || before(story, Step::last, to) == confirmedBefore) return null;
                reason = "it was requested before --from and confirmed after; it should be in an earlier report";
            } else if (isConvertedInPieces(story) && expected > 0) {
                // Each row gives the whole charge's amount, so only a charge that lies within the period is proved.
                if (expected == story.net()) return null;
                reason = "a converted charge's rows give only its total, and it was captured in several periods";
            } else {
                reason = story.part == Part.CHARGE ? excuseCharge(history, story) : excuse(history, story);
            }
            if (!reason.isEmpty()) finding = Finding.EXCUSED;
            else if (net == expected) reason = "the ledger has no such reversal in the period, or a row is repeated";
        }
        return new Difference(finding, made.payment(), story.part, story.subject,
                story.rows.isEmpty() ? null : new Amount(net, currency),
                story.known ? new Amount(expected, made.currency()) : null, places(story.rows), reason);
    }

    /**
     * Whether the rows fit the steps from one up to another. A refund may come back and be paid again, which is no step.
     * Its rows may begin with such a return only if it was confirmed before the period, or they may lack its payout.
     * Nor may the ledger have heard of a further failure just after the period, since the return may be that one.
     */
    private boolean fits(Story story, int start, int end) {
        return story.isBookedBy(start, end) || (story.part == Part.REFUND && start <= before(story, Step::last, from)
                && story.returnedBetween(end, before(story, Step::first, to + lateness)) == 0
                && isDatedWithin(story) && story.isPaidInTurns(start, end));
    }

    /** What is wrong with a row whatever the net, or empty. */
    private String fault(History history, Story story, Row row) {
        Category category = row.category();
        if (row.amount() != 0 && Long.signum(row.amount()) != category.sign) {
            return "a " + Difference.words(category) + " must be " + (category.sign > 0 ? "positive" : "negative");
        }
        if (category == Category.CHARGE_FAILURE && !history.hasFailure(row.source()))
            return "the ledger has heard of no failure";
        if (!history.mayHaveReversed(row)) return "a row has another amount";
        // Only a charge is booked in pieces, and only a dispute comes back in part.
        if (story.known && story.part != Part.CHARGE && (category == Category.DISPUTE_REVERSAL
                ? row.amount() > story.amount
                : !story.mayHaveTaken(Math.abs(row.amount())))) {
            return "a row has another amount";
        }
        // Further from an edge the ledger's own times decide, so a report's dates need not be trusted.
        boolean early = row.booked() + SECOND <= from && row.booked() + SECOND > from - lateness;
        boolean late = row.booked() >= to && row.booked() < to + lateness;
        return row.booked() != 0 && (early || late)
                ? "a row was booked outside the period, at " + Instant.EPOCH.plus(row.booked(), ChronoUnit.MICROS)
                : "";
    }

    /** How a charge's net could be right, or empty. If its attempts can be told apart, each needs an excuse of its own. */
    private String excuseCharge(History history, Story charge) {
        List<Attempt> attempts = history.attempts();
        if (attempts.isEmpty()) {
            String reason = excuse(history, charge);
            return reason.isEmpty() ? excuse(history, history.chargeAsBooked()) : reason;
        }
        List<String> reasons = new ArrayList<>();
        for (Attempt attempt : attempts) {
            if (matches(attempt)) continue;
            String reason = excuse(history, attempt.story());
            reasons.add(reason.isEmpty() ? excuseLateBooking(attempt) : reason);
        }
        return reasons.isEmpty() || reasons.contains("") ? "" : reasons.getFirst();
    }

    private boolean matches(Attempt attempt) {
        Story own = attempt.story();
        return own.isBookedBy(before(own, Step::first, from), before(own, Step::first, to));
    }

    /** A processor may book a slow charge days after it began. Only the rows' own dates show that it did so only once. */
    private String excuseLateBooking(Attempt attempt) {
        Story own = attempt.story();
        List<Row> taken = own.rows.stream().filter(row -> row.category() == Category.CHARGE).toList();
        if (attempt.ended() < from || taken.size() != 1 || !isDatedWithin(own)) return "";
        String late = "it was under way before --from and booked after; the report before lacks it";
        int ledgersEnd = before(own, Step::first, to);
        if (own.isBookedBy(0, ledgersEnd)) return late;
        // Rows that cancel have the right net whatever their amount.
        if (own.rows.size() > 1 && taken.getFirst().amount() != own.netAfter(ledgersEnd)) return "";
        return IntStream.rangeClosed(ledgersEnd + 1, before(own, Step::first, to + lateness))
                .anyMatch(end -> own.isBookedBy(0, end))
                        ? late + "; the ledger heard of its end just after --to, which must not be in the next report too"
                        : "";
    }

    /** Whether each row's own date puts it in the period. */
    private boolean isDatedWithin(Story story) {
        return story.rows.stream()
                .allMatch(row -> row.booked() != 0 && row.booked() + SECOND > from && row.booked() < to);
    }

    private static boolean isConvertedInPieces(Story story) {
        return story.part == Part.CHARGE && !story.rows.isEmpty()
                && story.rows.stream().allMatch(row -> !row.conversion().isEmpty() && row.amount() == story.net())
                && story.rows.stream().allMatch(row -> row.source().equals(story.rows.getFirst().source()))
                && (story.rows.size() == 1 || !story.rows.getFirst().source().isEmpty())
                && story.rows.stream().map(Row::conversion).distinct().count() == story.rows.size();
    }

    /** A processor may announce a dispute shortly before it takes the money. */
    private int surelyBookedBefore(Story story, long time) {
        int confirmed = before(story, Step::last, time);
        return story.part == Part.DISPUTE && confirmed == 1 ? before(story, Step::last, time - lateness) : confirmed;
    }

    /** How the net could be right although the ledger's times put other steps in the period, or empty. */
    private String excuse(History history, Story story) {
        int ledgersEnd = before(story, Step::first, to);
        int latestStart = history.mayBeginBefore(from) ? before(story, Step::first, from + lateness) : 0;
        for (int start = surelyBookedBefore(story, from); start <= latestStart; start++) {
            for (int end = Math.max(start, surelyBookedBefore(story, to)); end <= before(story, Step::first,
                    to + lateness); end++) {
                if (!fits(story, start, end)) continue;
                int ledgersStart = before(story, Step::first, from);
                if (start > ledgersStart)
                    return "the ledger heard of it just after --from; it should be in the report before";
                if (end > ledgersEnd)
                    return "the ledger heard of it just after --to; it must not be in the next report too";
                if (story.part == Part.DISPUTE) {
                    return start < ledgersStart
                            ? "it was opened just before --from; it must not be in the report before too"
                            : "it was opened just before --to; it should be in the next report";
                }
                return start < ledgersStart
                        ? "it was requested before --from; it must not be in the report before too"
                        : "the processor confirmed it after --to; it should be in a later report";
            }
        }
        return "";
    }
}
