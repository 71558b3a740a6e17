package org.payledger.server.stripe;

import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.payledger.ledger.model.Case;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;

/**
 * Lists a gap if the platform may have connected accounts that healing does not read. Reading all of them would use up
 * Stripe's allocation, even where none makes charges. Any thread may use it, and its calls block.
 */
final class UnreadAccounts {
    private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();
    private static final long RETRY_SECONDS = Duration.ofHours(1).toSeconds();

    private final Remote api;
    private final BackgroundGateway ledger;
    private final ConnectedAccounts accounts;
    private final AtomicLong dueSecond = new AtomicLong();

    UnreadAccounts(Remote api, BackgroundGateway ledger, ConnectedAccounts accounts) {
        this.api = api;
        this.ledger = ledger;
        this.accounts = accounts;
    }

    /** Asks Stripe once for each day that healing reads. */
    void checkAt(long second) {
        long due = dueSecond.get();
        if (second < due || !dueSecond.compareAndSet(due, second + RETRY_SECONDS)) return;
        try {
            check();
            dueSecond.set(second + DAY_SECONDS);
        } catch (CompletionException _) {
            // This must not hold up the accounts that are known, whose own reading reports an outage.
        }
    }

    private void check() {
        JsonNode page;
        try {
            page = StripeApi.read(api.get("/v1/accounts?limit=100").join().body());
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            if (problem.retryable()) throw e;
            if (Remote.bodyOf404(problem).isEmpty())
                listGap("the key may not list connected accounts, so there may be some that healing does not read");
            return;
        }
        if (page.path("has_more").booleanValue(false) || page.path("data").valueStream()
                .anyMatch(account -> !accounts.byId().containsKey(account.path("id").stringValue("")))) {
            listGap("healing does not read a connected account until one of its charges has been delivered");
        }
    }

    private void listGap(String cause) {
        ledger.call(gateway -> gateway.flag(Case.Kind.HEALING_GAP, "connected accounts",
                cause + "; add any that make charges to connected_accounts, or reconcile their reports")).join();
    }
}
