package org.payledger.tools.chaos.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Channel.OfCharge;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Window;

/**
 * Whether a payment had too little left for a refund at some instant. By an instant, all that was answered has arrived, and
 * any of what is still open may have.
 */
record Refundable(Known payment, @Nullable Charges charges, Refund refund) {
    private static final List<String> TAKING = List.of("payment.failed", "refund.requested", "refund.succeeded",
            "dispute.opened", "dispute.lost");
    private static final String NO_CHARGE = "";
    static final int MOST_COMBINED = 12;

    boolean couldFallShort(Window window) {
        return charges == null
                ? instants(payment.facts().values(), window).anyMatch(this::factsFallShort)
                : instants(charges.sent().values(), window).anyMatch(now -> chargesFallShort(charges, now));
    }

    /** A new state becomes possible only when something is sent. */
    private static Stream<Window> instants(Collection<Window> sent, Window window) {
        return Stream.concat(Stream.of(window), sent.stream()).map(Window::start)
                .filter(time -> time >= window.start() && time <= window.end()).distinct()
                .map(time -> new Window(time, time));
    }

    /** The least is left if every fact that takes money has arrived, and none that gives it back but the certain. */
    private boolean factsFallShort(Window now) {
        PaymentState worst = payment.stateFrom(sent -> sent.before(now));
        Window failure = payment.facts().get(Fact.FAILED);
        if (failure != null && !now.before(failure) && !worst.status().equals("succeeded")) return true;
        payment.facts().forEach((fact, sent) -> {
            if (!now.before(sent) && TAKING.contains(fact.type())) worst.join(fact);
        });
        Terms terms = payment.terms();
        // Which split gave what depends on the order, but none gave more than all did.
        long given = terms.amount() - worst.refundable(terms);
        long room = refund.merchant() == null
                ? terms.amount()
                : terms.splits().stream()
                        .filter(split -> split.merchant().equals(refund.merchant())).mapToLong(Views.Split::amount)
                        .sum();
        return room - given < refund.amount();
    }

    /**
     * One charge counts at a time, but another's events can decide which. Only if too many are open to try every choice of
     * them are the others' left out, but for their failures.
     */
    private boolean chargesFallShort(Charges all, Window now) {
        boolean areFew = all.sent().values().stream().filter(sent -> !now.before(sent) && !sent.before(now))
                .count() <= MOST_COMBINED;
        return all.sent().keySet().stream().map(Refundable::chargeOf).distinct().limit(areFew ? 1 : Long.MAX_VALUE)
                .anyMatch(charge -> {
                    Set<Operation> arrived = new HashSet<>();
                    List<Operation> open = new ArrayList<>();
                    all.sent().forEach((event, sent) -> {
                        if (now.before(sent)) return;
                        if (sent.before(now)) arrived.add(event);
                        else if (areFew || List.of(charge, NO_CHARGE).contains(chargeOf(event))) open.add(event);
                        else if (event instanceof Notify notify && notify.fact().equals(Fact.FAILED))
                            arrived.add(event);
                    });
                    return withAnyOf(open, arrived, events -> fallsShort(all.only(events)));
                });
    }

    /** A request that a notice stands in for takes nothing, so it exceeds nothing. */
    private boolean fallsShort(Charges known) {
        PaymentState before = known.state();
        known.add(refund, Window.ANY_TIME);
        return before.status().equals("failed")
                || known.state().beyond(payment.terms()) > Math.max(0, before.beyond(payment.terms()));
    }

    static <T> boolean withAnyOf(List<T> open, Set<T> arrived, Predicate<Set<T>> test) {
        if (open.isEmpty()) return test.test(arrived);
        List<T> rest = open.subList(1, open.size());
        Set<T> more = new HashSet<>(arrived);
        more.add(open.getFirst());
        return withAnyOf(rest, more, test) || withAnyOf(rest, arrived, test);
    }

    private static String chargeOf(Operation event) {
        return event instanceof Notify notify && notify.channel() instanceof OfCharge named
                ? named.charge()
                : NO_CHARGE;
    }
}
