package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.PaymentView.Line;
import org.payledger.ledger.model.Recorded;
import org.payledger.server.http.Problem;

/**
 * Holds back a refund that cluster version 4 would pay again: one under the id of a notice that stands in for an earlier
 * request. Version 5 refuses it for good. A notice that comes after this look is no matter, since the request was then first.
 */
final class StandIns {
    private static final int FIRST_VERSION_THAT_REFUSES = 5;
    private static final int PAGE_ROWS = 1000;

    private StandIns() {}

    static boolean mayConcern(Gateway gateway, Order order) {
        return order instanceof Order.Refund refund && !refund.refund().isEmpty()
                && gateway.clusterVersion() < FIRST_VERSION_THAT_REFUSES;
    }

    /** Fails as retryable if the order may not be submitted yet. A key that has its answer always may. */
    static CompletableFuture<Boolean> check(Gateway gateway, String key, Order order) {
        if (!(order instanceof Order.Refund refund && mayConcern(gateway, order))) return completedFuture(true);
        return paysAgain(gateway, refund)
                .thenCompose(
                        again -> again ? gateway.findByKey(key).thenApply(Optional::isPresent) : completedFuture(true))
                .thenApply(allowed -> {
                    if (allowed) return true;
                    throw Problem
                            .unavailable("the processor's refund of this id stands in for an earlier request, so this"
                                    + " one is held back until a second is reported, or an operator runs `payledger cluster finalize`");
                });
    }

    private static CompletableFuture<Boolean> paysAgain(Gateway gateway, Order.Refund refund) {
        return gateway.find(refund.payment()).thenCompose(found -> {
            List<Line> alike = found.stream().flatMap(payment -> payment.view().lines().stream())
                    .filter(line -> line.fact().type().isRefund() && line.fact().amount() == refund.amount()).toList();
            boolean reported = alike.stream().anyMatch(line -> line.reported()
                    && (line.fact().id().equals(refund.refund()) || line.processorId().equals(refund.refund())));
            return reported
                    ? requests(gateway, refund, null, new HashMap<>())
                            .thenApply(asked -> paysAgain(refund, alike, asked))
                    : completedFuture(false);
        });
    }

    /** A request that is paired with a notice has no line of its own. It counts again if no notice is left for it. */
    private static boolean paysAgain(Order.Refund refund, List<Line> alike, Map<String, Long> asked) {
        Set<String> own = alike.stream().map(Line::idAtProcessor).collect(Collectors.toSet());
        long paired = asked.entrySet().stream()
                .filter(request -> request.getValue() == refund.amount() && !own.contains(request.getKey())).count();
        long free = alike.stream().filter(line -> line.reported() && !asked.containsKey(line.idAtProcessor())).count();
        return !asked.containsKey(refund.refund()) && paired >= free;
    }

    /** Adds the amounts of the refunds that callers have asked for, by id. */
    private static CompletableFuture<Map<String, Long>> requests(Gateway gateway, Order.Refund refund,
            @Nullable String cursor, Map<String, Long> asked) {
        return gateway.timeline(refund.payment(), cursor, PAGE_ROWS).thenCompose(found -> {
            var page = found.orElseThrow(() -> Problem.unavailable("the payment cannot be read for now"));
            for (Recorded later : page.data()) {
                if (later.cause() instanceof Cause.Refund request) asked.put(request.refund(), request.amount());
            }
            return page.nextCursor() == null
                    ? completedFuture(asked)
                    : requests(gateway, refund, page.nextCursor(), asked);
        });
    }
}
