package org.payledger.tools.chaos.check;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Window;

/** What a refused refund would have taken from each account. In a cart, that depends on all that the payment has given back. */
record RefundDebits(Known payment, @Nullable Charges charges, Refund refund, Window window) {
    /** Whether few enough of the payment's facts were open beside the request to try every choice of them. */
    boolean areKnown() {
        return (charges == null ? open(payment.facts()) : open(charges.sent())).size() <= Refundable.MOST_COMBINED;
    }

    /** Whether the refund's net amounts pass a test in any state that it may have met. */
    boolean anyMatch(Predicate<Amounts> test) {
        if (charges == null) {
            // A notice of its id may have stood in for another request, and then this one is a further refund.
            return Stream.concat(Stream.of(refund.key()), Stream.ofNullable(refund.refund()))
                    .anyMatch(id -> inAnyState(payment.facts(), facts -> {
                        var state = new PaymentState();
                        facts.forEach(state::join);
                        Amounts before = state.money(payment.terms());
                        state.join(new Fact("refund.requested", id, null, refund.amount(), refund.merchant()));
                        return test.test(changeFrom(before, state));
                    }));
        }
        return inAnyState(charges.sent(), events -> {
            Charges known = charges.only(events);
            Amounts before = known.state().money(payment.terms());
            known.add(refund, Window.ANY_TIME);
            return test.test(changeFrom(before, known.state()));
        });
    }

    private Amounts changeFrom(Amounts before, PaymentState after) {
        Amounts change = before.negated();
        after.money(payment.terms()).byName().forEach(change::add);
        return change;
    }

    private <T> boolean inAnyState(Map<T, Window> sent, Predicate<Set<T>> test) {
        Set<T> arrived = sent.entrySet().stream().filter(each -> each.getValue().before(window))
                .map(Map.Entry::getKey).collect(Collectors.toSet());
        return Refundable.withAnyOf(open(sent), arrived, test);
    }

    private <T> List<T> open(Map<T, Window> sent) {
        return sent.entrySet().stream()
                .filter(each -> !each.getValue().before(window) && !window.before(each.getValue()))
                .map(Map.Entry::getKey).toList();
    }
}
