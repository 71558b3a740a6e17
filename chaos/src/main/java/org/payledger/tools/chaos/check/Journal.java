package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.DURABLE;
import static org.payledger.tools.chaos.check.Promise.ONCE;
import static org.payledger.tools.chaos.check.Promise.ORDER;
import static org.payledger.tools.chaos.check.Promise.ZERO_SUM;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.MultiLeg;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Operation.Reverse;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Operation.VoidHold;
import org.payledger.tools.chaos.history.Views.Entry;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;

/**
 * The feed, with the request that caused each transaction and the window in which it committed. Building it checks
 * that the feed holds exactly what clients were told.
 *
 * <p>A partition commits in order, so a transaction committed after every earlier one was sent and before any later
 * one was answered. That pins down even those whose own answers were lost, and those that no client asked for.
 */
final class Journal {
    record Commit(Transaction transaction, @Nullable Operation cause, Window window) {}

    private final List<List<Commit>> partitions = new ArrayList<>();
    private final Outcomes outcomes;
    private final Payments payments;
    private final Findings findings;
    private final Map<String, Outcome> voids = new HashMap<>();
    private final Map<String, Long> movedUpTo = new HashMap<>();
    private final Set<String> seen = new HashSet<>();

    Journal(List<List<Transaction>> feed, Outcomes outcomes, Payments payments, Findings findings) {
        this.outcomes = outcomes;
        this.payments = payments;
        this.findings = findings;
        for (Outcome outcome : outcomes.keyed()) {
            if (outcome.operation() instanceof VoidHold end && outcome.reply().succeeded())
                voids.put(end.hold(), outcome);
        }
        feed.forEach(partition -> partitions.add(tightened(partition.stream().map(this::explain).toList())));
        outcomes.byTransaction()
                .forEach((id, outcome) -> findings.expect(DURABLE, seen.contains(id), () -> "lost " + outcome));
        for (Outcome outcome : outcomes.keyed()) {
            if (outcome.operation() instanceof Operation.Keyed set && outcome.reply().succeeded()
                    && (set instanceof Operation.SetStatus || set instanceof Operation.SetTerms)) {
                findings.expect(DURABLE, seen.contains("update " + set.key()), () -> "lost " + outcome);
            }
        }
        for (Outcome outcome : outcomes.accounts()) {
            if (outcome.operation() instanceof OpenAccount open && open.openingBalance() > 0) {
                findings.expect(DURABLE, seen.contains("opening of " + open.id()), () -> "lost " + outcome);
            }
        }
    }

    List<List<Commit>> partitions() {
        return partitions;
    }

    Iterable<Commit> commits() {
        return () -> partitions.stream().flatMap(List::stream).iterator();
    }

    private Commit explain(Transaction transaction) {
        var byCurrency = new Amounts();
        transaction.entries().forEach(entry -> byCurrency.add(entry.currency(), entry.amount()));
        findings.expect(ZERO_SUM, byCurrency.allZero(), transaction::toString);
        once(transaction.id(), transaction);
        return switch (transaction.type()) {
            case "opening" -> requested(transaction, opening(transaction));
            case "account" -> creation(transaction);
            case "account_update" -> {
                once("update " + transaction.reference(), transaction);
                yield requested(transaction, outcomes.ofKey(Objects.requireNonNull(transaction.reference()), 0));
            }
            case "notification" -> notified(transaction);
            case "hold_end" -> holdEnd(transaction);
            case "shortfall", "repayment" -> debt(transaction);
            default -> requested(transaction, outcomes.byTransaction().get(transaction.id()));
        };
    }

    private void once(String what, Transaction transaction) {
        findings.expect(ONCE, seen.add(what), () -> what + " is there twice: " + transaction);
    }

    private @Nullable Outcome opening(Transaction transaction) {
        for (Entry entry : transaction.entries()) {
            if (entry.amount() <= 0) continue;
            once("opening of " + entry.account(), transaction);
            return outcomes.ofAccount(entry.account());
        }
        return null;
    }

    private Commit requested(Transaction transaction, @Nullable Outcome outcome) {
        findings.expect(ONCE, outcome != null, () -> "no client was told of " + transaction);
        if (outcome == null) return new Commit(transaction, null, Window.ANY_TIME);
        if (outcome.operation() instanceof Transfer transfer && transfer.funds().movesLess()) {
            long amount = Amounts.byAccount(transaction.entries()).of(transfer.to());
            movedUpTo.put(transaction.id(), Math.clamp(amount, 1, transfer.amount()));
        }
        // A refund's entries depend on the payment's earlier facts, so the payment check covers them.
        if (outcome.operation() instanceof Refund refund) {
            once("refund " + payments.names().of(refund) + " of " + refund.payment(), transaction);
        } else {
            findings.expect(DURABLE,
                    Amounts.byAccount(transaction.entries()).equals(effect(transaction.id(), outcome.operation())),
                    () -> "wrong entries for " + outcome + ": " + transaction);
            Payments.Known made = payments.withId(transaction.id());
            findings.expect(DURABLE,
                    Amounts.byAccount(transaction.pending())
                            .equals(made == null ? new Amounts() : new PaymentState().pending(made.terms())),
                    () -> "wrong pending money for " + outcome + ": " + transaction);
        }
        return new Commit(transaction, outcome.operation(), outcome.window());
    }

    /** The entries that a request must post, or null if it should not have posted at all. */
    private @Nullable Amounts effect(String id, @Nullable Operation operation) {
        return switch (operation) {
            case OpenAccount open -> moved("funding:" + open.currency(), open.id(), open.openingBalance());
            case Transfer transfer ->
                moved(transfer.from(), transfer.to(), movedUpTo.getOrDefault(id, transfer.amount()));
            case MultiLeg multi -> Amounts.byAccount(multi.legs());
            case PlaceHold _,Operation.SetStatus _,Operation.SetTerms _ -> new Amounts();
            case Pay _,Capture _ -> {
                Payments.Known payment = payments.withId(id);
                yield payment == null ? null : new PaymentState().money(payment.terms());
            }
            case Reverse reverse -> {
                Operation original = outcomes.madeBy(reverse.transaction());
                Amounts posted = effect(reverse.transaction(), original);
                yield posted != null && (original instanceof Transfer || original instanceof MultiLeg)
                        ? posted.negated()
                        : null;
            }
            case null, default -> null;
        };
    }

    private static Amounts moved(String from, String to, long amount) {
        return new Amounts().add(from, -amount).add(to, amount);
    }

    private Commit notified(Transaction transaction) {
        Payments.Known payment = payments.withId(transaction.payment());
        if (payment != null && payments.chargesOf(payment) != null)
            return new Commit(transaction, null, new Window(payment.made().start(), Long.MAX_VALUE));
        Window sent = payment == null ? null : payment.facts().get(transaction.fact());
        findings.expect(ONCE, sent != null, () -> "no client sent the fact in " + transaction);
        if (payment == null || sent == null) return new Commit(transaction, null, Window.ANY_TIME);
        // An early fact is acknowledged before its payment is, and takes effect only with it.
        return new Commit(transaction, null, new Window(sent.start(), Math.max(sent.end(), payment.made().end())));
    }

    private Commit creation(Transaction transaction) {
        findings.expect(ONCE, transaction.entries().isEmpty() && transaction.pending().isEmpty(),
                () -> "the creation of an account moved money: " + transaction);
        return new Commit(transaction, null, Window.ANY_TIME);
    }

    private Commit holdEnd(Transaction transaction) {
        findings.expect(ONCE, transaction.entries().isEmpty(), () -> "the end of a hold moved money: " + transaction);
        Outcome voided = voids.get(transaction.hold());
        return voided == null
                ? new Commit(transaction, null, Window.ANY_TIME)
                : new Commit(transaction, voided.operation(), voided.window());
    }

    private Commit debt(Transaction transaction) {
        Set<String> owners = new HashSet<>();
        transaction.entries().forEach(entry -> owners.add(Books.owner(entry.account())));
        findings.expect(ONCE, owners.size() == 1, () -> "debt moved between accounts: " + transaction);
        return new Commit(transaction, null, Window.ANY_TIME);
    }

    private List<Commit> tightened(List<Commit> commits) {
        long[] ends = new long[commits.size()];
        long end = Long.MAX_VALUE;
        for (int i = commits.size() - 1; i >= 0; i--) {
            end = Math.min(end, commits.get(i).window().end());
            ends[i] = end;
        }
        List<Commit> tightened = new ArrayList<>(commits.size());
        Commit lastSent = null;
        for (int i = 0; i < commits.size(); i++) {
            Commit commit = commits.get(i);
            Commit previous = commits.get(Math.max(0, i - 1));
            if (lastSent == null || commit.window().start() > lastSent.window().start()) lastSent = commit;
            Commit earlier = lastSent;
            findings.expect(ORDER, !commit.window().before(earlier.window()),
                    () -> commit + " was answered before " + earlier + " was sent, but follows it");
            findings.expect(ORDER, !commit.transaction().time().isBefore(previous.transaction().time()),
                    () -> "time runs back from " + previous + " to " + commit);
            tightened.add(
                    new Commit(commit.transaction(), commit.cause(), new Window(earlier.window().start(), ends[i])));
        }
        return tightened;
    }
}
