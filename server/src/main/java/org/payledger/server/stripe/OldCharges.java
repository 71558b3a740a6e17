package org.payledger.server.stripe;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.FailedCharges;
import org.payledger.ledger.model.Charge;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Lists what Stripe paid out of the charges that failed before cluster version 5. Release 0.4.0 kept such a refund in the
 * charge's file alone, if it had heard of the failure first. No notice is sent, so a recorded refund goes on counting.
 */
public final class OldCharges implements FailedCharges {
    private final ChargeFiles files = new ChargeFiles();
    private final Executor thread;

    /** @param thread that of the gateways which it is given */
    public OldCharges(Executor thread) {
        this.thread = thread;
    }

    @Override
    public CompletableFuture<Void> review(Gateway gateway, Charge charge) {
        var docket = new Docket(new BackgroundGateway(gateway, thread), files, false, true);
        return CompletableFuture.runAsync(
                () -> docket.review(charge, standing -> standing.stream().filter(Complaints::isPaidOut).toList()),
                Thread::startVirtualThread).whenCompleteAsync((_, _) -> {}, thread);
    }
}
