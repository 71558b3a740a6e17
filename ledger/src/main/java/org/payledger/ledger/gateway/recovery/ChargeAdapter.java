package org.payledger.ledger.gateway.recovery;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.WaitingCharge;

/** A processor's adapter, which knows more of a charge than any one payment does. */
@FunctionalInterface
public interface ChargeAdapter {
    /** For a ledger that has no processor's adapter before it. */
    ChargeAdapter UNKNOWN = (_, _) -> CompletableFuture.allOf();

    /** Lists what the ledger lacks of a charge that failed before cluster version 5. It is called, and completes, on the gateway's thread, and may be repeated. */
    CompletableFuture<Void> review(Gateway gateway, Charge charge);

    /** Tells the ledger if no refund of a payment is the release of its charge's uncaptured rest. It is called likewise. */
    default CompletableFuture<Void> tellOfRelease(Gateway gateway, Tracked payment) {
        return CompletableFuture.allOf();
    }

    /** Applies or refuses a claim, and returns false if it can do neither yet. It is called likewise. */
    default CompletableFuture<Boolean> judge(Gateway gateway, OpenClaim claim) {
        return CompletableFuture.completedFuture(false);
    }

    /**
     * The generation in which a charge has left the key under which it waits, if it has. It is called likewise, while a shard is in doubt.
     *
     * @param latest where it waits in its latest generation, on any shard
     */
    default CompletableFuture<Optional<Long>> departure(Gateway gateway, WaitingCharge waiting, WaitingCharge latest) {
        return CompletableFuture.completedFuture(Optional.empty());
    }
}
