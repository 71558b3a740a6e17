package org.payledger.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.Tracked;

/**
 * Stripe may report the uncaptured rest of a charge as a refund, which nobody may record as one. Until cluster version 7 no
 * shard knows its id. So a request that may be that release waits until Stripe reports it as a refund, or the upgrade ends.
 */
final class UnknownReleases {
    private UnknownReleases() {}

    static boolean mayInclude(Gateway gateway, Order order) {
        return order instanceof Order.Refund request && gateway.clusterVersion() < Gateway.VERSION_7
                && (request.refund().isEmpty() || Release.mayHaveId(request.refund()));
    }

    /** Fails if the order may not be submitted yet. */
    static CompletableFuture<Void> check(Gateway gateway, String key, Order order) {
        if (!(order instanceof Order.Refund request) || !mayInclude(gateway, order)) return completedFuture(null);
        return gateway.find(request.payment()).exceptionallyCompose(UnknownReleases::absentIfLost)
                .thenCompose(found -> found.filter(payment -> mayBeRelease(request, payment)).isEmpty()
                        ? completedFuture(null)
                        : gateway.findByKey(key).thenAccept(recorded -> {
                            if (recorded.isEmpty()) {
                                throw new Unavailable(
                                        "this may be Stripe's release of the uncaptured amount, which must not be recorded;"
                                                + " for a true refund, give an id of your own, or send Stripe's once its event has come",
                                        false);
                            }
                        }));
    }

    /** The order itself gets the answer that a lost id calls for. */
    private static CompletableFuture<Optional<Tracked>> absentIfLost(Throwable failure) {
        return Objects.requireNonNullElse(failure.getCause(), failure) instanceof Unavailable cause
                && cause.namesLostId()
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure);
    }

    private static boolean mayBeRelease(Order.Refund request, Tracked payment) {
        Charge charge = payment.view().charge();
        return charge != null && charge.captured() > 0 && request.amount() == charge.amount() - charge.captured()
                && payment.view().lines().stream().noneMatch(line -> line.idAtProcessor().equals(request.refund())
                        || line.fact().id().equals(request.refund()));
    }
}
