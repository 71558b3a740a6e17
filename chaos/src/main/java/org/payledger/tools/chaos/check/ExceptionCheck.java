package org.payledger.tools.chaos.check;

import static java.util.Objects.requireNonNull;
import static org.payledger.tools.chaos.check.Promise.EXCEPTIONS;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Listed.Matter;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation.CloseException;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.ListedException;
import org.payledger.tools.chaos.history.Window;

/** A payment's exceptions are a function of its facts, whatever their order and whatever failed meanwhile. */
record ExceptionCheck(History history, Listing.Exceptions listing, Listed listed, Payments payments,
        Findings findings) {
    private static final String OVERDUE = "pending_too_long";
    private static final int SLOW_CHARGE = 21;

    void run(Journal journal) {
        Set<List<String>> distinct = new HashSet<>();
        for (ListedException row : listing.rows()) {
            findings.expect(EXCEPTIONS, distinct.add(List.of(row.kind(), row.subject(), row.detail())),
                    () -> "listed twice: " + row);
        }
        for (Commit commit : journal.commits()) {
            Known payment = payments.withId(commit.transaction().id());
            if (payment == null || payments.isInDoubt(payment)) continue;
            Charges charges = payments.chargesOf(payment);
            compare(payment, charges == null ? matters(payment) : charges.matters());
            overdue(payment, charges, commit.transaction().time());
        }
        closings();
    }

    /** One that an operator has closed stays on record, whether it still holds or not. */
    private void compare(Known payment, List<Matter> expected) {
        List<ListedException> actual = listed.about(payment.id());
        List<ListedException> open = actual.stream().filter(row -> row.isOpen() && !row.kind().equals(OVERDUE))
                .toList();
        findings.expect(EXCEPTIONS,
                expected.stream().allMatch(matter -> actual.stream().anyMatch(matter::is))
                        && open.stream().allMatch(row -> expected.stream().anyMatch(matter -> matter.is(row)))
                        && open.size() <= expected.size(),
                () -> "expected " + expected + ", not " + actual + ", for " + payment);
    }

    private List<Matter> matters(Known payment) {
        Set<Fact> facts = payment.facts().keySet();
        List<Matter> matters = new ArrayList<>();
        if (facts.contains(Fact.FAILED) && facts.stream().anyMatch(Fact::confirms))
            matters.add(Matter.of("contradiction", "failed", "succeeded"));
        for (List<Fact> part : facts.stream().filter(fact -> fact.part() != null)
                .collect(Collectors.groupingBy(fact -> fact.refund() + "/" + fact.dispute())).values()) {
            String id = requireNonNull(part.getFirst().part());
            LongSummaryStatistics amounts = part.stream().mapToLong(Fact::amount).summaryStatistics();
            if (amounts.getMin() < amounts.getMax()) matters.add(Matter.of("contradiction", id, amounts.getMax()));
            if (part.stream().map(Fact::type).toList().containsAll(List.of("dispute.lost", "dispute.won"))
                    && !wasWonLast(payment, id, amounts.getMax()))
                matters.add(Matter.of("contradiction", id, "won", "lost"));
        }
        matters.addAll(payment.stateFrom(_ -> true).excess(payment.terms()));
        return matters;
    }

    private boolean wasWonLast(Known payment, String dispute, long amount) {
        Instant lost = payments.timeOf(payment, Fact.ofDispute("lost", dispute, amount));
        Instant won = payments.timeOf(payment, Fact.ofDispute("won", dispute, amount));
        return lost != null && won != null && won.isAfter(lost);
    }

    /** A slow charge gets longer. Whatever was listed before it was heard of has closed itself. */
    private void overdue(Known payment, @Nullable Charges charges, Instant made) {
        Rules rules = history.rules();
        boolean pending = (charges == null ? payment.stateFrom(_ -> true) : charges.state()).status().equals("pending")
                || (charges != null && charges.awaitsACharge());
        Duration limit = rules.pending().multipliedBy(charges != null && charges.isProcessing() ? SLOW_CHARGE : 1);
        List<ListedException> rows = listed.about(payment.id()).stream().filter(row -> row.kind().equals(OVERDUE))
                .toList();
        boolean due = pending && Duration.ofNanos(listing.window().start() - payment.made().end())
                .compareTo(limit.plus(rules.allowance())) > 0;
        findings.expect(EXCEPTIONS, (!due || !rows.isEmpty()) && rows.stream().allMatch(row -> row.isOpen()
                ? pending && row.created().isAfter(made.plus(limit))
                : row.created().isAfter(made.plus(rules.pending()))),
                () -> payment + ", made at " + made + ", has " + rows);
    }

    /** The first note stands, and only an exception about a payment can be withdrawn before it is closed. */
    private void closings() {
        Map<String, ListedException> byId = new HashMap<>();
        listing.rows().forEach(row -> byId.put(row.id(), row));
        Map<CloseException, Window> closings = new HashMap<>();
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof CloseException close)
                closings.merge(close, exchange.window(), Window::firstOf);
        }
        for (Exchange exchange : history.exchanges()) {
            if (!(exchange.operation() instanceof CloseException close) || exchange.reply().unknown()) continue;
            ListedException last = byId.get(close.id());
            boolean right;
            if (exchange.reply().succeeded()) {
                ListedException shown = exchange.reply().as(ListedException.class);
                Window first = closings.get(new CloseException(close.id(), String.valueOf(shown.note())));
                right = last != null && !last.isOpen() && Objects.equals(last.note(), shown.note())
                        && shown.alreadyClosed() != close.note().equals(shown.note())
                        && (first == null || !exchange.window().before(first));
            } else {
                right = last == null || payments.withId(last.subject()) != null;
            }
            findings.expect(EXCEPTIONS, right, () -> exchange + ", which ended as " + last);
        }
        for (ListedException row : listing.rows()) {
            findings.expect(EXCEPTIONS, row.isOpen() || row.kind().equals(OVERDUE)
                    || closings.containsKey(new CloseException(row.id(), String.valueOf(row.note()))),
                    () -> "nobody closed " + row);
        }
    }
}
