package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.FRESH_READS;
import static org.payledger.tools.chaos.check.Promise.NO_OVERDRAFT;
import static org.payledger.tools.chaos.check.Promise.SNAPSHOTS;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.payledger.tools.chaos.check.Books.Possible;
import org.payledger.tools.chaos.check.Books.Step;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Views.Account;
import org.payledger.tools.chaos.history.Window;

/** Balances: in the books at every ledger time, and as clients read them. */
record BalanceCheck(Books books, Lapses lapses, Outcomes outcomes, Findings findings) {
    void neverOverdrawn() {
        for (String account : books.accounts()) {
            if (!Books.owner(account).equals(account)) neverOverpaid(account);
            if (Books.mayBeNegative(account)) continue;
            long creditLimit = outcomes.creditLimit(account);
            for (List<Step> steps : books.steps(account)) {
                long heldBefore = 0;
                for (Step step : steps) {
                    // Pending money comes and goes with its entry, and is never spent.
                    boolean spends = step.commit().transaction().pending().isEmpty()
                            ? step.amount() < 0 || step.held() > heldBefore
                            : step.amount() < step.held() - heldBefore;
                    if (spends) debit(account, creditLimit, steps, step);
                    heldBefore = step.held();
                }
            }
        }
    }

    /** A transfer that moves less than it may, with no other debit beside it, leaves nothing that came before it. */
    void nothingLeftBehind(Journal journal, TermsCheck terms) {
        for (Journal.Commit commit : journal.commits()) {
            if (!(commit.cause() instanceof Operation.Transfer sweep) || !sweep.funds().movesLess()
                    || Amounts.byAccount(commit.transaction().entries()).of(sweep.to()) == sweep.amount())
                continue;
            Window open = Objects.requireNonNull(outcomes.byTransaction().get(commit.transaction().id())).window();
            if (sweep.funds() != Operation.Funds.UP_TO_ALONE && mayHaveRival(sweep.from(), commit, open)) continue;
            long own = Amounts.byAccount(commit.transaction().entries()).of(sweep.to());
            // At its very start, the transfer itself might already have been made.
            long due = terms.leastPayable(sweep.from(), open, new Window(open.start() - 1, open.start() - 1));
            findings.expect(FRESH_READS, own >= due, () -> "it had " + due + " before " + commit);
        }
    }

    /** From cluster version 8, only a debit that takes something is an excuse, and the feed shows those. */
    private boolean mayHaveRival(String account, Journal.Commit own, Window open) {
        if (!outcomes.rules.finalized()) return true;
        for (List<Step> steps : books.steps(account)) {
            long free = 0;
            for (Step step : steps) {
                Window window = step.commit().window();
                if ((step.amount() < 0 || step.free() < free) && !step.commit().equals(own) && !window.before(open)
                        && !open.before(window))
                    return true;
                free = step.free();
            }
        }
        return false;
    }

    private void neverOverpaid(String debt) {
        books.steps(debt).stream().flatMap(List::stream).forEach(step -> findings.expect(NO_OVERDRAFT,
                books.asOf(debt, step.commit().transaction().time(), Step::balance) <= 0,
                () -> "more was repaid than " + debt + " held: " + step));
    }

    private void debit(String account, long creditLimit, List<Step> steps, Step step) {
        Instant time = step.commit().transaction().time();
        long left = creditLimit + books.asOf(account, time, totals -> totals.balance() - totals.held());
        findings.expect(NO_OVERDRAFT, left >= 0, () -> account + " is short by " + -left + " after " + step);
        Outcome outcome = outcomes.byTransaction().get(step.commit().transaction().id());
        if (outcome != null && books.isVoluntary(account, step)) {
            // Away from the account's home, the most that can be asked is that the debt was paid at some instant.
            findings.expect(NO_OVERDRAFT,
                    books.owedAtHome(account, steps, step) == 0
                            && books.during(account, outcome.window(), Step::owed).least() <= 0,
                    () -> account + " spent while in debt: " + step);
        }
    }

    /** Debt does not last beside funds that could repay it. */
    private void repaid(Exchange readOfDebt, String debtor) {
        var lately = new Window(readOfDebt.sent() - outcomes.rules.allowance().toNanos(), readOfDebt.answered());
        long funds = books.during(debtor, lately, step -> step.balance() - step.held()).least()
                + outcomes.creditLimit(debtor);
        findings.expect(NO_OVERDRAFT, lately.start() < 0 || funds <= 0,
                () -> debtor + " has long had " + funds + ", and still owes: " + readOfDebt);
    }

    void read(Exchange exchange, ReadAccount read) {
        String account = read.account();
        if (!exchange.reply().succeeded()) {
            Outcome opened = outcomes.ofAccount(account);
            boolean existed = opened == null ? account.contains(":") : opened.window().before(exchange.window());
            findings.expect(FRESH_READS, !existed, () -> "an account was not found: " + exchange);
            return;
        }
        Account shown = exchange.reply().as(Account.class);
        long creditLimit = outcomes.creditLimit(account);
        findings.expect(NO_OVERDRAFT, Books.mayBeNegative(account) || shown.balance() >= -creditLimit,
                exchange::toString);
        if (read.asOf() != null) {
            long expected = books.asOf(account, read.asOf(), Step::balance);
            findings.expect(SNAPSHOTS, shown.balance() == expected, () -> "expected " + expected + ": " + exchange);
            return;
        }
        Possible balance = books.during(account, exchange.window(), Step::balance);
        findings.expect(FRESH_READS, balance.contains(shown.balance()),
                () -> "balance not " + balance + ": " + exchange);
        if (!Books.owner(account).equals(account) && shown.balance() < 0) repaid(exchange, Books.owner(account));
        if (Books.mayBeNegative(account)) return;
        Possible free = books.during(account, exchange.window(), Step::free,
                lapses.unrecorded(account, exchange.window()));
        findings.expect(FRESH_READS, free.contains(shown.available() - creditLimit),
                () -> "available less the credit limit not " + free + ": " + exchange);
    }
}
