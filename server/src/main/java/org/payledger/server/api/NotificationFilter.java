package org.payledger.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.server.http.Routes;

/** What a processor's adapter does before and after a notification in the ledger's own format is delivered. */
@FunctionalInterface
public interface NotificationFilter {
    NotificationFilter NONE = (_, _, _, delivery) -> delivery.get();

    /** The one that an adapter has provided with its own endpoints, if any. */
    static NotificationFilter of(Routes routes) {
        return routes.provided(NotificationFilter.class).orElse(NONE);
    }

    /** It is called, runs the delivery and completes on the gateway's thread. */
    CompletableFuture<Delivery> around(Notification notification, Gateway gateway, Executor thread,
            Supplier<CompletableFuture<Delivery>> delivery);
}
