package org.payledger.server.stripe;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out whether an event's context is the platform's own account. An organization's destination names that like any
 * other of its accounts. Only the platform's own objects can be fetched without naming an account, so one that can is
 * the proof, and one that Stripe says is missing disproves it. Any thread may use it, and its calls block.
 */
final class OwnAccount {
    private static final int MAX_STRANGERS = 100_000;

    /** A live key finds no test object, even of its own account. So each mode is judged by itself. */
    private record Stranger(String context, boolean live) {}

    private final StripeApi api;
    private final Set<Stranger> strangers = ConcurrentHashMap.newKeySet();
    private volatile String id = "";

    OwnAccount(StripeApi api) {
        this.api = api;
    }

    /** @param object the id of something that belongs to the event's account */
    Envelope identify(Envelope event, Sighting.Kind kind, String object) {
        if (event.context().isEmpty()) return event;
        var sender = new Stranger(event.context(), event.live());
        if (id.isEmpty() && !strangers.contains(sender) && api.object(kind, object, "", () -> remember(sender))
                .filter(json -> json.path("id").stringValue("").equals(object)).isPresent()) {
            id = event.context();
        }
        return event.context().equals(id) ? event.ofOwnAccount() : event;
    }

    private void remember(Stranger stranger) {
        if (strangers.size() < MAX_STRANGERS) strangers.add(stranger);
    }
}
