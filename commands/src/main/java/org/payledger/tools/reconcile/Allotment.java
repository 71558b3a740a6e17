package org.payledger.tools.reconcile;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.payledger.tools.reconcile.Clue.Row;

/**
 * Shares a payment's rows out among its charges, each of which must match by itself, so that no errors cancel. A row that
 * names none of them is tried with each.
 *
 * @param charges by their ids, and with no rows
 */
record Allotment(Map<String, Story> charges, Function<Story, Verdict> judge) {
    private static final int MOST_WAYS = 4096;
    private static final Verdict NEEDS_IDS = Verdict
            .undecided("its rows do not say which of its charges they belong to", "give each row its source_id");

    /** The verdict of the best way. */
    Verdict of(Story all) {
        List<Row> rows = Stream.concat(all.rows.stream(), all.neighbours.stream()).toList();
        long unnamed = rows.stream().filter(row -> !charges.containsKey(row.source())).count();
        double ways = Math.pow(charges.size(), (double) unnamed);
        if (ways == 1) return best(rows);
        Verdict ofSum = judge.apply(all);
        if (ways > MOST_WAYS) return ofSum.and(NEEDS_IDS);
        // A neighbouring run may give a row to another charge, so only the sum shows that none has served twice.
        return best(rows).and(ofSum.grade() == Verdict.Grade.DIFFERS ? NEEDS_IDS : ofSum);
    }

    private Verdict best(List<Row> rows) {
        List<Story> stories = List.copyOf(charges.values());
        Verdict best = Verdict.DIFFERS;
        for (int way = 0; best.grade() != Verdict.Grade.AGREES && allot(rows, stories, way); way++) {
            best = best.or(stories.stream().map(judge).reduce(Verdict.AGREES, Verdict::and));
        }
        return best;
    }

    /** The digits of a way's number choose the charges of the unnamed rows. Returns false if it has too many digits. */
    private boolean allot(List<Row> rows, List<Story> stories, int way) {
        for (Story story : stories) {
            story.rows.clear();
            story.neighbours.clear();
        }
        int digits = way;
        for (Row row : rows) {
            charges.getOrDefault(row.source(), stories.get(digits % stories.size())).add(row);
            if (!charges.containsKey(row.source())) digits /= stories.size();
        }
        return digits == 0;
    }
}
