package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.LISTS;
import static org.payledger.tools.chaos.check.Promise.SNAPSHOTS;
import static org.payledger.tools.chaos.check.Promise.ZERO_SUM;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Views.Balance;
import org.payledger.tools.chaos.history.Views.Snapshot;
import org.payledger.tools.chaos.history.Views.StatementRow;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;

/** Snapshots and paged lists, against the journal. */
final class ListingCheck {
    private final Journal journal;
    private final Books books;
    private final Payments payments;
    private final BackOfficeCheck office;
    private final Upgrade upgrade;
    private final Findings findings;
    private final Map<String, List<Commit>> paymentsByParty = new HashMap<>();

    ListingCheck(Journal journal, Books books, Payments payments, BackOfficeCheck office, Upgrade upgrade,
            Findings findings) {
        this.upgrade = upgrade;
        this.office = office;
        this.journal = journal;
        this.books = books;
        this.payments = payments;
        this.findings = findings;
        for (Commit commit : journal.commits()) {
            Payments.Known payment = payments.withId(commit.transaction().id());
            if (payment == null) continue;
            for (String party : payment.terms().parties()) {
                paymentsByParty.computeIfAbsent(party, _ -> new ArrayList<>(1)).add(commit);
            }
        }
    }

    void snapshot(Exchange exchange) {
        Snapshot snapshot = exchange.reply().as(Snapshot.class);
        findings.expect(ZERO_SUM, snapshot.totals().values().stream().allMatch(total -> total == 0),
                exchange::toString);
        for (List<Commit> commits : journal.partitions()) {
            int held = Books.count(commits, commit -> !commit.transaction().time().isAfter(snapshot.asOf()));
            findings.expect(SNAPSHOTS, held == commits.size() || !commits.get(held).window().before(exchange.window()),
                    () -> exchange + " misses " + commits.get(held));
            findings.expect(SNAPSHOTS, held == 0 || !exchange.window().before(commits.get(held - 1).window()),
                    () -> exchange + " was changed by " + commits.get(held - 1));
        }
    }

    void check(Listing listing) {
        switch (listing) {
            case Listing.Balances balances -> balances(balances);
            case Listing.Statement statement -> statement(statement);
            case Listing.Payments list -> paymentList(list);
            case Listing.Rewound page -> rewound(page);
            case Listing.FollowedFeed feed -> followed(feed);
            case Listing.ByReference search -> office.search(search);
            case Listing.ByCharge search -> office.search(search);
            case Listing.TrialBalance trial -> office.trialBalance(trial);
            case Listing.Order order -> OrderCheck.run(order, payments, findings);
            case Listing.Exceptions _ -> {
            }
        }
    }

    private void balances(Listing.Balances listing) {
        Instant asOf = listing.asOf();
        Set<String> listed = new HashSet<>();
        var totals = new Amounts();
        for (Balance row : listing.rows()) {
            long expected = books.asOf(row.id(), asOf, Step::balance);
            findings.expect(SNAPSHOTS, listed.add(row.id()) && row.balance() == expected,
                    () -> "as of " + asOf + ", expected " + expected + " once: " + row);
            totals.add(row.currency(), row.balance());
        }
        findings.expect(ZERO_SUM, totals.allZero(), () -> "the balances as of " + asOf + " sum to " + totals);
        for (String account : books.accounts()) {
            if (listed.contains(account)) continue;
            findings.expect(SNAPSHOTS, books.asOf(account, asOf, Step::balance) == 0,
                    () -> account + " is not listed as of " + asOf);
        }
    }

    private void statement(Listing.Statement statement) {
        Instant from = statement.from() == null ? Instant.MIN : statement.from();
        String name = "the statement of " + statement.account() + " after " + from + " as of " + statement.asOf()
                + " read in " + statement.window();
        var missing = new Amounts();
        for (List<Step> steps : books.steps(statement.account())) {
            for (Step step : steps) {
                Transaction transaction = step.commit().transaction();
                if (transaction.time().isAfter(statement.asOf())) {
                    if (step.amount() == 0) continue;
                    findings.expect(LISTS, !step.commit().window().before(statement.window()),
                            () -> name + " misses " + step);
                    break;
                }
                if (transaction.time().isAfter(from))
                    missing.add(transaction.id() + " at " + transaction.time(), step.amount());
            }
        }
        List<StatementRow> rows = statement.rows();
        findings.expect(LISTS, rows.stream().allMatch(row -> row.amount() != 0), () -> name + " has an empty row");
        rows.forEach(row -> missing.add(row.transaction() + " at " + row.time(), -row.amount()));
        findings.expect(LISTS, missing.allZero(),
                () -> name + " lacks " + missing.byName().entrySet().stream().limit(5).toList());
        findings.expect(LISTS, rows.equals(rows.stream().sorted(Comparator.comparing(StatementRow::time)).toList()),
                () -> name + " is out of order");
        long opening = books.asOf(statement.account(), from, Step::balance);
        long closing = books.asOf(statement.account(), statement.asOf(), Step::balance);
        findings.expect(LISTS, statement.openingBalance() == opening && statement.closingBalance() == closing,
                () -> name + " runs from " + statement.openingBalance() + " to " + statement.closingBalance() + ", not "
                        + opening + " to " + closing);
        long owed = books.asOf(statement.account(), statement.asOf(), Step::owed);
        findings.expect(LISTS, statement.owed() == null ? !upgrade.hasNewNodes() : statement.owed() == owed,
                () -> name + " ends with a debt of " + statement.owed() + ", not " + owed);
    }

    private void paymentList(Listing.Payments list) {
        List<Commit> inRange = paymentsByParty.getOrDefault(list.account(), List.of()).stream().filter(commit -> {
            Instant time = commit.transaction().time();
            return time.isAfter(list.from()) && !time.isAfter(list.to());
        }).toList();
        expectListed(LISTS, "the payments of " + list.account(), list.window(), list.ids(), inRange, findings);
    }

    /** A list must have each of some commits that came before it, once, and none that came after it. */
    static void expectListed(Promise promise, String list, Window window, List<String> ids, List<Commit> commits,
            Findings findings) {
        String name = list + " read in " + window;
        Set<String> unexplained = new HashSet<>(ids);
        findings.expect(promise, unexplained.size() == ids.size(), () -> name + " repeat");
        for (Commit commit : commits) {
            if (window.before(commit.window())) continue;
            findings.expect(promise, unexplained.remove(commit.transaction().id()) || !commit.window().before(window),
                    () -> name + " miss " + commit);
        }
        findings.expect(promise, unexplained.isEmpty(), () -> name + " also hold " + unexplained);
    }

    private void rewound(Listing.Rewound page) {
        List<Commit> commits = journal.partitions().get(page.partition());
        List<Commit> rest = commits.subList(
                Books.count(commits, commit -> !commit.transaction().time().isAfter(page.from())), commits.size());
        findings.expect(LISTS, page.ids().isEmpty()
                ? rest.isEmpty() || !rest.getFirst().window().before(page.window())
                : page.ids().equals(rest.stream().limit(page.ids().size()).map(row -> row.transaction().id()).toList()),
                page::toString);
    }

    private void followed(Listing.FollowedFeed feed) {
        List<Commit> commits = journal.partitions().get(feed.partition());
        for (int i = 0; i < feed.rows().size(); i++) {
            int row = i;
            boolean same = row < commits.size() && feed.rows().get(row) == commits.get(row).transaction().hashCode();
            if (!findings.expect(LISTS, same,
                    () -> "a follower of feed partition " + feed.partition() + " saw another row " + row))
                return;
        }
    }
}
