package org.payledger.tools.chaos.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Lapses.Lapse;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Window;

/** Each account's running totals on each partition: what it held at a ledger time, and could have held in a window. */
final class Books {
    private static final String OWED = "owed:";
    /** Up to this many combinations, a read must match one exactly; beyond, it must lie within their bounds. */
    private static final int EXACT_COMBINATIONS = 512;

    /** An account's totals on one partition after a commit that changed its balance by {@code amount}. {@code held} includes its pending money. */
    record Step(Commit commit, long amount, long balance, long held, long owed) {
        /** What the account can spend, apart from its credit limit. */
        long free() {
            return balance - held - owed;
        }
    }

    /** The values that a total can have had. */
    record Possible(long least, long most, @Nullable Set<Long> exactly) {
        static Possible of(long value) {
            return new Possible(value, value, Set.of(value));
        }

        /** The sums of a value of this and one of the other. */
        Possible plus(Possible other) {
            Set<Long> sums = null;
            if (exactly != null && other.exactly != null
                    && exactly.size() * other.exactly.size() <= EXACT_COMBINATIONS) {
                sums = new HashSet<>();
                for (long mine : exactly) {
                    for (long theirs : other.exactly)
                        sums.add(mine + theirs);
                }
            }
            return new Possible(least + other.least, most + other.most, sums);
        }

        boolean contains(long value) {
            return exactly == null ? least <= value && value <= most : exactly.contains(value);
        }
    }

    /** The prefixes of its customer's steps in which a hold is open. The first step tells one partition from another. */
    private record Stay(Step first, int from, int until) {
        boolean covers(List<Step> steps, int prefix) {
            return from <= prefix && prefix < until && steps.getFirst().equals(first);
        }
    }

    private record Reported(@Nullable String payment, @Nullable String refund, long amount) {}

    private final Map<String, Map<Integer, List<Step>>> accounts = new HashMap<>();
    private final Map<String, Stay> stays = new HashMap<>();
    private final Set<Reported> reported = new HashSet<>();
    private final Set<String> reassignments = new HashSet<>();

    Books(Journal journal, Outcomes outcomes, Payments payments) {
        Set<String> endedHolds = new HashSet<>();
        for (int number = 0; number < journal.partitions().size(); number++) {
            int partition = number;
            for (Commit commit : journal.partitions().get(partition)) {
                noteRefund(commit, payments);
                Amounts posted = Amounts.byAccount(commit.transaction().entries());
                var held = new Amounts();
                String ended = endedHold(commit);
                if (commit.cause() instanceof PlaceHold hold) held.add(hold.customer(), hold.reserved());
                if (ended != null && outcomes.madeBy(ended) instanceof PlaceHold hold && endedHolds.add(ended)) {
                    held.add(hold.customer(), -hold.reserved());
                }
                Set<String> touched = new HashSet<>(posted.byName().keySet());
                touched.addAll(held.byName().keySet());
                List<String> holders = List.copyOf(held.byName().keySet());
                commit.transaction().pending().forEach(change -> held.add(change.account(), change.amount()));
                touched.addAll(held.byName().keySet());
                touched.forEach(account -> append(partition, commit, account, posted, held));
                holders.forEach(customer -> noteStay(commit, stepsOn(partition, customer)));
            }
        }
    }

    /** The commit has placed or ended a hold, and is the last of these steps. */
    private void noteStay(Commit commit, List<Step> steps) {
        String ended = endedHold(commit);
        if (ended == null)
            stays.put(commit.transaction().id(), new Stay(steps.getFirst(), steps.size(), Integer.MAX_VALUE));
        else
            stays.computeIfPresent(ended, (_, stay) -> new Stay(stay.first(), stay.from(), steps.size()));
    }

    /** The account itself, or the account whose debt it records. */
    static String owner(String account) {
        return account.startsWith(OWED) ? account.substring(OWED.length()) : account;
    }

    static boolean mayBeNegative(String account) {
        return account.startsWith("funding:") || account.startsWith("processor:") || account.startsWith(OWED);
    }

    /** Whether the ledger had to refuse this keyed request's debit if the account could not pay. */
    boolean isVoluntary(String account, Step step) {
        Operation cause = step.commit().cause();
        if (cause instanceof Operation.Keyed keyed && keyed.funds() == Operation.Funds.OWE) return false;
        if (!(cause instanceof Refund)) return !(cause instanceof Capture);
        // A fee may go back before the fee account's debt is repaid, and before cluster version 7 whatever that held.
        return !account.startsWith("fees:") && !reassignments.contains(step.commit().transaction().id());
    }

    /** Notes a refund's success, or a request after it that gives the payer nothing, and so only says whose that refund is. */
    private void noteRefund(Commit commit, Payments payments) {
        var transaction = commit.transaction();
        Fact fact = transaction.fact();
        if (commit.cause() instanceof Refund refund) {
            Payments.Known payment = payments.withId(refund.payment());
            if (payment != null && reported.contains(new Reported(refund.payment(), refund.refund(), refund.amount()))
                    && Amounts.byAccount(transaction.entries()).of(payment.terms().payer()) == 0) {
                reassignments.add(transaction.id());
            }
        } else if (fact != null && fact.type().equals("refund.succeeded")) {
            reported.add(new Reported(transaction.payment(), fact.refund(), fact.amount()));
        }
    }

    static @Nullable String endedHold(Commit commit) {
        if (commit.cause() instanceof Capture capture) return capture.hold();
        return commit.transaction().type().equals("hold_end") ? commit.transaction().hold() : null;
    }

    Set<String> accounts() {
        return accounts.keySet();
    }

    /** The account's steps, one list for each partition that it has used. */
    Collection<List<Step>> steps(String account) {
        return accounts.getOrDefault(account, Map.of()).values();
    }

    long asOf(String account, Instant time, ToLongFunction<Step> total) {
        long sum = 0;
        for (List<Step> steps : steps(account))
            sum += after(steps, upTo(steps, time), total);
        return sum;
    }

    /**
     * The account's whole debt after one of a partition's steps, or 0 if it was last changed on another partition. Only
     * a home borrows and repays, but a home can move, and then no partition's own total is the debt.
     */
    long owedAtHome(String account, List<Step> partition, Step step) {
        Instant time = step.commit().transaction().time();
        Map<Integer, List<Step>> debts = accounts.getOrDefault(OWED + account, Map.of());
        List<Step> home = List.of();
        Instant latest = Instant.MIN;
        for (var debt : debts.entrySet()) {
            int count = upTo(debt.getValue(), time);
            Instant changed = count == 0 ? Instant.MIN : debt.getValue().get(count - 1).commit().transaction().time();
            if (changed.isAfter(latest)) {
                latest = changed;
                home = accounts.getOrDefault(account, Map.of()).getOrDefault(debt.getKey(), List.of());
            }
        }
        if (home.isEmpty() || !home.getFirst().equals(partition.getFirst())) return 0;
        return step.owed() + asOf(account, time, Step::owed) - after(partition, upTo(partition, time), Step::owed);
    }

    Possible during(String account, Window window, ToLongFunction<Step> total) {
        return during(account, window, total, List.of());
    }

    /**
     * Each partition may be seen at any instant of the window, so at any prefix between two bounds.
     *
     * @param lapses holds whose amounts the total may gain, in a prefix that holds their placing and not their end
     */
    Possible during(String account, Window window, ToLongFunction<Step> total, List<Lapse> lapses) {
        Possible possible = Possible.of(0);
        for (List<Step> steps : steps(account)) {
            int certain = count(steps, step -> step.commit().window().before(window));
            int atMost = Math.max(certain, count(steps, step -> !window.before(step.commit().window())));
            var range = new LongSummaryStatistics();
            Set<Long> values = new HashSet<>();
            for (int prefix = certain; prefix <= atMost; prefix++) {
                Possible seen = Possible.of(after(steps, prefix, total));
                for (Lapse lapse : lapses) {
                    Stay stay = stays.get(lapse.hold());
                    if (stay != null && stay.covers(steps, prefix))
                        seen = seen.plus(lapse.shown().before(window)
                                ? Possible.of(lapse.amount())
                                : new Possible(0, lapse.amount(), Set.of(0L, lapse.amount())));
                }
                range.accept(seen.least());
                range.accept(seen.most());
                if (values != null && seen.exactly() != null) values.addAll(seen.exactly());
                if (values != null && (seen.exactly() == null || values.size() > EXACT_COMBINATIONS)) values = null;
            }
            possible = possible.plus(new Possible(range.getMin(), range.getMax(), values));
        }
        return possible;
    }

    /** How many leading items pass a test that, once failed, fails for all later ones. */
    static <T> int count(List<T> items, Predicate<T> test) {
        int low = 0;
        int high = items.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(items.get(middle))) low = middle + 1;
            else
                high = middle;
        }
        return low;
    }

    private static int upTo(List<Step> steps, Instant time) {
        return count(steps, step -> !step.commit().transaction().time().isAfter(time));
    }

    private static long after(List<Step> steps, int prefix, ToLongFunction<Step> total) {
        return prefix == 0 ? 0 : total.applyAsLong(steps.get(prefix - 1));
    }

    private List<Step> stepsOn(int partition, String account) {
        return accounts.computeIfAbsent(account, _ -> new HashMap<>(2)).computeIfAbsent(partition,
                _ -> new ArrayList<>(2));
    }

    private void append(int partition, Commit commit, String account, Amounts posted, Amounts held) {
        List<Step> steps = stepsOn(partition, account);
        Step last = steps.isEmpty() ? new Step(commit, 0, 0, 0, 0) : steps.getLast();
        long amount = posted.of(account);
        steps.add(new Step(commit, amount, last.balance() + amount, last.held() + held.of(account),
                last.owed() - posted.of(OWED + account)));
    }
}
