package org.payledger.server.api;

import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Request;
import org.payledger.server.http.Routes;

/** Signed facts from the processor, singly and in batches. */
final class NotificationRoutes {
    private static final Answer APPLIED = receipt(200, "applied");
    private static final Answer PARKED = receipt(202, "parked");

    private final NotificationFilter filter;

    private NotificationRoutes(NotificationFilter filter) {
        this.filter = filter;
    }

    static void addTo(Routes routes, WebhookVerifier verifier) {
        var notifications = new NotificationRoutes(NotificationFilter.of(routes));
        routes.post("/v1/notifications", Permission.PUBLIC, Logged.NO, request -> {
            verifier.checkOf(request).run();
            return notifications.deliver(request, request.json()).thenApply(outcome -> answer(outcome).response());
        });
        routes.postLarge("/v1/notifications/batch", Permission.PUBLIC, Logged.NO,
                request -> Batch.start(request, Preference.REPRESENTATION, verifier.checkOf(request), "notifications",
                        notifications::item));
    }

    private void item(Object element, Answers answers, int item) {
        deliver(answers.request, Fields.item(element, "each of 'notifications'")).whenComplete(
                (outcome, failure) -> answers.set(item, failure == null ? answer(outcome) : Answer.of(failure)));
    }

    private CompletableFuture<Delivery> deliver(Request request, Fields body) {
        Notification notification = Notification.read(body);
        if (!notification.byKey()) return deliver(request, notification);
        return IdempotencyKey.of(notification.payment(), "'payment_key'").ifUsable(request.gateway(),
                () -> deliver(request, notification));
    }

    private CompletableFuture<Delivery> deliver(Request request, Notification notification) {
        Gateway gateway = request.gateway();
        return filter.around(notification, gateway, request.eventLoop(),
                () -> notification.deliver(gateway, request::wanted));
    }

    private static Answer answer(Delivery outcome) {
        return switch (outcome) {
            case APPLIED, CONTRADICTED -> APPLIED;
            case PARKED -> PARKED;
            case UNKNOWN_PAYMENT -> Answer.of(Refusals.problem(Refusal.Reason.PAYMENT_NOT_FOUND));
        };
    }

    private static Answer receipt(int status, String word) {
        return new Answer(status, false,
                json -> json.startObject().field("status", word).endObject());
    }
}
