package org.payledger.server.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.ledger.gateway.Delivery;
import org.payledger.ledger.model.Refusal;
import org.payledger.server.auth.WebhookVerifier;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Request;
import org.payledger.server.http.Routes;

/** Signed facts from the processor, singly and in batches. */
final class NotificationRoutes {
    private static final Answer APPLIED = receipt(200, "applied");
    private static final Answer PARKED = receipt(202, "parked");

    private NotificationRoutes() {}

    static void addTo(Routes routes, WebhookVerifier verifier) {
        routes.post("/v1/notifications", Permission.PUBLIC, request -> {
            verifier.verify(request);
            return deliver(request, request.json()).thenApply(Answer::response);
        });
        routes.postLarge("/v1/notifications/batch", Permission.PUBLIC,
                request -> Batch.start(request, Preference.REPRESENTATION, () -> {
                    verifier.verify(request);
                    return request.fields("notifications");
                }, "notifications", (element, answers, item) -> answers.setLater(item,
                        deliver(request, Fields.item(element, "each of 'notifications'")))));
    }

    private static CompletableFuture<Answer> deliver(Request request, Fields body) {
        Notification notification = Notification.read(body);
        Supplier<CompletableFuture<Delivery>> delivery = () -> notification.deliver(request.gateway(), request::wanted);
        return (notification.byKey()
                ? IdempotencyKey.of(notification.payment(), "'payment_key'").ifUsable(request.gateway(), delivery)
                : delivery.get())
                .thenApply(outcome -> switch (outcome) {
                    case APPLIED, CONTRADICTED -> APPLIED;
                    case PARKED -> PARKED;
                    case UNKNOWN_PAYMENT -> Answer.of(Refusals.problem(Refusal.Reason.PAYMENT_NOT_FOUND));
                });
    }

    private static Answer receipt(int status, String word) {
        return new Answer(status, false,
                json -> json.writeStartObject().writeStringProperty("status", word).writeEndObject());
    }
}
