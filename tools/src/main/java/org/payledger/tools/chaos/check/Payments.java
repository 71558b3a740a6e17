package org.payledger.tools.chaos.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.check.PaymentState.Terms;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Capture;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.PlaceHold;
import org.payledger.tools.chaos.history.Operation.Refund;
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
    private final Outcomes outcomes;
    private final RefundNames names;

    Payments(Collection<Exchange> exchanges, Outcomes outcomes, RefundNames names) {
        this.outcomes = outcomes;
        this.names = names;
        outcomes.byTransaction().forEach((id, outcome) -> {
            Terms terms = terms(outcome);
            if (terms != null) byId.put(id, new Known(id, terms, outcome.window(), new HashMap<>(2)));
        });
        for (Outcome outcome : outcomes.byTransaction().values()) {
            if (outcome.operation() instanceof Refund refund) {
                learn(withId(refund.payment()), factOf(refund), outcome.window());
            }
        }
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof Notify notify) learn(namedBy(notify), notify.fact(), exchange.window());
        }
    }

    /** No processor sends this type. It moves the same money as a notice, but is no evidence about the payment. */
    Fact factOf(Refund refund) {
        return Fact.ofRefund("requested", names.of(refund), refund.amount());
    }

    RefundNames names() {
        return names;
    }

    Collection<Known> all() {
        return byId.values();
    }

    @Nullable
    Known withId(@Nullable String id) {
        return byId.get(id);
    }

    @Nullable
    Known withKey(String key) {
        Outcome outcome = outcomes.ofKey(key);
        boolean paid = outcome != null && outcome.reply().succeeded() && terms(outcome) != null;
        return outcome != null && paid ? withId(outcome.reply().as(Created.class).id()) : null;
    }

    @Nullable
    Known namedBy(Notify notify) {
        return notify.paymentKey() == null ? withId(notify.payment()) : withKey(notify.paymentKey());
    }

    private @Nullable Terms terms(Outcome outcome) {
        return switch (outcome.operation()) {
            case Pay pay -> new Terms(pay.customer(), pay.merchant(), pay.amount(), pay.fee(), pay.currency());
            case Capture capture when outcomes.madeBy(capture.hold()) instanceof PlaceHold hold ->
                new Terms(hold.customer(), hold.merchant(), capture.amount(), capture.fee(), hold.currency());
            default -> null;
        };
    }

    private static void learn(@Nullable Known payment, Fact fact, Window window) {
        if (payment != null) payment.facts().merge(fact, window, Window::firstOf);
    }
}
