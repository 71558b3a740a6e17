package org.payledger.tools.chaos.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.check.Outcomes.Outcome;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Views.Created;
import org.payledger.tools.chaos.history.Window;

/**
 * The id under which the model knows each refund. One that was started without an id takes that of the notice which has its
 * amount and which no request names, whichever of them came first, and is then like any other. That is the whole rule as
 * long as a payment's unnamed refunds differ in amount, each has at most one such notice, and no notice bears a made-up id,
 * which the clients see to.
 */
final class RefundNames {
    private record Named(@Nullable String payment, String refund) {}

    private record Sized(@Nullable String payment, long amount) {}

    private final Map<String, String> madeUpByKey = new HashMap<>();
    private final Map<Named, String> standIns = new HashMap<>();
    private final Map<Named, Window> notices = new HashMap<>();
    private final Map<Named, Window> presumed = new HashMap<>();

    RefundNames(Collection<Exchange> exchanges, Outcomes outcomes) {
        Map<Sized, String> unnamed = new HashMap<>();
        Map<String, Window> accepted = new HashMap<>();
        Set<Named> requested = new HashSet<>();
        for (Outcome outcome : outcomes.byTransaction().values()) {
            if (!(outcome.operation() instanceof Refund refund)) continue;
            if (refund.refund() != null) {
                requested.add(new Named(refund.payment(), refund.refund()));
            } else {
                String madeUp = outcome.reply().as(Created.class).id();
                madeUpByKey.put(refund.key(), madeUp);
                accepted.put(madeUp, outcome.window());
                unnamed.put(new Sized(refund.payment(), refund.amount()), madeUp);
            }
        }
        for (Exchange exchange : exchanges) {
            if (!(exchange.operation() instanceof Notify notify) || notify.fact().refund() == null) continue;
            var notice = new Named(notify.payment(), notify.fact().refund());
            notices.merge(notice, exchange.window(), Window::firstOf);
            String madeUp = unnamed.get(new Sized(notify.payment(), notify.fact().amount()));
            if (madeUp != null && !requested.contains(notice)) {
                standIns.put(new Named(notify.payment(), madeUp), notice.refund());
                presumed.put(notice, accepted.get(madeUp));
            }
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

    /** When the request was accepted that a notice stands in for, or null if there is none. */
    @Nullable
    Window requestBehind(String payment, String notice) {
        return presumed.get(new Named(payment, notice));
    }

    /** When the first notice of a refund arrived. */
    Window noticed(String payment, String refund) {
        return notices.getOrDefault(new Named(payment, refund), Window.ANY_TIME);
    }
}
