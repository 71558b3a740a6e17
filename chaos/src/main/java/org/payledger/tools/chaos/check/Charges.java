package org.payledger.tools.chaos.check;

import java.util.ArrayList;
import java.util.Collections;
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
import org.payledger.tools.chaos.history.Operation.Channel.DisputeTurn;
import org.payledger.tools.chaos.history.Operation.Channel.OfCharge;
import org.payledger.tools.chaos.history.Operation.Channel.OwnCharge;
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
        final String id;
        final Set<Fact> facts = new HashSet<>();
        final Map<String, Long> reinstated = new HashMap<>();
        /** Its one dispute that has dated turns. */
        final Map<Notify, DisputeTurn> turns = new HashMap<>();
        String currency;
        boolean trusted = true;
        long created;
        long captured;

        Charge(String id, String currency) {
            this.id = id;
            this.currency = currency;
        }

        void add(Fact fact, long total, long givenBack) {
            facts.add(fact);
            captured = Math.max(captured, total);
            if (fact.dispute() != null) reinstated.merge(fact.dispute(), givenBack, Math::max);
        }

        /** That dispute takes the sum of its longest list of movements, if it has any. It holds that until it first closes. */
        Fact turned() {
            var last = Collections.max(turns.entrySet(), Map.Entry.comparingByValue(Comparator
                    .comparingInt((DisputeTurn turn) -> turn.moves().size()).thenComparingLong(DisputeTurn::second)));
            Fact fact = last.getKey().fact();
            List<Long> moves = last.getValue().moves();
            boolean open = turns.keySet().stream().allMatch(turn -> turn.fact().type().equals("dispute.opened"));
            return moves.isEmpty()
                    ? fact
                    : new Fact(open ? "dispute.opened" : "dispute.lost", null, fact.dispute(),
                            -moves.stream().mapToLong(Long::longValue).sum());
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
    /** The splits that such requests name, by those amounts. */
    private final Map<Long, String> sellers = new HashMap<>();
    private final Map<Operation, Window> sent = new HashMap<>();

    Charges(Terms terms) {
        this.terms = terms;
    }

    void add(Notify notify, OfCharge event, Window window) {
        Charge charge = charges.computeIfAbsent(event.charge(), id -> new Charge(id, terms.currency()));
        Fact fact = notify.fact();
        switch (event) {
            case Stripe stripe -> {
                charge.trusted = notify.paymentKey() == null;
                charge.currency = stripe.currency();
                charge.created = stripe.created();
                charge.add(fact, stripe.captured(), stripe.reinstated());
            }
            case OwnCharge own -> {
                charge.add(fact, own.captured(), own.reinstated());
                if (fact.confirms()) charge.facts.add(Fact.SUCCEEDED);
            }
            case DisputeTurn turn -> charge.turns.put(notify, turn);
        }
        sent.merge(notify, window, Window::firstOf);
    }

    /** A refund that was accepted. */
    void add(Refund request, Window window) {
        requests.add(request.amount());
        if (request.refund() != null) namedAmounts.add(request.amount());
        if (request.merchant() != null) sellers.put(request.amount(), request.merchant());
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
            if (event instanceof Notify notify && notify.channel() instanceof OfCharge named)
                part.add(notify, named, window);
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

    PaymentState state() {
        return state(bound());
    }

    /** Only one charge counts, and each of its refunds stands in for one request. */
    private PaymentState state(@Nullable Charge bound) {
        var state = new PaymentState();
        List<Long> unpaired = unpaired(bound);
        if (bound == null) {
            if (believed().anyMatch(Charge::failed)) state.join(Fact.FAILED);
        } else {
            state.leaveUncaptured(terms.amount() - bound.captured);
            if (!bound.turns.isEmpty()) state.join(bound.turned());
            for (Fact fact : bound.facts) {
                if (fact.equals(Fact.PROCESSING)) continue;
                state.join(new Fact(fact.type(), fact.refund(), fact.dispute(),
                        fact.amount() - bound.reinstated.getOrDefault(fact.dispute(), 0L)));
                if (fact.refund() != null && sellers.containsKey(fact.amount()))
                    state.join(request(fact.refund(), fact.amount()));
            }
        }
        for (int i = 0; i < unpaired.size(); i++)
            state.join(request("request " + i, unpaired.get(i)));
        return state;
    }

    private Fact request(String id, long amount) {
        return new Fact("refund.requested", id, null, amount, sellers.get(amount));
    }

    /** How many refunds stand in for requests with no id. */
    long presumed() {
        Predicate<Long> unnamed = amount -> !namedAmounts.contains(amount);
        return requests.stream().filter(unnamed).count() - unpaired(bound()).stream().filter(unnamed).count();
    }

    /** A request that a failed charge carried out has ended with it, and takes nothing from the next. */
    private List<Long> unpaired(@Nullable Charge charge) {
        List<Long> unpaired = new ArrayList<>(requests);
        Stream.concat(Stream.ofNullable(charge), believed().filter(Charge::failed))
                .flatMap(bound -> bound.facts.stream()).filter(fact -> fact.refund() != null)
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
            if (!charge.currency.equals(terms.currency())) {
                matters.add(Matter.of("contradiction", charge.currency, id));
            } else if (!charge.trusted) {
                matters.add(Matter.of("unmatched", id));
            } else if (charge.stands() && !charge.equals(bound())) {
                matters.add(Matter.of("second_charge", id, charge.captured));
            } else if (charge.failed()) {
                state(charge).taken().forEach((part, amount) -> {
                    if (charge.facts.stream().anyMatch(fact -> part.equals(fact.part())))
                        matters.add(Matter.of("excess", id, amount, part));
                });
            }
        });
        return matters;
    }

    private Stream<Charge> believed() {
        return charges.values().stream()
                .filter(charge -> charge.trusted && charge.currency.equals(terms.currency()));
    }

    /** The oldest that collected the payment. Those in the ledger's own format have no age, so it is the one with most left. */
    private @Nullable Charge bound() {
        return believed().filter(Charge::stands).min(Comparator.comparingLong((Charge charge) -> charge.created)
                .thenComparingLong(charge -> state(charge).beyond(terms)).thenComparing(charge -> charge.id))
                .orElse(null);
    }

    @Override
    public String toString() {
        return terms + " after " + sent.keySet();
    }
}
