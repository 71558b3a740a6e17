package org.payledger.tools.chaos.check;

import static java.util.Objects.requireNonNull;
import static org.payledger.tools.chaos.check.Promise.AFFORDABLE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Window;

/**
 * Debits that callers asked for must have been affordable together. A balance cannot show this, since loans keep it above
 * zero, and nor can a look at each debit alone, since any one of a race could have come first.
 *
 * <p>Take the debits that had been answered by some time. One of them took effect last, at an instant after all had been
 * sent. The account's own money at that instant must cover them all. Every doubt is settled in the ledger's favour: a credit
 * counts from the earliest that it could have come, and a debit that the processor made only from the latest.
 */
record AffordabilityCheck(Books books, Outcomes outcomes, Findings findings) {
    private record Debit(long amount, Window window, Step step) {}

    void run() {
        for (String account : books.accounts()) {
            if (!Books.mayBeNegative(account)) check(account);
        }
    }

    private void check(String account) {
        List<Debit> debits = new ArrayList<>();
        NavigableMap<Long, Long> means = new TreeMap<>(Map.of(Long.MIN_VALUE, outcomes.creditLimit(account)));
        for (List<Step> steps : books.steps(account)) {
            long free = 0;
            for (Step step : steps) {
                // A loan and its repayment change the balance and the debt alike, and so count for nothing here.
                long change = step.free() - free;
                free = step.free();
                Outcome request = outcomes.byTransaction().get(step.commit().transaction().id());
                if (change < 0 && request != null && books.isVoluntary(account, step)) {
                    debits.add(new Debit(-change, request.window(), step));
                } else if (change != 0) {
                    Window window = step.commit().window();
                    means.merge(change > 0 ? window.start() : window.end(), change, Math::addExact);
                }
            }
        }
        long total = 0;
        for (Map.Entry<Long, Long> change : means.entrySet()) {
            total += change.getValue();
            change.setValue(total);
        }
        debits.sort(Comparator.comparingLong(debit -> debit.window().end()));
        long spent = 0;
        long allSent = 0;
        for (Debit debit : debits) {
            spent += debit.amount();
            allSent = Math.max(allSent, debit.window().start());
            long lacking = lacking(spent, means, new Window(allSent, debit.window().end()));
            if (!findings.expect(AFFORDABLE, lacking <= 0,
                    () -> account + " spent at least " + lacking + " more than it had, by the end of " + debit))
                return;
        }
    }

    /** What the means lacked at the best instant of the window, or nothing positive if they sufficed at any. */
    private static long lacking(long spent, NavigableMap<Long, Long> means, Window window) {
        long lacking = Long.MAX_VALUE;
        long from = requireNonNull(means.lowerKey(window.start()));
        for (long available : means.subMap(from, true, window.end(), true).values()) {
            lacking = Math.min(lacking, spent - available);
            if (lacking <= 0) break;
        }
        return lacking;
    }
}
