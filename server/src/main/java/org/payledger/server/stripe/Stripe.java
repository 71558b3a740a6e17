package org.payledger.server.stripe;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.stripe.StripeEvents.Result;

/** A node's connection to Stripe. */
public final class Stripe implements AutoCloseable {
    private final StripeSignature signature;
    private final @Nullable Remote api;
    private final StripeEvents events;

    public Stripe(StripeConfig config, InstantSource clock) {
        signature = new StripeSignature(config.webhookSecrets(), clock);
        api = config.url() == null ? null : new Remote(config.url(), config.apiKey(), Duration.ofMillis(50));
        events = new StripeEvents(api, Boolean.TRUE.equals(config.testMode()));
    }

    /** An event that became an exception is acknowledged too: Stripe disables an endpoint that keeps refusing. */
    public void addTo(Routes routes) {
        routes.postLarge("/v1/notifications/stripe", Permission.PUBLIC, request -> {
            signature.verify(request.header("Stripe-Signature"), request.body());
            return events.apply(StripeEvents.parse(request.body()), request.gateway(), request.eventLoop())
                    .thenApply(result -> Response.of(result == Result.PARKED ? 202 : 200,
                            Map.of("status", result.name().toLowerCase(Locale.ROOT))));
        });
    }

    /** Stripe's event list, if its API is configured. {@code thread} is that of the gateway that will heal. */
    public Optional<EventList> eventList(Executor thread) {
        return Optional.ofNullable(api).map(remote -> new StripeEventList(remote, events, thread));
    }

    @Override
    public void close() {
        if (api != null) api.close();
    }
}
