package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.PaymentView;
import org.payledger.ledger.model.PaymentView.Line;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Tracked;
import org.payledger.server.http.Problem;

/**
 * Holds back a refund that cluster version 4 would pay again: one under the id of a notice that stands in for an earlier
 * request. Version 5 refuses it for good. A notice that comes after this look is no matter, since the request was then first.
 */
final class StandIns {
    private static final int PAGE_ROWS = 1000;
    private static final String HELD_BACK = "the processor's refund of this id stands in for an earlier request, so this"
            + " one is held back until a second is reported, or an operator runs `payledger cluster finalize`";

    private final Gateway gateway;
    private final Order.Refund refund;
    /** The payment's refunds of the same amount. */
    private final List<Line> alike;
    /** The amounts of the refunds that callers have asked for, by id. */
    private final Map<String, Long> asked = new HashMap<>();
    /** The processor's ids of the refunds that have borne this one's id as their label. */
    private final Set<String> labelled = new HashSet<>();

    private StandIns(Gateway gateway, Order.Refund refund, PaymentView payment) {
        this.gateway = gateway;
        this.refund = refund;
        alike = payment.lines().stream()
                .filter(line -> line.fact().type().isRefund() && line.fact().amount() == refund.amount()).toList();
    }

    static boolean mayConcern(Gateway gateway, Order order) {
        return order instanceof Order.Refund refund && !refund.refund().isEmpty()
                && !gateway.isKnownAtVersion5(refund.payment().shard());
    }

    /** Fails as retryable if the order may not be submitted yet. A key that has its answer always may. */
    static CompletableFuture<Boolean> check(Gateway gateway, String key, Order order) {
        if (!(order instanceof Order.Refund refund && mayConcern(gateway, order))) return completedFuture(true);
        return gateway.hasReachedVersion5(refund.payment().shard())
                .thenCompose(reached -> reached ? completedFuture(false) : wouldPayAgain(gateway, refund))
                .thenCompose(
                        again -> again ? gateway.findByKey(key).thenApply(Optional::isPresent) : completedFuture(true))
                .thenApply(allowed -> {
                    if (!allowed) throw Problem.unavailable(HELD_BACK);
                    return true;
                });
    }

    private static CompletableFuture<Boolean> wouldPayAgain(Gateway gateway, Order.Refund refund) {
        return gateway.find(refund.payment()).thenCompose(found -> {
            var look = new StandIns(gateway, refund, found.map(Tracked::view).orElse(PaymentView.NONE));
            return look.alike.stream().anyMatch(Line::reported)
                    ? look.judgeAfterTimeline(null)
                    : completedFuture(false);
        });
    }

    private CompletableFuture<Boolean> judgeAfterTimeline(@Nullable String cursor) {
        return gateway.timeline(refund.payment(), cursor, PAGE_ROWS).thenCompose(found -> {
            var page = found.orElseThrow(() -> Problem.unavailable("the payment cannot be read for now"));
            for (Recorded later : page.data()) {
                if (later.cause() instanceof Cause.Refund request) asked.put(request.refund(), request.amount());
                if (later.cause() instanceof Cause.Reported(_, Notice.Refund notice)
                        && notice.request().equals(refund.refund())) {
                    labelled.add(notice.fact().id());
                }
            }
            return page.nextCursor() == null ? completedFuture(paysAgain()) : judgeAfterTimeline(page.nextCursor());
        });
    }

    /** A request that is paired with a notice has no line of its own. It counts again if no notice is left for it. */
    private boolean paysAgain() {
        Set<String> own = alike.stream().map(Line::idAtProcessor).collect(Collectors.toSet());
        long paired = asked.entrySet().stream()
                .filter(request -> request.getValue() == refund.amount() && !own.contains(request.getKey())).count();
        long free = alike.stream().filter(line -> line.reported() && !asked.containsKey(line.idAtProcessor())).count();
        return !asked.containsKey(refund.refund()) && alike.stream().anyMatch(this::isItsNotice) && paired >= free;
    }

    /** Version 4 itself refuses the id of a refund that has failed. */
    private boolean isItsNotice(Line line) {
        return line.reported() && (line.idAtProcessor().equals(refund.refund())
                ? line.fact().type() != Fact.Type.REFUND_FAILED
                : labelled.contains(line.idAtProcessor()));
    }
}
