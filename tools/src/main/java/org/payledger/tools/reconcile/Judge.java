package org.payledger.tools.reconcile;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Difference.Amount;
import org.payledger.tools.reconcile.Difference.Finding;

/**
 * Compares one payment's rows with its history. Times are in microseconds.
 *
 * <p>A part passes through up to three stages: nothing moved, money moved, money came back. The ledger hears of each
 * after the processor has booked it. So what it learned within {@code lateness} after the period's end may still be in
 * this report, and what it learned as soon after the start may have been in the one before.
 */
record Judge(long from, long to, long lateness) {
    private static final int MOVED = 1;

    /**
     * What was found for one payment.
     *
     * @param excused parts left out of the report that may belong to the one before
     */
    record Verdict(List<Difference> differences, int excused) {}

    private record Name(Part part, String subject) {}

    private static final class Story {
        final List<Row> rows = new ArrayList<>(1);
        long amount;
        long movedAt = Long.MAX_VALUE;
        long undoneAt = Long.MAX_VALUE;

        int stageBefore(long time) {
            return (movedAt < time ? 1 : 0) + (undoneAt < time ? 1 : 0);
        }

        long netBetween(int start, int end) {
            return (end == MOVED ? amount : 0) - (start == MOVED ? amount : 0);
        }
    }

    Verdict judge(List<Clue> clues) {
        Made made = null;
        Map<Name, Story> stories = new LinkedHashMap<>();
        Story charge = story(stories, Part.CHARGE, "");
        for (Clue clue : clues) {
            switch (clue) {
                case Row row -> story(stories, row.part(), row.subject()).rows.add(row);
                case Made payment -> made = payment;
                case Learned fact -> {
                    Story story = story(stories, fact.part(), fact.subject());
                    story.amount = Math.min(story.amount, -fact.amount());
                    story.movedAt = Math.min(story.movedAt, fact.time());
                    if (fact.undone()) story.undoneAt = Math.min(story.undoneAt, fact.time());
                    charge.movedAt = Math.min(charge.movedAt, fact.time());
                }
            }
        }
        if (made == null) {
            return new Verdict(stories.values().stream().flatMap(story -> story.rows.stream()).map(Difference::unknown)
                    .toList(), 0);
        }
        charge.amount = made.amount();
        var differences = new ArrayList<Difference>(0);
        int excused = 0;
        for (Map.Entry<Name, Story> part : stories.entrySet()) {
            Story story = part.getValue();
            Difference difference = compare(made, part.getKey(), story);
            if (difference != null) differences.add(difference);
            else if (story.rows.isEmpty() && expected(story) != 0) excused++;
        }
        return new Verdict(differences, excused);
    }

    private static Story story(Map<Name, Story> stories, Part part, String subject) {
        return stories.computeIfAbsent(new Name(part, subject), _ -> new Story());
    }

    private long expected(Story story) {
        return story.netBetween(story.stageBefore(from), story.stageBefore(to));
    }

    private @Nullable Difference compare(Made made, Name name, Story story) {
        long net = 0;
        String currency = made.currency();
        boolean rowsFit = true;
        for (Row row : story.rows) {
            net += row.amount();
            if (!row.currency().equals(made.currency())) currency = row.currency();
            // Only a charge may be booked in pieces, as in a partial capture.
            rowsFit &= name.part == Part.CHARGE || Math.abs(row.amount()) == Math.abs(story.amount);
        }
        if (rowsFit && currency.equals(made.currency()) && explains(made, story, net)) return null;
        boolean known = story.movedAt != Long.MAX_VALUE;
        return new Difference(
                story.rows.isEmpty() ? Finding.MISSING_IN_REPORT : known ? Finding.DIFFERS : Finding.MISSING_IN_LEDGER,
                made.payment(), name.part, name.subject, story.rows.isEmpty() ? null : new Amount(net, currency),
                known ? new Amount(expected(story), made.currency()) : null,
                story.rows.stream().map(Row::line).sorted().toList());
    }

    private boolean explains(Made made, Story story, long net) {
        int latestStart = made.time() >= from ? 0 : story.stageBefore(from + lateness);
        for (int start = story.stageBefore(from); start <= latestStart; start++) {
            for (int end = Math.max(start, story.stageBefore(to)); end <= story.stageBefore(to + lateness); end++) {
                if (story.netBetween(start, end) == net) return true;
            }
        }
        return false;
    }
}
