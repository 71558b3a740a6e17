package org.payledger.tools.processor;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.payledger.client.Json;
import org.payledger.client.WebhookSigner;
import org.payledger.tools.load.Request;
import org.payledger.tools.processor.model.Event;
import tools.jackson.core.JsonGenerator;

/** Turns events into requests to the ledger, signed with the present time. Any thread may use it. */
public final class Notifications {
    private final WebhookSigner signer;

    public Notifications(String webhookSecret) {
        signer = new WebhookSigner(webhookSecret);
    }

    public Request single(Event event) {
        return signed("/v1/notifications", event.id(), event::write);
    }

    /** From 1 to 1,000 events. */
    public Request batch(List<Event> events) {
        return signed("/v1/notifications/batch", "batch_" + events.getFirst().id(), json -> {
            json.writeStartObject().writeArrayPropertyStart("notifications");
            events.forEach(event -> event.write(json));
            json.writeEndArray().writeEndObject();
        });
    }

    private Request signed(String path, String id, Consumer<JsonGenerator> content) {
        var bytes = new ByteArrayOutputStream(192);
        try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
            content.accept(json);
        }
        return Request.signed(path, id, bytes.toByteArray(), signer);
    }
}
