package org.payledger.server.stripe;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.WaitingCharge;
import org.payledger.server.api.Notification;
import org.payledger.server.routing.BackgroundGateway;

/** Answers what the ledger's janitors ask about Stripe's charges. */
public final class StripeCharges implements ChargeAdapter {
    private final ChargeFiles files = new ChargeFiles();
    private final Executor thread;
    private volatile @Nullable Stripe stripe;

    /** @param thread that of the gateways which it is given */
    public StripeCharges(Executor thread) {
        this.thread = thread;
    }

    /** Claims wait until it has been called, since judging one may need look-ups. */
    public void use(Stripe connection) {
        stripe = connection;
    }

    @Override
    public CompletableFuture<Boolean> judge(Gateway gateway, OpenClaim claim) {
        Stripe connection = stripe;
        return connection == null
                ? CompletableFuture.completedFuture(false)
                : connection.events.judge(claim, new BackgroundGateway(gateway, thread));
    }

    /**
     * Release 0.4.0 kept a refund in the file alone, if it had heard of the charge's failure first. No notice is sent, so a
     * recorded refund goes on counting.
     */
    @Override
    public CompletableFuture<Void> review(Gateway gateway, Charge charge) {
        var docket = new Docket(new BackgroundGateway(gateway, thread), files, false, true);
        return CompletableFuture.runAsync(
                () -> docket.review(charge, standing -> standing.stream().filter(Complaints::isPaidOut).toList()),
                Thread::startVirtualThread).whenCompleteAsync((_, _) -> {}, thread);
    }

    @Override
    public CompletableFuture<Void> tellOfRelease(Gateway gateway, Tracked found) {
        PaymentView payment = found.view();
        String own = gateway.ids().format(found.recorded());
        Charge charge = payment.charge();
        if (charge == null || charge.captured() == 0 || charge.captured() >= charge.amount())
            return CompletableFuture.allOf();
        var ledger = new BackgroundGateway(gateway, thread);
        return CompletableFuture.runAsync(() -> {
            ChargeFile file = files.open(ledger, charge.account(), charge.id()).file;
            // The event that ends the move tells whichever payment then has the charge.
            if (file.moves.isUnfinished()) return;
            Notice.Captured notice = file.partialCapture();
            // Notices that waited under a key reached its payment unknown to the file.
            boolean waited = file.payment.isEmpty() && file.name != null && file.moves.former().isEmpty();
            String id = waited ? own : file.payment;
            if (!id.isEmpty() && file.state.holdsMoney() && file.state.captured() == charge.captured()
                    && clears(Objects.requireNonNull(notice.charge().release()), payment)) {
                ledger.call(new Notification(id, false, notice)::deliver).join();
            }
        }, Thread::startVirtualThread).whenCompleteAsync((_, _) -> {}, thread);
    }

    @Override
    public CompletableFuture<Optional<Long>> departure(Gateway gateway, WaitingCharge waiting, WaitingCharge latest) {
        // A node with no stripe section makes no claims, and must not begin the index.
        if (stripe == null && waiting.charge().hasOwnFormat())
            return CompletableFuture.completedFuture(Optional.empty());
        var check = new MoveCheck(new BackgroundGateway(gateway, thread), files, waiting, latest);
        return CompletableFuture.supplyAsync(check::departure, Thread::startVirtualThread)
                .whenCompleteAsync((_, _) -> {}, thread);
    }

    /** Only an event takes a release back that the payment has counted, so one that it may have stays listed. */
    private static boolean clears(Release release, PaymentView payment) {
        return release.isKnown() && payment.lines().stream()
                .noneMatch(line -> release.proofOf(line.fact().id()) != null
                        || (line.reported() && release.proofOf(line.idAtProcessor()) != null)
                        || (line.isWaiting() && line.fact().amount() == release.amount()));
    }
}
