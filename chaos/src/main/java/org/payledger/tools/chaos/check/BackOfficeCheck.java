package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.SEARCHES;
import static org.payledger.tools.chaos.check.Promise.TRIAL_BALANCE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Views.Entry;
import org.payledger.tools.chaos.history.Views.TrialRow;

/** Searches and trial balances, against the journal. */
final class BackOfficeCheck {
    private record Group(String kind, String currency) {}

    private record Sums(long debits, long credits) {
        static final Sums NONE = new Sums(0, 0);

        Sums plus(Sums other) {
            return new Sums(debits + other.debits, credits + other.credits);
        }
    }

    private final Journal journal;
    private final Findings findings;
    private final Upgrade upgrade;
    private final Map<String, List<Commit>> byReference = new HashMap<>();
    /** Each group's sums up to and including each time. */
    private final Map<Group, NavigableMap<Instant, Sums>> turnovers = new HashMap<>();

    BackOfficeCheck(Journal journal, Outcomes outcomes, Upgrade upgrade, Findings findings) {
        this.journal = journal;
        this.findings = findings;
        this.upgrade = upgrade;
        for (Commit commit : journal.commits()) {
            if (commit.cause() instanceof Operation.Pay pay && pay.reference() != null) {
                byReference.computeIfAbsent(pay.reference(), _ -> new ArrayList<>()).add(commit);
            }
            for (Entry entry : commit.transaction().entries()) {
                turnovers
                        .computeIfAbsent(new Group(kindOf(entry.account(), outcomes), entry.currency()),
                                _ -> new TreeMap<>())
                        .merge(commit.transaction().time(),
                                new Sums(Math.max(0, -entry.amount()), Math.max(0, entry.amount())), Sums::plus);
            }
        }
        for (NavigableMap<Instant, Sums> steps : turnovers.values()) {
            Sums total = Sums.NONE;
            for (Map.Entry<Instant, Sums> step : steps.entrySet()) {
                total = total.plus(step.getValue());
                step.setValue(total);
            }
        }
    }

    void search(Listing.ByReference search) {
        ListingCheck.expectListed(SEARCHES, "the transactions of " + search.reference(), search.window(), search.ids(),
                byReference.getOrDefault(search.reference(), List.of()), findings);
    }

    void search(Listing.ByCharge search) {
        findings.expect(SEARCHES, search.ids().equals(search.expected()), search::toString);
    }

    void trialBalance(Listing.TrialBalance trial) {
        Set<TrialRow> expected = new HashSet<>();
        boolean showsPending = upgrade.wasOverAt(trial.asOf())
                || trial.rows().stream().anyMatch(row -> row.pending() != null);
        turnovers.forEach((group, steps) -> {
            Sums start = upTo(trial.from(), steps);
            Sums end = upTo(trial.asOf(), steps);
            var row = new TrialRow(group.kind, group.currency, start.credits - start.debits, end.debits - start.debits,
                    end.credits - start.credits, end.credits - end.debits,
                    showsPending && group.kind.equals("fees") ? pendingFees(group.currency, trial.asOf()) : null);
            if (!end.equals(Sums.NONE)) expected.add(row);
        });
        findings.expect(TRIAL_BALANCE,
                trial.rows().size() == expected.size() && expected.equals(new HashSet<>(trial.rows())),
                () -> "expected " + expected + " in " + trial);
        for (List<Commit> commits : journal.partitions()) {
            int held = Books.count(commits, commit -> !commit.transaction().time().isAfter(trial.asOf()));
            findings.expect(TRIAL_BALANCE, held == commits.size() || !commits.get(held).window().before(trial.window()),
                    () -> trial + " misses " + commits.get(held));
        }
    }

    private Long pendingFees(String currency, Instant time) {
        return journal.partitions().stream().flatMap(List::stream).map(Commit::transaction)
                .filter(record -> !record.time().isAfter(time)).flatMap(record -> record.pending().stream())
                .filter(change -> change.account().equals("fees:" + currency)).mapToLong(Entry::amount).sum();
    }

    private static Sums upTo(Instant time, NavigableMap<Instant, Sums> steps) {
        Map.Entry<Instant, Sums> last = steps.floorEntry(time);
        return last == null ? Sums.NONE : last.getValue();
    }

    /** A built-in account's id begins with its kind. */
    private static String kindOf(String account, Outcomes outcomes) {
        Outcome opened = outcomes.ofAccount(account);
        return opened != null && opened.operation() instanceof Operation.OpenAccount open
                ? open.kind()
                : account.split(":", 2)[0];
    }
}
