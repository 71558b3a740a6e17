package org.payledger.server.stripe;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Case;
import org.payledger.server.http.Problem;

/**
 * The exception of a thin event whose object could not be fetched. The full event of the same change has another id, so
 * it is worded by what the two share: their object, type and second.
 */
record UnfetchedEvent(String subject, String detail) {
    private static final long LONGEST_WAIT_SECONDS = 2;

    static UnfetchedEvent of(Envelope event, String object) {
        return new UnfetchedEvent("object " + Problem.quote(object),
                "it cannot be fetched from Stripe for the thin event " + Problem.quote(event.type()) + " of "
                        + Instant.EPOCH.plus(event.time(), ChronoUnit.MICROS));
    }

    CompletableFuture<Void> flag(Gateway gateway) {
        return gateway.flag(Case.Kind.UNFOLLOWED, subject, detail);
    }

    /** It may be listed on any shard, and its event must not need that one. So it stays if that shard is down. */
    CompletableFuture<Void> withdraw(Gateway gateway) {
        return gateway.withdraw(Case.Kind.UNFOLLOWED, subject, detail).exceptionally(_ -> null)
                .completeOnTimeout(null, LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
    }
}
