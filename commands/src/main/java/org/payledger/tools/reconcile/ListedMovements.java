package org.payledger.tools.reconcile;

import org.payledger.tools.reconcile.Clue.Side;
import org.payledger.tools.reconcile.Story.Step;
import org.payledger.tools.reconcile.Verdict.Grade;

/** Compares the number of a dispute's rows with the number of its movements that the processor has listed. */
final class ListedMovements {
    private static final String TOO_FEW = "the processor has listed more of its movements than the report has";

    private ListedMovements() {}

    static Verdict verdict(Period period, Story story) {
        long beforeStart = story.movementsBefore(period.from());
        long beforeEnd = story.movementsBefore(period.to());
        boolean older = story.before(Step::first, period.from() + period.lateness()) > 0;
        // A withdrawal of what the ledger already holds is no fact, so one more movement may lie before the period.
        long lacking = beforeEnd - beforeStart - (older ? 1 : 0) - story.rows.size();
        if (lacking <= 0) return Verdict.AGREES;
        long nearStart = story.movementsBefore(period.from() + period.lateness()) - beforeStart;
        long nearEnd = beforeEnd - story.movementsBefore(period.to() - period.lateness());
        if (lacking <= shown(story, Side.PREVIOUS, nearStart) + shown(story, Side.NEXT, nearEnd)) return Verdict.AGREES;
        if (lacking <= possible(period, story, Side.PREVIOUS, nearStart) + possible(period, story, Side.NEXT, nearEnd))
            return Verdict.excused("a movement was listed close to an edge; it should be in the neighbouring report");
        return older ? Verdict.undecided(TOO_FEW, Edge.ADD_EARLIER) : new Verdict(Grade.DIFFERS, TOO_FEW);
    }

    /** How many of the movements that were listed near an edge the report beyond it has. */
    private static long shown(Story story, Side side, long near) {
        return Math.min(near, story.rowsOn(side).size());
    }

    private static long possible(Period period, Story story, Side side, long near) {
        return period.reports().contains(side) ? shown(story, side, near) : near;
    }
}
