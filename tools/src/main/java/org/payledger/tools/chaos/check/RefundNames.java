package org.payledger.tools.chaos.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;

/**
 * The id under which the model knows each refund. One that was started without an id takes that of the first later notice
 * with its amount and a new id, and is then like any other. That is the whole rule as long as a payment's unnamed refunds
 * differ in amount and no notice bears a made-up id, which the clients see to.
 */
final class RefundNames {
    private record Named(@Nullable String payment, String refund) {}

    private record Sized(@Nullable String payment, long amount) {}

    private final Map<String, String> madeUpByKey = new HashMap<>();
    private final Map<Named, String> standIns = new HashMap<>();
    private final Map<String, Named> standInsByTransaction = new HashMap<>();
    private final Map<Named, Window> notices = new HashMap<>();

    RefundNames(History history, Outcomes outcomes) {
        for (Outcome outcome : outcomes.byTransaction().values()) {
            if (outcome.operation() instanceof Refund refund && refund.refund() == null)
                madeUpByKey.put(refund.key(), outcome.reply().as(Created.class).id());
        }
        history.feed().forEach(partition -> pair(partition, outcomes));
        for (Exchange exchange : history.exchanges()) {
            if (exchange.operation() instanceof Notify notify && notify.fact().refund() != null)
                notices.merge(new Named(notify.payment(), notify.fact().refund()), exchange.window(), Window::firstOf);
        }
    }

    /** Of a refund that succeeded. */
    String of(Refund refund) {
        return refund.refund() != null
                ? refund.refund()
                : of(refund.payment(), madeUpByKey.getOrDefault(refund.key(), ""));
    }

    /** Of the refund that a payment lists under this id. */
    String of(String payment, String listed) {
        return standIns.getOrDefault(new Named(payment, listed), listed);
    }

    /** When the first notice of a refund arrived. */
    Window noticed(String payment, String refund) {
        return notices.getOrDefault(new Named(payment, refund), Window.ANY_TIME);
    }

    /** When a notification that stands in for a refund arrived, or null if this one stands in for none. */
    @Nullable
    Window arrivalOf(Transaction notification) {
        return notices.get(standInsByTransaction.get(notification.id()));
    }

    private void pair(List<Transaction> partition, Outcomes outcomes) {
        Map<Sized, String> waiting = new HashMap<>();
        Set<Named> known = new HashSet<>();
        for (Transaction transaction : partition) {
            Fact fact = transaction.fact();
            if (outcomes.madeBy(transaction.id()) instanceof Refund refund) {
                known.add(new Named(refund.payment(), of(refund)));
                if (refund.refund() == null) waiting.put(new Sized(refund.payment(), refund.amount()), of(refund));
            } else if (fact != null && fact.refund() != null
                    && known.add(new Named(transaction.payment(), fact.refund()))) {
                String madeUp = waiting.remove(new Sized(transaction.payment(), fact.amount()));
                if (madeUp == null) continue;
                standIns.put(new Named(transaction.payment(), madeUp), fact.refund());
                standInsByTransaction.put(transaction.id(), new Named(transaction.payment(), fact.refund()));
            }
        }
    }
}
