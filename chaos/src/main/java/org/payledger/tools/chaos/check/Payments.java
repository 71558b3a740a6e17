package org.payledger.tools.chaos.check;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Channel.OfCharge;
import org.payledger.tools.chaos.history.Operation.Channel.Stripe;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Window;

/** Every acknowledged payment and the facts that clients sent about it, from clients' records alone. */
final class Payments {
    /** A payment, when it was made, and when each fact became known. */
    record Known(String id, Terms terms, Window made, Map<Fact, Window> facts) {
        PaymentState stateFrom(Predicate<Window> counted) {
            var state = new PaymentState();
            facts.forEach((fact, window) -> {
                if (counted.test(window)) state.join(fact);
            });
            return state;
        }
    }

    private final Map<String, Known> byId = new HashMap<>();
    /** The ids of payments, by those of their holds. */
    private final Map<String, String> captures = new HashMap<>();
    private final Map<String, Charges> charged = new HashMap<>();
    private final Map<List<Object>, Instant> times = new HashMap<>();
    private final Set<String> inDoubt = new HashSet<>();
    private final Rules rules;
    private final History history;
    private final Outcomes outcomes;
    private final RefundNames names;

    Payments(History history, Outcomes outcomes, Listed listed) {
        this.outcomes = outcomes;
        this.history = history;
        rules = history.rules();
        names = new RefundNames(history.exchanges(), outcomes);
        outcomes.byTransaction().forEach((id, outcome) -> {
            Terms terms = terms(outcome);
            if (terms != null) {
                var known = new Known(id, terms, outcome.window(), new HashMap<>(2));
                if (terms.flags().confirmed()) known.facts().put(Fact.SUCCEEDED, outcome.window());
                byId.put(id, known);
            }
            if (outcome.operation() instanceof Capture capture) captures.put(capture.hold(), id);
        });
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Notify notify) learn(exchange, notify, listed);
        }
        for (Outcome outcome : outcomes.byTransaction().values()) {
            if (!(outcome.operation() instanceof Refund refund)) continue;
            Known payment = withId(refund.payment());
            if (payment != null) payment.facts().merge(factOf(refund), outcome.window(), Window::firstOf);
            Charges charges = charged.get(refund.payment());
            if (charges != null) charges.add(refund, outcome.window());
        }
    }

    /** No processor sends this type. It moves the same money as a notice, but is no evidence about the payment. */
    Fact factOf(Refund refund) {
        return new Fact("refund.requested", names.of(refund), null, refund.amount(), refund.merchant());
    }

    RefundNames names() {
        return names;
    }

    /** Before cluster version 6, no refund is shown as presumed. */
    boolean mustShowPresumed() {
        return rules.finalized();
    }

    Collection<Known> all() {
        return byId.values();
    }

    /** Null if the payment has no charge, or only an undated one of Stripe's. */
    @Nullable
    Charges chargesOf(Known payment) {
        return charged.get(payment.id());
    }

    /** The latest time that the processor gave a fact, if it gave any. */
    @Nullable
    Instant timeOf(Known payment, Fact fact) {
        return times.get(List.of(payment.id(), fact));
    }

    /** Whether one copy of some fact was given up, while another may have reached the payment. */
    boolean isInDoubt(Known payment) {
        return inDoubt.contains(payment.id());
    }

    @Nullable
    Known withId(@Nullable String id) {
        return byId.get(id);
    }

    @Nullable
    Known withKey(String key, long time) {
        Outcome outcome = outcomes.ofKey(key, time);
        boolean paid = outcome != null && outcome.reply().succeeded() && terms(outcome) != null;
        return outcome != null && paid ? withId(outcome.reply().as(Created.class).id()) : null;
    }

    @Nullable
    Known namedBy(Notify notify, long time) {
        return notify.paymentKey() == null
                ? withId(captures.getOrDefault(notify.payment(), notify.payment()))
                : withKey(notify.paymentKey(), time);
    }

    /** The other attempts that may have given a payment the same fact, or one that implies it. */
    Stream<Exchange> repeatsOf(Exchange first, Notify notify, Known payment) {
        return history.exchanges().stream().filter(other -> other.operation() instanceof Notify again
                && again.fact().implies(notify.fact()) && !other.equals(first) && other.reply().status() != 404
                && !(again.channel() instanceof Operation.Channel.Astray) && !isAmbiguous(again, other.sent())
                && payment.equals(namedBy(again, other.sent())));
    }

    /** Whether a fact names a key whose first life has ended. Such a key names no payment. */
    boolean isAmbiguous(Notify notify, long time) {
        String key = notify.paymentKey();
        Outcome first = key == null ? null : outcomes.ofKey(key, 0);
        return key != null && first != null
                && (!first.equals(outcomes.ofKey(key, time)) || rules.mustForget(first.window(), time));
    }

    /** A ledger that has forgotten keys also doubts a fact which names one, and is too large or too old for its payment. */
    boolean mayBeForEarlierUse(Notify notify, Known payment, long time) {
        if (isAmbiguous(notify, time)) return true;
        return notify.paymentKey() != null
                && (notify.fact().amount() > payment.terms().amount()
                        || notify.channel() instanceof Operation.Channel.Dated)
                && rules.mayForget(Window.ANY_TIME, Math.max(time, payment.made().end()));
    }

    private @Nullable Terms terms(Outcome outcome) {
        return switch (outcome.operation()) {
            case Pay pay -> Terms.of(pay);
            case Capture capture when outcomes.madeBy(capture.hold()) instanceof PlaceHold hold ->
                Terms.of(hold, capture);
            default -> null;
        };
    }

    private void learn(Exchange exchange, Notify notify, Listed listed) {
        Known payment = namedBy(notify, exchange.sent());
        if (payment == null || exchange.reply().status() == 404) return;
        if (notify.channel() instanceof Operation.Channel.Astray || isAmbiguous(notify, exchange.sent())) return;
        Window window = exchange.window();
        if (notify.channel() instanceof Operation.Channel.Dated(Instant time))
            times.merge(List.of(payment.id(), notify.fact()), time, BinaryOperator.maxBy(Instant::compareTo));
        if (notify.channel() instanceof OfCharge event && !(event instanceof Stripe stripe && stripe.created() == 0)) {
            charged.computeIfAbsent(payment.id(), _ -> new Charges(payment.terms())).add(notify, event, window);
        } else if (exchange.reply().status() != 200 && listed.isUnmatched(notify)) {
            if (rules.mustLapse(exchange.answered(), payment.made().start())) return;
            inDoubt.add(payment.id());
            window = new Window(window.start(), Long.MAX_VALUE);
        } else if (exchange.reply().status() != 200 && notify.paymentKey() != null
                && rules.mayLapse(exchange.sent(), payment.made().end())
                && repeatsOf(exchange, notify, payment).findAny().isPresent()) {
            // It may have been listed until a later copy was applied.
            if (rules.mustLapse(exchange.answered(), payment.made().start())) return;
            window = new Window(window.start(), Math.max(window.end(), listed.window.start()));
        } else if (exchange.reply().status() == 202 && rules.mayLapse(exchange.sent(), payment.made().end())) {
            // So it may have been until the network's own copy of it came.
            window = new Window(window.start(), window.end() + rules.lateness().toNanos());
        }
        payment.facts().merge(notify.fact(), window, Window::firstOf);
    }
}
