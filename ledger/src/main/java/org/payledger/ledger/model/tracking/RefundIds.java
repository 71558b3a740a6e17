package org.payledger.ledger.model.tracking;

import java.util.List;
import java.util.Optional;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;

/** The ids by which a transaction names a refund of a payment. */
public record RefundIds(Cause.Earlier payment, List<String> ids) {
    public static Optional<RefundIds> in(Cause cause) {
        return Optional.ofNullable(switch (cause) {
            case Cause.Refund request -> new RefundIds(request.payment(), List.of(request.refund()));
            case Cause.Notification(Cause.Earlier payment, Fact fact, _, _) when fact.type().isRefund() ->
                new RefundIds(payment, List.of(fact.plain().id()));
            case Cause.Reported(Cause.Earlier payment, Notice.Refund refund, _, _) -> new RefundIds(payment,
                    refund.request().isEmpty()
                            ? List.of(refund.fact().id())
                            : List.of(refund.fact().id(), refund.request()));
            default -> null;
        });
    }
}
