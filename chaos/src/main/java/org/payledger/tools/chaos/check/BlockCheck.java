package org.payledger.tools.chaos.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Window;

/** A block binds every request that begins after its answer. Clients send an account's updates one after another. */
record BlockCheck(Outcomes outcomes, Map<String, List<Outcome>> updates, Books books, Findings findings) {
    BlockCheck(Outcomes outcomes, Books books, Findings findings) {
        this(outcomes, updatesIn(outcomes), books, findings);
    }

    void run() {
        updates.forEach((account, sequence) -> books.steps(account).forEach(steps -> {
            long free = 0;
            for (Books.Step step : steps) {
                Operation cause = step.commit().cause();
                Outcome request = outcomes.byTransaction().get(step.commit().transaction().id());
                boolean debits = cause instanceof Operation.Capture ? step.amount() < 0 : step.free() < free;
                free = step.free();
                if (request == null || !debits || !isRefusable(cause)) continue;
                findings.expect(Promise.BLOCKS, couldHave(false, sequence, request.window()),
                        () -> account + " was blocked throughout " + request);
            }
        }));
    }

    static boolean isRefusable(@Nullable Operation operation) {
        return operation instanceof Operation.Keyed keyed && keyed.funds() != Operation.Funds.OWE
                && !(keyed instanceof Operation.Refund);
    }

    boolean couldBeBlocked(String account, Window window) {
        return couldHave(true, updates.getOrDefault(account, List.of()), window);
    }

    private static Map<String, List<Outcome>> updatesIn(Outcomes outcomes) {
        return outcomes.keyed().stream()
                .filter(outcome -> outcome.operation() instanceof Operation.SetStatus && outcome.reply().succeeded())
                .sorted(Comparator.comparingLong(outcome -> outcome.window().start()))
                .collect(Collectors.groupingBy(outcome -> ((Operation.SetStatus) outcome.operation()).account()));
    }

    /** Each status may hold from when its update was sent until the next one was answered. */
    private static boolean couldHave(boolean blocked, List<Outcome> sequence, Window window) {
        boolean could = !blocked;
        for (Outcome update : sequence) {
            boolean sets = ((Operation.SetStatus) update.operation()).blocked() == blocked;
            if (update.window().before(window)) could = sets;
            else if (!window.before(update.window())) could |= sets;
        }
        return could;
    }
}
