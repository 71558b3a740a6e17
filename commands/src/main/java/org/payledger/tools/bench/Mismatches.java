package org.payledger.tools.bench;

import java.util.ArrayList;
import java.util.List;
import org.payledger.tools.load.Response;

/**
 * What fails a run: wrong answers, and requests that were given up with their outcome still unknown. All are counted,
 * and the first few wrong answers are kept. Thread-safe.
 */
final class Mismatches {
    /** More would say nothing new. */
    static final int ENOUGH = 10;

    record Written(long wrong, long givenUp, List<String> first) {}

    private final List<String> first = new ArrayList<>();
    private long wrong;
    private long givenUp;

    synchronized void add(String what, Object answer) {
        if (answer instanceof Answer last && Response.retryable(last.status())) givenUp++;
        else if (wrong++ < ENOUGH) first.add(what + ", but got " + answer);
    }

    /**
     * A first answer may be marked as a replay during a fault, and at no other time. A step that had to send nothing
     * again has met no fault.
     */
    void judgeMarks(Tally step) {
        if (step.markedAsReplays > 0 && step.resends == 0) {
            add("expected no first answer to be marked as a replay while no node fails", step.markedAsReplays);
        }
    }

    synchronized Written written() {
        return new Written(wrong, givenUp, first());
    }

    /** Adds those of another generator. */
    synchronized void add(Written other) {
        wrong += other.wrong();
        givenUp += other.givenUp();
        other.first().stream().limit(Math.max(0, ENOUGH - first.size())).forEach(first::add);
    }

    synchronized long wrong() {
        return wrong;
    }

    synchronized long givenUp() {
        return givenUp;
    }

    /** Of both kinds. */
    synchronized long count() {
        return wrong + givenUp;
    }

    synchronized List<String> first() {
        return List.copyOf(first);
    }
}
