package org.payledger.tools.chaos.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Listed.Matter;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Channel.Stripe;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Window;

/**
 * The model of a payment that may have several charges, captured in steps, and refunds of one amount with no id. It says
 * only where all that was sent must leave the payment, since the way there depends on the order.
 */
final class Charges {
    private static final class Charge {
        final Stripe first;
        final boolean trusted;
        final Set<Fact> facts = new HashSet<>();
        final Map<String, Long> reinstated = new HashMap<>();
        long captured;

        Charge(Stripe first, boolean trusted) {
            this.trusted = trusted;
            this.first = first;
        }

        boolean failed() {
            return facts.contains(Fact.FAILED);
        }

        boolean stands() {
            return !failed() && facts.contains(Fact.SUCCEEDED);
        }
    }

    private final Terms terms;
    private final Map<String, Charge> charges = new TreeMap<>();
    private final List<Long> requests = new ArrayList<>();
    /** The clients give a request with an id an amount that no other has. */
    private final Set<Long> namedAmounts = new HashSet<>();
    private final Map<Operation, Window> sent = new HashMap<>();

    Charges(Terms terms) {
        this.terms = terms;
    }

    void add(Notify notify, Stripe stripe, Window window) {
        Charge charge = charges.computeIfAbsent(stripe.charge(), _ -> new Charge(stripe, notify.paymentKey() == null));
        Fact fact = notify.fact();
        charge.facts.add(fact);
        charge.captured = Math.max(charge.captured, stripe.captured());
        if (fact.dispute() != null) charge.reinstated.merge(fact.dispute(), stripe.reinstated(), Math::max);
        sent.merge(notify, window, Window::firstOf);
    }

    /** A refund that was accepted. */
    void add(Refund request, Window window) {
        requests.add(request.amount());
        if (request.refund() != null) namedAmounts.add(request.amount());
        sent.put(request, window);
    }

    /** Each notice and each accepted refund, with when it arrived. */
    Map<Operation, Window> sent() {
        return sent;
    }

    /** The payment as it is if only these have arrived. */
    Charges only(Set<Operation> arrived) {
        var part = new Charges(terms);
        sent.forEach((event, window) -> {
            if (!arrived.contains(event)) return;
            if (event instanceof Refund request) part.add(request, window);
            if (event instanceof Notify notify && notify.channel() instanceof Stripe stripe)
                part.add(notify, stripe, window);
        });
        return part;
    }

    /** Whether a refund that carries out a request may have been reported as failed by the end of a window. */
    boolean mayHaveFailed(String request, Window window) {
        return sent.entrySet().stream()
                .anyMatch(one -> one.getKey() instanceof Notify notify && notify.fact().type().equals("refund.failed")
                        && notify.channel() instanceof Stripe stripe && stripe.label().equals(request)
                        && !window.before(one.getValue()));
    }

    boolean isSettledBefore(Window window) {
        return sent.values().stream().allMatch(each -> each.before(window));
    }

    /** The oldest charge that collected the payment counts, and each of its refunds stands in for one request. */
    PaymentState state() {
        var state = new PaymentState();
        List<Long> unpaired = unpaired();
        Charge bound = bound();
        if (bound == null) {
            if (believed().anyMatch(Charge::failed)) state.join(Fact.FAILED);
        } else {
            state.leaveUncaptured(terms.amount() - bound.captured);
            for (Fact fact : bound.facts) {
                if (fact.equals(Fact.PROCESSING)) continue;
                state.join(new Fact(fact.type(), fact.refund(), fact.dispute(),
                        fact.amount() - bound.reinstated.getOrDefault(fact.dispute(), 0L)));
            }
        }
        for (int i = 0; i < unpaired.size(); i++)
            state.join(Fact.ofRefund("requested", "request " + i, unpaired.get(i)));
        return state;
    }

    /** How many refunds stand in for requests with no id. */
    long presumed() {
        Predicate<Long> unnamed = amount -> !namedAmounts.contains(amount);
        return requests.stream().filter(unnamed).count() - unpaired().stream().filter(unnamed).count();
    }

    private List<Long> unpaired() {
        List<Long> unpaired = new ArrayList<>(requests);
        Stream.ofNullable(bound()).flatMap(bound -> bound.facts.stream()).filter(fact -> fact.refund() != null)
                .collect(Collectors.toMap(Fact::refund, Fact::amount, Math::max)).values().forEach(unpaired::remove);
        return unpaired;
    }

    boolean isProcessing() {
        return believed().anyMatch(charge -> charge.facts.contains(Fact.PROCESSING));
    }

    /** Whether no charge has collected the payment, and one is still under way. */
    boolean awaitsACharge() {
        return bound() == null
                && believed().anyMatch(charge -> charge.facts.contains(Fact.PROCESSING) && !charge.failed());
    }

    List<Matter> matters() {
        List<Matter> matters = new ArrayList<>(state().excess(terms));
        charges.forEach((id, charge) -> {
            if (!charge.first.currency().equals(terms.currency())) {
                matters.add(Matter.of("contradiction", charge.first.currency(), id));
            } else if (!charge.trusted) {
                matters.add(Matter.of("unmatched", id));
            } else if (charge.stands() && !charge.equals(bound())) {
                matters.add(Matter.of("second_charge", id, charge.captured));
            }
        });
        return matters;
    }

    private Stream<Charge> believed() {
        return charges.values().stream()
                .filter(charge -> charge.trusted && charge.first.currency().equals(terms.currency()));
    }

    private @Nullable Charge bound() {
        return believed().filter(Charge::stands).min(Comparator.comparingLong(charge -> charge.first.created()))
                .orElse(null);
    }

    @Override
    public String toString() {
        return terms + " after " + sent.keySet();
    }
}
