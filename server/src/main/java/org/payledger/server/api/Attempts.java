package org.payledger.server.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.http.Request;

/**
 * The keyed orders that one event loop has under way. A retry joins the attempt that it repeats, so a caller who gives
 * up too soon adds no work. A retry that reaches another loop meets the first attempt on the key's shard.
 */
final class Attempts {
    private static final class Attempt {
        final Order order;
        final CompletableFuture<Outcome<Recorded>> outcome;
        Request latest;

        Attempt(Request request, String key, Order order) {
            this.order = order;
            latest = request;
            outcome = request.gateway().submit(key, order, () -> latest.wanted());
        }
    }

    private final Map<String, Attempt> byKey = new HashMap<>();

    CompletableFuture<Outcome<Recorded>> submit(Request request, String key, Order order) {
        Attempt first = byKey.get(key);
        if (first != null && first.order.equals(order)) {
            first.latest = request;
            return first.outcome.thenApply(Attempts::replayed);
        }
        Attempt attempt = new Attempt(request, key, order);
        if (first != null) return attempt.outcome;
        byKey.put(key, attempt);
        return attempt.outcome.whenComplete((_, _) -> byKey.remove(key));
    }

    private static Outcome<Recorded> replayed(Outcome<Recorded> outcome) {
        return switch (outcome) {
            case Outcome.Applied<Recorded> applied -> new Outcome.Applied<>(applied.value(), true);
            case Outcome.Refused<Recorded> refused -> new Outcome.Refused<>(refused.refusal(),
                    refused.replayed() || refused.refusal().reason() != Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        };
    }
}
