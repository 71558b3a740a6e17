package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.Promise.ANSWERS;
import static org.payledger.tools.chaos.check.Promise.DURABLE;
import static org.payledger.tools.chaos.check.Promise.FACTS;
import static org.payledger.tools.chaos.check.Promise.FRESH_READS;
import static org.payledger.tools.chaos.check.Promise.HEALING;
import static org.payledger.tools.chaos.check.Promise.NO_OVERDRAFT;
import static org.payledger.tools.chaos.check.Promise.ONE_RESULT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Journal.Commit;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Part;
import org.payledger.tools.chaos.history.Views.Payment;
import org.payledger.tools.chaos.history.Window;

/** Payments: their facts, their money, and what look-ups showed. */
final class PaymentCheck {
    private final Payments payments;
    private final Outcomes outcomes;
    private final Findings findings;
    private final Map<String, List<Exchange>> lookUps = new HashMap<>();
    private final Map<String, List<Commit>> factsByPayment = new HashMap<>();

    PaymentCheck(Payments payments, Outcomes outcomes, Findings findings) {
        this.payments = payments;
        this.outcomes = outcomes;
        this.findings = findings;
    }

    /** Each fact in the journal posts exactly the change that it makes, and together they are all that was sent. */
    void money(Journal journal) {
        for (Commit commit : journal.commits()) {
            String id = commit.cause() instanceof Refund refund ? refund.payment() : commit.transaction().payment();
            if (id != null && factOf(commit) != null)
                factsByPayment.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(commit);
        }
        for (Known payment : payments.all()) {
            Charges charges = payments.chargesOf(payment);
            if (charges != null) {
                netMoney(payment, charges);
                continue;
            }
            var state = new PaymentState();
            factsByPayment.getOrDefault(payment.id(), List.of())
                    .forEach(commit -> apply(payment.terms(), state, commit));
            PaymentState acknowledged = payment.stateFrom(window -> window.end() < Long.MAX_VALUE);
            findings.expect(DURABLE, state.covers(acknowledged),
                    () -> payment + " should be " + acknowledged + ", but its transactions make it " + state);
        }
    }

    private void netMoney(Known payment, Charges charges) {
        Amounts net = new PaymentState().money(payment.terms());
        factsByPayment.getOrDefault(payment.id(), List.of()).forEach(
                commit -> commit.transaction().entries().forEach(entry -> net.add(entry.account(), entry.amount())));
        Amounts pending = new PaymentState().pending(payment.terms());
        factsByPayment.getOrDefault(payment.id(), List.of()).forEach(
                commit -> commit.transaction().pending()
                        .forEach(change -> pending.add(change.account(), change.amount())));
        findings.expect(FACTS, pending.equals(charges.state().pending(payment.terms())),
                () -> pending + " is pending for " + charges);
        Amounts expected = charges.state().money(payment.terms());
        findings.expect(FACTS, net.equals(expected),
                () -> "expected " + expected + ", not " + net + ", for " + charges);
    }

    private void apply(Terms terms, PaymentState state, Commit commit) {
        if (commit.cause() instanceof Refund refund && !commit.transaction().entries().isEmpty()
                && (refund.merchant() == null || !state.hasRefund(refund.refund()))) {
            findings.expect(NO_OVERDRAFT, refund.amount() <= terms.amount() - state.returned(terms),
                    () -> "refunded beyond the payment " + terms + ", which was " + state + ": " + commit);
        }
        Amounts change = state.money(terms).negated();
        Amounts pending = state.pending(terms).negated();
        Fact fact = factOf(commit);
        if (fact != null) state.join(fact);
        state.money(terms).byName().forEach(change::add);
        state.pending(terms).byName().forEach(pending::add);
        findings.expect(FACTS, pending.equals(Amounts.byAccount(commit.transaction().pending())),
                () -> "expected " + pending + " of pending money for " + terms + ": " + commit);
        findings.expect(FACTS, change.equals(Amounts.byAccount(commit.transaction().entries())),
                () -> "expected " + change + " for " + terms + ": " + commit);
    }

    private @Nullable Fact factOf(Commit commit) {
        return commit.cause() instanceof Refund refund ? payments.factOf(refund) : commit.transaction().fact();
    }

    /** A fact that was only listed must be in the journal by the end. Call after {@link #money}. */
    void healed(Exchange listing, Notify notify) {
        findings.expect(HEALING, factsByPayment.getOrDefault(notify.payment(), List.of()).stream()
                .anyMatch(commit -> notify.fact().equals(factOf(commit))), () -> "never found: " + listing);
    }

    void notification(Exchange exchange, Notify notify, EndingCheck endings) {
        Known payment = payments.namedBy(notify, exchange.sent());
        boolean byHold = notify.payment() != null && outcomes.madeBy(notify.payment()) instanceof PlaceHold hold
                && hold.processor() != null;
        if (byHold && payment == null) endings.notified(exchange, Objects.requireNonNull(notify.payment()));
        boolean right = switch (exchange.reply().status()) {
            // A failure is no news for a hold that has ended with no capture.
            case 200 ->
                payment == null ? byHold && !notify.fact().confirms() : !exchange.window().before(payment.made());
            case 202 -> (byHold || notify.paymentKey() != null)
                    && (payment == null || !payment.made().before(exchange.window()));
            default -> payment == null
                    ? notify.paymentKey() == null || couldBeDecided(notify.paymentKey(), exchange.window())
                    : payments.mayBeForEarlierUse(notify, payment, exchange.answered());
        };
        findings.expect(ANSWERS, right, () -> exchange + " for " + payment);
        findings.expect(FACTS, exchange.reply().status() == 404 || !payments.isAmbiguous(notify, exchange.sent()),
                () -> exchange + " names a key that was used before");
    }

    /** Once a key has a result that is no payment, it can never name one. */
    private boolean couldBeDecided(String key, Window window) {
        Outcome outcome = outcomes.ofKey(key, window.start());
        return outcome != null && !window.before(outcome.window());
    }

    /** A refused key shows its refusal, once that has been acknowledged. */
    void lookUpByKey(Exchange exchange, String key) {
        Outcome outcome = outcomes.ofKey(key, exchange.sent());
        if (outcome == null || outcome.reply().succeeded() || !(outcome.operation() instanceof Pay)) {
            lookUp(exchange, payments.withKey(key, exchange.sent()));
            return;
        }
        Reply reply = exchange.reply();
        boolean tooEarly = reply.code().equals("payment_not_found") && !outcome.window().before(exchange.window());
        findings.expect(ONE_RESULT, tooEarly || reply.code().equals(outcome.reply().code()),
                () -> exchange + " after " + outcome);
    }

    void lookUp(Exchange exchange, @Nullable Known payment) {
        Window window = exchange.window();
        if (!exchange.reply().succeeded() || payment == null) {
            boolean absent = payment == null || !payment.made().before(window);
            findings.expect(FRESH_READS, absent && !exchange.reply().succeeded(), () -> exchange + " for " + payment);
            return;
        }
        Payment shown = exchange.reply().as(Payment.class);
        lookUps.computeIfAbsent(payment.id(), _ -> new ArrayList<>(1)).add(exchange);
        Charges charges = payments.chargesOf(payment);
        if (charges != null) {
            if (!charges.isSettledBefore(window)) return;
            lookUp(exchange, shown, payment.terms(), charges.state());
            long presumed = shown.refunds().stream().filter(Part::presumed).count();
            findings.expect(FACTS, presumed == charges.presumed() || (presumed == 0 && !payments.mustShowPresumed()),
                    () -> "expected " + charges.presumed() + " presumed refunds for " + charges + ": " + exchange);
            return;
        }
        PaymentState state = PaymentState.of(shown, payments.names());
        Terms terms = payment.terms();
        findings.expect(FRESH_READS, state.covers(payment.stateFrom(fact -> fact.before(window)))
                && payment.stateFrom(fact -> !window.before(fact)).covers(state), () -> exchange + " for " + payment);
        findings.expect(FACTS, shown.id().equals(payment.id()), exchange::toString);
        lookUp(exchange, shown, terms, state);
        for (Part refund : shown.refunds()) {
            Window request = payments.names().requestBehind(shown.id(), refund.id());
            findings.expect(FACTS, refund.presumed()
                    ? (request != null && !window.before(request))
                    : (request == null || !request.before(window) || !payments.mustShowPresumed()),
                    () -> refund + " is presumed only if it stands in for a request with no id: " + exchange);
            String name = payments.names().of(shown.id(), refund.id());
            if (name.equals(refund.id())) continue;
            findings.expect(FACTS, shown.refunds().stream().noneMatch(other -> other.id().equals(name))
                    && !payments.names().noticed(shown.id(), name).before(window),
                    () -> refund + " should be listed once, as " + name + ": " + exchange);
        }
    }

    private void lookUp(Exchange exchange, Payment shown, Terms terms, PaymentState state) {
        findings.expect(FACTS, Terms.of(shown).equals(terms) && shown.status().equals(state.status())
                && Amounts.byAccount(shown.entries()).equals(state.money(terms))
                && shown.amountRefunded() == state.refunded(terms) && shown.amountDisputed() == state.disputed(terms),
                () -> "expected " + state + " and " + state.money(terms) + " for " + terms + ": " + exchange);
    }

    /** Call after every look-up has been passed in. */
    void neverWentBack() {
        for (Known payment : payments.all()) {
            List<Exchange> reads = lookUps.getOrDefault(payment.id(), List.of());
            if (reads.size() <= 1) continue;
            BiPredicate<PaymentState, PaymentState> follows = payments.chargesOf(payment) == null
                    ? PaymentState::covers
                    : PaymentState::reopensNothingOf;
            List<PaymentState> states = reads.stream()
                    .map(read -> PaymentState.of(read.reply().as(Payment.class), payments.names()))
                    .toList();
            for (int i = 0; i < reads.size(); i++) {
                for (int j = 0; j < reads.size(); j++) {
                    Exchange earlier = reads.get(i);
                    Exchange later = reads.get(j);
                    if (!earlier.window().before(later.window())) continue;
                    findings.expect(FACTS, follows.test(states.get(j), states.get(i)),
                            () -> "went back from " + earlier + " to " + later);
                }
            }
        }
    }
}
