package org.payledger.tools.chaos.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.PayoutTerms;
import org.payledger.tools.chaos.history.Window;

/**
 * Payout terms, from the feed alone. Clients send an account's terms one after another, so the times of their records tell on
 * which days a request between two of them can have been decided. Sums are in ten-thousandths of a unit.
 */
final class TermsCheck {
    private static final long WHOLE = 10_000;
    private static final PayoutTerms NONE = new PayoutTerms(0, 0, 0);

    /** Terms that were set within a window, on a ledger day. */
    private record Update(PayoutTerms terms, Window window, long day) {}

    /** Terms as they apply on one day. */
    private record Rule(PayoutTerms terms, long today) {
        boolean delays(long day) {
            return Math.max(0, today - day) < terms.delayDays();
        }

        long weight(long day) {
            return delays(day) ? WHOLE : Math.max(0, today - day) < terms.reserveDays() ? terms.reserveBps() : 0;
        }
    }

    private record Debit(long amount, Window window, long day) {}

    /** Any other change of what an account has free. */
    private record Change(Step before, Step after) {}

    private final Books books;
    private final Outcomes outcomes;
    private final Findings findings;
    private final Map<String, List<Update>> updates = new HashMap<>();
    /** A partition's sales by day, after each step of an account that has had terms. */
    private final IdentityHashMap<Step, Map<Long, Long>> sales = new IdentityHashMap<>();

    TermsCheck(Journal journal, Books books, Payments payments, Outcomes outcomes, Findings findings) {
        this.books = books;
        this.outcomes = outcomes;
        this.findings = findings;
        for (Commit commit : journal.commits()) {
            if (commit.cause() instanceof Operation.SetTerms set) {
                updates.computeIfAbsent(set.account(), _ -> new ArrayList<>())
                        .add(new Update(set.terms(), commit.window(), dayOf(commit)));
            }
        }
        updates.forEach((account, sequence) -> {
            sequence.sort(Comparator.comparingLong(update -> update.window().start()));
            books.steps(account).forEach(steps -> countSales(account, steps, payments));
        });
    }

    boolean limits(String account) {
        return updates.containsKey(account);
    }

    /** The least that can have been payable within a window, under any terms that a request may have met. */
    long leastPayable(String account, Window request, Window window) {
        long least = books.during(account, window, Step::free).least();
        for (Rule rule : rules(account, request))
            least = Math.min(least,
                    Math.floorDiv(books.during(account, window, step -> payable(step, rule)).least(), WHOLE));
        return least + outcomes.creditLimit(account);
    }

    /** During an upgrade, the feed does not tell which payments are sales. */
    void run() {
        if (!outcomes.rules.upgrades()) updates.keySet().forEach(this::checkDebits);
    }

    void read(Exchange exchange, String account) {
        if (!findings.expect(Promise.TERMS, exchange.reply().succeeded(), exchange::toString)) return;
        Views.Payable shown = exchange.reply().as(Views.Payable.class);
        Window window = exchange.window();
        findings.expect(Promise.TERMS,
                shown.payable() == Math.max(0, shown.available() - shown.delayed() - shown.reserved())
                        && books.during(account, window, Step::free)
                                .contains(shown.available() - outcomes.creditLimit(account)),
                () -> "wrong available or payable: " + exchange);
        if (outcomes.rules.upgrades()) return;
        findings.expect(Promise.TERMS, rules(account, window).stream().anyMatch(rule -> {
            var reserved = books.during(account, window, step -> withheld(step, rule) - WHOLE * delayed(step, rule));
            return books.during(account, window, step -> delayed(step, rule)).contains(shown.delayed())
                    && Math.ceilDiv(reserved.least(), WHOLE) <= shown.reserved()
                    && shown.reserved() <= Math.ceilDiv(reserved.most(), WHOLE);
        }), () -> "its sales give no such delayed and reserved: " + exchange);
    }

    /**
     * As in {@link AffordabilityCheck}, one of the debits that had been answered by some time was decided last, and what was
     * payable must have covered them all. A deduction may count as later than any debits that overlap it or one another.
     */
    private void checkDebits(String account) {
        List<Debit> debits = new ArrayList<>();
        List<Change> changes = new ArrayList<>();
        for (List<Step> steps : books.steps(account)) {
            Step before = new Step(steps.getFirst().commit(), 0, 0, 0, 0);
            for (Step step : steps) {
                Outcome request = outcomes.byTransaction().get(step.commit().transaction().id());
                if (request != null && step.free() < before.free() && BlockCheck.isRefusable(request.operation()))
                    debits.add(new Debit(before.free() - step.free(), request.window(), dayOf(step.commit())));
                else
                    changes.add(new Change(before, step));
                before = step;
            }
        }
        for (Debit last : debits) {
            long end = last.window().end();
            List<Debit> answered = debits.stream().filter(debit -> debit.window().end() <= end).toList();
            var race = new Window(startOfRace(last, debits), end);
            long today = answered.stream().mapToLong(Debit::day).max().orElseThrow();
            long most = termsDuring(account, race).stream()
                    .mapToLong(terms -> mostPayable(changes, race, new Rule(terms, today))).max().orElseThrow();
            long excess = answered.stream().mapToLong(Debit::amount).sum() - outcomes.creditLimit(account)
                    - Math.floorDiv(most, WHOLE);
            findings.expect(Promise.TERMS, excess <= 0,
                    () -> account + " spent at least " + excess + " that was withheld, by the end of " + last);
        }
    }

    private long mostPayable(List<Change> changes, Window race, Rule rule) {
        long most = 0;
        for (Change change : changes) {
            long amount = payable(change.after(), rule) - payable(change.before(), rule);
            Window window = change.after().commit().window();
            if (amount > 0 ? !race.before(window) : window.before(race)) most += amount;
        }
        return most;
    }

    private static long startOfRace(Debit last, List<Debit> debits) {
        long start = last.window().start();
        for (long known = Long.MAX_VALUE; start < known;) {
            known = start;
            for (Debit other : debits) {
                if (other.window().end() >= start) start = Math.min(start, other.window().start());
            }
        }
        return start;
    }

    private void countSales(String account, List<Step> steps, Payments payments) {
        Map<String, Long> days = new HashMap<>();
        Map<String, Long> shares = new HashMap<>();
        Map<Long, Long> byDay = new HashMap<>();
        for (Step step : steps) {
            Views.Transaction record = step.commit().transaction();
            boolean isPayment = payments.withId(record.id()) != null;
            if (isPayment) days.put(record.id(), dayOf(step.commit()));
            String payment = step.commit().cause() instanceof Operation.Refund refund
                    ? refund.payment()
                    : isPayment ? record.id() : record.payment();
            Long day = days.get(payment);
            if (day != null) {
                long before = shares.getOrDefault(payment, 0L);
                long after = before + step.amount() - Amounts.byAccount(record.pending()).of(account);
                shares.put(payment, after);
                byDay.merge(day, Math.max(0, after) - Math.max(0, before), Long::sum);
            }
            sales.put(step, Map.copyOf(byDay));
        }
    }

    private long payable(Step step, Rule rule) {
        return WHOLE * step.free() - withheld(step, rule);
    }

    private long withheld(Step step, Rule rule) {
        return sales.getOrDefault(step, Map.of()).entrySet().stream()
                .mapToLong(day -> rule.weight(day.getKey()) * day.getValue()).sum();
    }

    private long delayed(Step step, Rule rule) {
        return sales.getOrDefault(step, Map.of()).entrySet().stream().filter(day -> rule.delays(day.getKey()))
                .mapToLong(Map.Entry::getValue).sum();
    }

    /** Each of the terms that may have held within a window, on each day that makes a difference and that it can have been. */
    private List<Rule> rules(String account, Window window) {
        List<Update> sequence = updates.getOrDefault(account, List.of());
        long first = sequence.stream().filter(update -> update.window().before(window)).mapToLong(Update::day).max()
                .orElse(0);
        long last = sequence.stream().filter(update -> window.before(update.window())).mapToLong(Update::day).min()
                .orElse(Long.MAX_VALUE);
        List<Long> saleDays = books.steps(account).stream()
                .flatMap(steps -> sales.getOrDefault(steps.getLast(), Map.of()).keySet().stream()).toList();
        return termsDuring(account, window).stream().flatMap(terms -> Stream
                .concat(Stream.of(first),
                        saleDays.stream().flatMap(day -> Stream.of(day + terms.delayDays(), day + terms.reserveDays())))
                .filter(day -> first <= day && day <= last).distinct().map(day -> new Rule(terms, day))).toList();
    }

    /** Terms may hold from when they were sent until the next ones were answered. */
    private List<PayoutTerms> termsDuring(String account, Window window) {
        List<PayoutTerms> possible = new ArrayList<>(List.of(NONE));
        for (Update update : updates.getOrDefault(account, List.of())) {
            if (update.window().before(window)) possible.clear();
            if (!window.before(update.window())) possible.add(update.terms());
        }
        return possible;
    }

    private static long dayOf(Commit commit) {
        return TimeUnit.SECONDS.toDays(commit.transaction().time().getEpochSecond());
    }
}
