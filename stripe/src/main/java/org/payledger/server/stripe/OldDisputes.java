package org.payledger.server.stripe;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.payledger.server.stripe.DisputeReports.PREFIX;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.payledger.ledger.model.DisputeReport;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.server.stripe.Adjustments.Verdict;
import org.payledger.server.stripe.ChargeFile.Entry;

/**
 * A file's disputes until an upgrade from 0.5.0 is finalized. The ledger then keeps the largest amounts and takes a win as final,
 * so the file must order the reports, offset those that follow a dismissal, and list what the ledger cannot follow.
 *
 * @param entries the file's own, which this changes
 */
record OldDisputes(ChargeFile file, List<Entry> entries) {
    /** Within a second, by the sums that release 0.5.0 kept, which grow with each movement. */
    static final Comparator<Adjustment> ORDER = Comparator.comparingLong(OldDisputes::second)
            .thenComparingLong(one -> one.atVersion5().amount() + returned(one));

    void add(Adjustment added) {
        long givenBack = added.isDismissal() ? givenBackBeforeReopening(added) : 0;
        if (givenBack > 0) file.add(added.after(givenBack));
        file.add(added.atVersion5());
        // A report from between two dismissals has been ended, however late it comes.
        if (added.isDismissal())
            file.change(one -> one.isDismissal() && one.id().equals(added.id()) ? one.join(added) : one);
    }

    /** A reopened dispute counts on top of its earlier dismissal, and so must the dismissal that ends it. */
    private long givenBackBeforeReopening(Adjustment dismissal) {
        List<Adjustment> ended = file.all().stream()
                .filter(one -> one.id().equals(dismissal.id()) && !one.outlasts(dismissal)).toList();
        return sentDismissals().stream().filter(earlier -> ended.stream().anyMatch(one -> one.outlasts(earlier)))
                .mapToLong(Adjustment::amount).max().orElse(0);
    }

    List<Adjustment> sentDismissals() {
        return entries.stream().filter(Entry::sent).map(Entry::adjustment).filter(Adjustment::isDismissal).toList();
    }

    /** Adds what only the ledger has of the disputes that have been dismissed. */
    void recall(List<PaymentView.Line> lines) {
        for (PaymentView.Line line : lines) {
            Fact fact = line.fact();
            Adjustment dismissal = file.all().stream().filter(one -> one.isDismissal() && one.id().equals(fact.id()))
                    .max(Comparator.comparingLong(Adjustment::time)).orElse(null);
            if (dismissal == null || !fact.type().isDispute() || fact.type() == Fact.Type.DISPUTE_WON) continue;
            if (!file.adjustments().standsAlone(dismissal)) {
                if (!file.isFull()) recallGivenBack(line, dismissal);
            } else if (fact.type() == Fact.Type.DISPUTE_OPENED) {
                entries.add(new Entry(Adjustment.recalled(fact.id(), line, dismissal.currency()), false, false));
            }
        }
    }

    /**
     * If the ledger has more of a dispute than the file would tell it, the file has lost a dismissal that was sent. Later
     * reports must still count on top of that.
     */
    private void recallGivenBack(PaymentView.Line line, Adjustment dismissal) {
        List<Adjustment> reports = file.all().stream().filter(one -> one.id().equals(dismissal.id())).toList();
        List<Adjustment> dismissals = sentDismissals();
        Adjustments verdicts = file.adjustments();
        List<Adjustment> told = reports.stream()
                .filter(one -> verdicts.of(one) == Verdict.COUNTS || dismissals.contains(one))
                .map(one -> one.after(dismissals)).toList();
        if (line.reinstated() == 0 || surplus(line, told) <= 0) return;
        List<Adjustment> later = reports.stream().filter(one -> one.outlasts(dismissal)).toList();
        Adjustment lost = dismissal
                .ofAll(later.isEmpty() ? line.fact().amount() : Math.min(line.reinstated(), surplus(line, later)));
        entries.removeIf(entry -> entry.adjustment().saysSameAs(lost));
        entries.add(new Entry(lost, false, true));
    }

    /** By how much the ledger's sums for a dispute exceed those of some reports. */
    private static long surplus(PaymentView.Line line, List<Adjustment> reports) {
        return Math.max(line.fact().amount() - reports.stream().mapToLong(Adjustment::amount).max().orElse(0),
                line.reinstated() - reports.stream().mapToLong(Adjustment::reinstated).max().orElse(0));
    }

    /** Release 0.5.0 did not count a report's movements, but it has those of any that came before it in {@link #ORDER}. */
    static int leastMovements(Adjustment old, Map<Adjustment, DisputeReport> before) {
        return before.entrySet().stream().mapToInt(each -> {
            Adjustment other = each.getKey();
            int movements = each.getValue().movements();
            if (second(other) < second(old)) return movements;
            long out = old.amount() - other.atVersion5().amount();
            long back = returned(old) - returned(other);
            return out < 0 || back < 0 ? 0 : movements + (out == back ? 0 : 1);
        }).max().orElse(0);
    }

    /** The last second with two states of a dispute's money, of which only one has a count of its movements. */
    static OptionalLong tie(List<Adjustment> reports) {
        return reports.stream().filter(old -> old.booked() == null && old.isWithdrawn())
                .filter(old -> reports.stream().anyMatch(one -> one.booked() != null && one.isWithdrawn()
                        && second(one) == second(old) && net(one) != net(old)))
                .mapToLong(OldDisputes::second).max();
    }

    /** Puts the reports from after a tie behind those in it, whose counts may have been put too high. */
    static void outrank(Map<Adjustment, DisputeReport> wholes, long tie) {
        Predicate<DisputeReport> isLater = one -> one.second() > tie && one.movements() > 0;
        int most = wholes.values().stream().filter(isLater.negate()).mapToInt(DisputeReport::movements).max().orElse(0);
        int lead = most
                - wholes.values().stream().filter(isLater).mapToInt(DisputeReport::movements).min().orElse(most);
        wholes.replaceAll((_, one) -> lead > 0 && isLater.test(one)
                ? new DisputeReport(one.movements() + lead, one.second(), one.type(), one.amount(), one.reinstated())
                : one);
    }

    private static long net(Adjustment report) {
        return report.atVersion5().amount() - returned(report);
    }

    static long second(Adjustment report) {
        return MICROSECONDS.toSeconds(report.time());
    }

    private static long returned(Adjustment report) {
        Adjustment old = report.atVersion5();
        return old.type() == Fact.Type.DISPUTE_WON ? old.amount() : old.reinstated();
    }

    /** Why the ledger does not follow the reports of one dispute, if it does not. */
    static Optional<String> contradiction(List<Adjustment> reports) {
        List<Adjustment> wins = reports.stream().filter(one -> one.type() == Fact.Type.DISPUTE_WON).toList();
        return wins.isEmpty() ? lowered(reports) : withdrawnAfter(reports, wins);
    }

    private static Optional<String> withdrawnAfter(List<Adjustment> reports, List<Adjustment> wins) {
        return reports.stream()
                .filter(one -> one.type() != Fact.Type.DISPUTE_WON && one.isWithdrawn()
                        && one.amount() > one.reinstated())
                .filter(one -> wins.stream()
                        .allMatch(win -> win.isWithdrawn() ? one.amount() > win.amount() : one.time() > win.time()))
                .max(Comparator.comparingLong(Adjustment::amount))
                .map(one -> PREFIX + one.id() + " counts as won, but Stripe has withdrawn money for it since, making "
                        + one.amount() + " " + one.currency() + " in all");
    }

    private static Optional<String> lowered(List<Adjustment> reports) {
        return reports.stream().filter(one -> !one.isDismissal())
                .max(Comparator.comparingLong(Adjustment::amount).thenComparing(Adjustment::isWithdrawn)
                        .thenComparingLong(Adjustment::time))
                .flatMap(largest -> reports.stream()
                        .filter(one -> one.amount() < largest.amount() && mayFollow(one, largest))
                        .min(Comparator.comparingLong(Adjustment::amount))
                        .map(one -> PREFIX + one.id() + " was lowered from " + largest.amount() + " to " + one.amount()
                                + " " + one.currency() + ", and the ledger keeps the larger amount"));
    }

    /** Balance transactions are only ever added, so they order the reports of one second. */
    private static boolean mayFollow(Adjustment one, Adjustment other) {
        return other.isWithdrawn() ? one.time() > other.time() : one.isWithdrawn() || one.time() >= other.time();
    }
}
