package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.EXCEPTIONS;
import static org.payledger.tools.chaos.check.Promise.FACTS;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Listed.Matter;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.ListedException;

/** A fact that reaches no payment is listed, and one that should have reached its payment is not. */
record UnmatchedCheck(History history, Listing.Exceptions listing, Listed listed, Outcomes outcomes, Payments payments,
        EndingCheck endings, Findings findings) {
    void run(Journal journal) {
        datedFacts(journal);
        Set<ListedException> explained = new HashSet<>();
        Map<String, Long> captured = fullCaptures();
        Set<String> decided = decidedCharges();
        for (Exchange exchange : history.exchanges()) {
            if (!(exchange.operation() instanceof Notify notify)) continue;
            if (notify.payment() != null && outcomes.madeBy(notify.payment()) instanceof Operation.PlaceHold hold
                    && hold.processor() != null && payments.namedBy(notify, exchange.sent()) == null) {
                explained.addAll(underItsHold(exchange, notify.payment(), notify.fact()));
                continue;
            }
            explained.addAll(underItsCharge(exchange, notify, captured));
            explained.addAll(stillWaiting(exchange, notify, decided));
            if (exchange.reply().status() == 200) continue;
            String key = notify.paymentKey();
            Known payment = payments.namedBy(notify, exchange.sent());
            if (key == null && payment != null) continue;
            String subject = key == null ? notify.payment() : key;
            Matter matter = Matter.about(key == null ? "unknown_payment" : "unmatched", notify.fact());
            List<ListedException> rows = listed.about(subject).stream().filter(matter::is).toList();
            long deadline = payment == null ? listing.window().start() : payment.made().start();
            boolean due = exchange.reply().status() == 404
                    || (exchange.reply().status() == 202 && history.rules().mustLapse(exchange.answered(), deadline));
            findings.expect(EXCEPTIONS,
                    !due || !rows.isEmpty() || (payment != null && cameAgain(exchange, notify, payment)),
                    () -> "never listed: " + exchange);
            if (key == null || mayBeGivenUp(exchange, key, notify, payment)) explained.addAll(rows);
        }
        for (ListedException row : listing.rows()) {
            // Healing lists what it cannot read.
            if (payments.withId(row.subject()) != null || row.kind().equals("unfollowed")) continue;
            findings.expect(EXCEPTIONS, explained.contains(row), () -> "nothing calls for " + row);
        }
    }

    /** Whether a fact that lapsed, or one that supersedes it, was sent again in time for its key's first payment. */
    private boolean cameAgain(Exchange lapsed, Notify first, Known payment) {
        if (lapsed.reply().status() != 202 || payments.isAmbiguous(first, lapsed.sent())) return false;
        return payments.repeatsOf(lapsed, first, payment).anyMatch(other -> other.reply().succeeded()
                && !history.rules().mustLapse(other.answered(), payment.made().start()));
    }

    /** A card's hold that has ended with no capture lists each fact that implies money, and an open one lists nothing. */
    private List<ListedException> underItsHold(Exchange exchange, String hold, Fact fact) {
        if (!fact.confirms() || !endings.mayHaveEnded(hold, listing.window())) return List.of();
        List<ListedException> rows = listed.about(hold).stream().filter(Matter.about("unmatched", fact)::is).toList();
        boolean due = !exchange.reply().unknown() && endings.hasEnded(hold, listing.window());
        findings.expect(EXCEPTIONS, !due || !rows.isEmpty(), () -> "never listed: " + exchange);
        return rows;
    }

    /** For each charge, when the ledger first acknowledged that all of it was captured. */
    private Map<String, Long> fullCaptures() {
        Map<String, Long> times = new HashMap<>();
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Notify notify && exchange.reply().succeeded()
                    && notify.fact().equals(Fact.SUCCEEDED)
                    && notify.channel() instanceof Operation.Channel.Stripe event && event.captured() == event.amount())
                times.merge(event.charge(), exchange.answered(), Math::min);
        }
        return times;
    }

    /** The charges of which a capture or a failure was sent, whatever the answer. */
    private Set<String> decidedCharges() {
        Set<String> charges = new HashSet<>();
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Notify notify
                    && notify.channel() instanceof Operation.Channel.Stripe event
                    && (event.captured() > 0 || notify.fact().equals(Fact.FAILED)))
                charges.add(event.charge());
        }
        return charges;
    }

    /** A refund or a dispute that was answered as an exception stays listed, if nothing ever tells its charge's outcome. */
    private List<ListedException> stillWaiting(Exchange exchange, Notify notify, Set<String> decided) {
        if (!(notify.channel() instanceof Operation.Channel.Stripe event) || decided.contains(event.charge())
                || notify.fact().part() == null || !exchange.reply().isException())
            return List.of();
        List<ListedException> rows = listed.about(event.charge()).stream()
                .filter(Matter.about("unmatched", notify.fact())::is).toList();
        findings.expect(EXCEPTIONS, !rows.isEmpty(), () -> "never listed: " + exchange);
        return rows;
    }

    /**
     * A refund or a dispute is listed for good if its label names another payment. Any is listed while it waits for its charge,
     * and then stays on record only if an operator has closed it.
     */
    private List<ListedException> underItsCharge(Exchange exchange, Notify notify, Map<String, Long> captured) {
        Operation.Channel channel = notify.channel();
        boolean isAstray = channel instanceof Operation.Channel.Astray;
        if (channel instanceof Operation.Channel.Astray astray) channel = astray.event();
        if (!(channel instanceof Operation.Channel.Stripe event)) return List.of();
        Matter mislabelled = Matter.about("contradiction", notify.fact());
        findings.expect(EXCEPTIONS, !isAstray || exchange.reply().unknown() || listed.has(event.charge(), mislabelled),
                () -> "never listed: " + exchange);
        boolean mayHaveWaited = (notify.fact().refund() != null || notify.fact().dispute() != null)
                && exchange.sent() <= captured.getOrDefault(event.charge(), Long.MAX_VALUE);
        return listed.about(event.charge()).stream().filter(row -> (isAstray && mislabelled.is(row))
                || (mayHaveWaited && !row.isOpen() && Matter.about("unmatched", notify.fact()).is(row))).toList();
    }

    /** Once a key has been seen to expire, a fact from well before its key's payment is refused, and one from after it is not. */
    private void datedFacts(Journal journal) {
        Map<String, Instant> times = new HashMap<>();
        journal.commits().forEach(commit -> times.put(commit.transaction().id(), commit.transaction().time()));
        Rules rules = history.rules();
        long firstExpiry = history.exchanges().stream()
                .filter(each -> each.operation() instanceof Notify notify && payments.isAmbiguous(notify, each.sent()))
                .mapToLong(Exchange::sent).min().orElse(Long.MAX_VALUE);
        for (Exchange exchange : history.exchanges()) {
            if (!(exchange.operation() instanceof Notify notify) || notify.paymentKey() == null
                    || !(notify.channel() instanceof Operation.Channel.Dated(Instant dated)))
                continue;
            Known payment = payments.namedBy(notify, exchange.sent());
            Instant made = payment == null ? null : times.get(payment.id());
            if (payment == null || made == null || payments.isAmbiguous(notify, exchange.sent())) continue;
            if (exchange.sent() < firstExpiry && payment.equals(payments.namedBy(notify, 0))) continue;
            int status = exchange.reply().status();
            findings.expect(FACTS, dated.isBefore(made)
                    ? status != 200 || dated.plus(rules.window()).plus(rules.allowance()).isAfter(made)
                    : status != 404, () -> exchange + " for the payment of " + made);
        }
    }

    private boolean mayBeGivenUp(Exchange exchange, String key, Notify notify, @Nullable Known payment) {
        if (payment != null) {
            return history.rules().mayLapse(exchange.sent(), payment.made().end())
                    || payments.mayBeForEarlierUse(notify, payment, exchange.answered());
        }
        Outcome outcome = outcomes.ofKey(key, exchange.sent());
        return outcome != null || history.rules().mayLapse(exchange.sent(), listing.window().end());
    }
}
