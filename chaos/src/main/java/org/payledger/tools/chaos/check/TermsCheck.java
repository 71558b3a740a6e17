package org.payledger.tools.chaos.check;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.payledger.tools.chaos.check.Books.Possible;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.HomeClock;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.PayoutTerms;
import org.payledger.tools.chaos.history.Window;

/**
 * Payout terms, from the feed alone. The times of the records before and after a request tell when it can
 * have been decided. Sums are in ten-thousandths of a unit.
 */
final class TermsCheck {
    private static final long WHOLE = 10_000;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final PayoutTerms NONE = new PayoutTerms(0, 0, 0);

    /** Terms that were set within a window, at a ledger time. */
    private record Update(PayoutTerms terms, Window window, long time) {}

    /** Terms as they apply at one time of a home's clock. */
    private record Rule(PayoutTerms terms, HomeClock clock, long now) {
        boolean delays(long day) {
            return isYounger(day, terms.delayDays());
        }

        long weight(long day) {
            return delays(day) ? WHOLE : isYounger(day, terms.reserveDays()) ? terms.reserveBps() : 0;
        }

        private boolean isYounger(long day, int days) {
            return days > 0 && now < comingOfAge(clock, day, days);
        }

        long withheld(Map<Long, Long> byDay) {
            return byDay.entrySet().stream().mapToLong(day -> weight(day.getKey()) * day.getValue()).sum();
        }

        long delayed(Map<Long, Long> byDay) {
            return byDay.entrySet().stream().filter(day -> delays(day.getKey())).mapToLong(Map.Entry::getValue).sum();
        }
    }

    private record Debit(long amount, Window window, long time) {}

    /** Any other change of what an account has free. */
    private record Change(Step before, Step after) {}

    /** A partition's sales by day. During an upgrade, the feed does not tell of every payment whether it is one. */
    private record Sales(Map<Long, Long> certain, Map<Long, Long> possible) {
        static final Sales NONE = new Sales(Map.of(), Map.of());
    }

    private final Journal journal;
    private final Books books;
    private final Outcomes outcomes;
    private final List<HomeClock> clocks;
    private final Findings findings;
    private final Map<String, List<Update>> updates = new HashMap<>();
    /** After each step of an account that has had terms. */
    private final IdentityHashMap<Step, Sales> sales = new IdentityHashMap<>();

    TermsCheck(Journal journal, Books books, Payments payments, Outcomes outcomes, Upgrade upgrade,
            List<HomeClock> clocks, Findings findings) {
        this.clocks = clocks;
        this.journal = journal;
        this.books = books;
        this.outcomes = outcomes;
        this.findings = findings;
        for (Commit commit : journal.commits()) {
            if (commit.cause() instanceof Operation.SetTerms set) {
                updates.computeIfAbsent(set.account(), _ -> new ArrayList<>())
                        .add(new Update(set.terms(), commit.window(), timeOf(commit)));
            }
        }
        updates.forEach((account, sequence) -> {
            sequence.sort(Comparator.comparingLong(update -> update.window().start()));
            books.steps(account).forEach(steps -> countSales(account, steps, payments, upgrade));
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
                    Math.floorDiv(books.during(account, window, step -> payable(step, rule, Sales::possible)).least(),
                            WHOLE));
        return least + outcomes.creditLimit(account);
    }

    void run() {
        updates.keySet().forEach(this::checkDebits);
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
        findings.expect(Promise.TERMS, rules(account, window).stream().anyMatch(rule -> {
            Possible reserved = during(account, window, days -> rule.withheld(days) - WHOLE * rule.delayed(days));
            return during(account, window, rule::delayed).contains(shown.delayed())
                    && Math.ceilDiv(reserved.least(), WHOLE) <= shown.reserved()
                    && shown.reserved() <= Math.ceilDiv(reserved.most(), WHOLE);
        }), () -> "its sales give no such delayed and reserved: " + exchange);
    }

    /** The values that a sum of an account's sales can have had. */
    private Possible during(String account, Window window, ToLongFunction<Map<Long, Long>> sum) {
        Possible certain = books.during(account, window, step -> sum.applyAsLong(salesAfter(step).certain()));
        Possible possible = books.during(account, window, step -> sum.applyAsLong(salesAfter(step).possible()));
        return certain.equals(possible) ? certain : new Possible(certain.least(), possible.most(), null);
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
                    debits.add(new Debit(before.free() - step.free(), request.window(), timeOf(step.commit())));
                else
                    changes.add(new Change(before, step));
                before = step;
            }
        }
        for (Debit last : debits) {
            long end = last.window().end();
            List<Debit> answered = debits.stream().filter(debit -> debit.window().end() <= end).toList();
            var race = new Window(startOfRace(last, debits), end);
            long now = answered.stream().mapToLong(Debit::time).max().orElseThrow();
            long most = termsDuring(account, race).stream()
                    .flatMap(terms -> clocksOf(account, 0, now)
                            .map(clock -> new Rule(terms, clock, Math.min(now, clock.to()))))
                    .mapToLong(rule -> mostPayable(changes, race, rule)).max().orElseThrow();
            long excess = answered.stream().mapToLong(Debit::amount).sum() - outcomes.creditLimit(account)
                    - Math.floorDiv(most, WHOLE);
            findings.expect(Promise.TERMS, excess <= 0,
                    () -> account + " spent at least " + excess + " that was withheld, by the end of " + last);
        }
    }

    private long mostPayable(List<Change> changes, Window race, Rule rule) {
        long most = 0;
        for (Change change : changes) {
            long amount = payable(change.after(), rule, Sales::certain)
                    - payable(change.before(), rule, Sales::certain);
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

    private void countSales(String account, List<Step> steps, Payments payments, Upgrade upgrade) {
        Map<String, Long> days = new HashMap<>();
        Map<String, Long> shares = new HashMap<>();
        Set<String> doubted = new HashSet<>();
        Map<Long, Long> certain = new HashMap<>();
        Map<Long, Long> possible = new HashMap<>();
        for (Step step : steps) {
            Views.Transaction record = step.commit().transaction();
            boolean isPayment = payments.withId(record.id()) != null;
            if (isPayment) days.put(record.id(), timeOf(step.commit()) / DAY_MICROS);
            if (isPayment && upgrade.mayBeFromBefore(step.commit())) doubted.add(record.id());
            String payment = step.commit().cause() instanceof Operation.Refund refund
                    ? refund.payment()
                    : isPayment ? record.id() : record.payment();
            Long day = days.get(payment);
            if (day != null) {
                long before = shares.getOrDefault(payment, 0L);
                long after = before + step.amount() - Amounts.byAccount(record.pending()).of(account);
                shares.put(payment, after);
                long change = Math.max(0, after) - Math.max(0, before);
                possible.merge(day, change, Long::sum);
                if (!doubted.contains(payment)) certain.merge(day, change, Long::sum);
            }
            sales.put(step, new Sales(Map.copyOf(certain), Map.copyOf(possible)));
        }
    }

    private long payable(Step step, Rule rule, Function<Sales, Map<Long, Long>> counted) {
        return WHOLE * step.free() - rule.withheld(counted.apply(salesAfter(step)));
    }

    private Sales salesAfter(Step step) {
        return sales.getOrDefault(step, Sales.NONE);
    }

    /** Each of the terms that may have held within a window, at each time that makes a difference and that it can have been. */
    private List<Rule> rules(String account, Window window) {
        List<Update> sequence = updates.getOrDefault(account, List.of());
        long first = sequence.stream().filter(update -> update.window().before(window)).mapToLong(Update::time)
                .reduce(earliestTime(window), Math::max);
        long last = sequence.stream().filter(update -> window.before(update.window())).mapToLong(Update::time)
                .reduce(latestTime(window), Math::min);
        List<Long> saleDays = books.steps(account).stream()
                .flatMap(steps -> salesAfter(steps.getLast()).possible().keySet().stream()).toList();
        List<Rule> rules = new ArrayList<>();
        clocksOf(account, first, last).forEach(clock -> {
            long from = Math.max(clock.from(), first);
            long to = Math.min(clock.to(), last);
            for (PayoutTerms terms : termsDuring(account, window)) {
                Stream.concat(Stream.of(from),
                        saleDays.stream().flatMap(day -> Stream.of(terms.delayDays(), terms.reserveDays())
                                .map(days -> comingOfAge(clock, day, days))))
                        .filter(now -> from <= now && now <= to).distinct()
                        .forEach(now -> rules.add(new Rule(terms, clock, now)));
            }
        });
        return rules;
    }

    private Stream<HomeClock> clocksOf(String account, long from, long to) {
        return clocks.stream()
                .filter(clock -> clock.from() <= to && from <= clock.to() && clock.isHome().test(account));
    }

    /** When a day's sales become so many days old. */
    private static long comingOfAge(HomeClock clock, long day, int days) {
        return clock.after(day * DAY_MICROS, days * DAY_MICROS);
    }

    /** The home's clock decides. It may have moved to any partition, and each has a clock of its own. */
    private long earliestTime(Window window) {
        return journal.partitions().stream().mapToLong(commits -> {
            int earlier = Books.count(commits, commit -> commit.window().before(window));
            return earlier == 0 ? 0 : timeOf(commits.get(earlier - 1));
        }).min().orElse(0);
    }

    private long latestTime(Window window) {
        return journal.partitions().stream().mapToLong(commits -> {
            int notLater = Books.count(commits, commit -> !window.before(commit.window()));
            return notLater == commits.size() ? Long.MAX_VALUE : timeOf(commits.get(notLater));
        }).max().orElse(Long.MAX_VALUE);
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

    private static long timeOf(Commit commit) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, commit.transaction().time());
    }
}
