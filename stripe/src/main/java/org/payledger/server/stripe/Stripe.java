package org.payledger.server.stripe;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Header;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.stripe.StripeEvents.Result;
import tools.jackson.databind.JsonNode;

/** A node's connection to Stripe. */
public final class Stripe implements AutoCloseable {
    /** Follows the id of a refund that counts again, after it was taken for a release and reported as failed. */
    public static final String AGAIN = ".recounted";

    private static final String PATH = "/v1/notifications/stripe";
    /** Stripe allows 25 requests a second to each endpoint, and as many in all to a sandbox. */
    private static final Duration SPACING = Duration.ofMillis(50);
    /** An event makes four calls in turn, and may first wait for another of its charge. A payment makes one or two. */
    private static final int LENGTHS = 4;

    final StripeEvents events;

    private final StripeSignature signature;
    private final Remote api;
    private final ConnectedAccounts connected;

    public Stripe(StripeConfig config, InstantSource clock, MeterRegistry registry) {
        this(config, clock, registry, SPACING);
    }

    Stripe(StripeConfig config, InstantSource clock, MeterRegistry registry, Duration spacing) {
        signature = new StripeSignature(config.webhookSecrets(), clock);
        api = new Remote(config.url(), config.apiKey(), spacing);
        // No event can name an account of another form.
        connected = new ConnectedAccounts(Objects.requireNonNullElse(config.connectedAccounts(), List.<String>of())
                .stream().filter(account -> account.matches("\\w{1,255}")).collect(Collectors.toSet()), clock);
        Counter forbidden = Counter.builder("payledger.stripe.forbidden")
                .description("Look-ups that Stripe's API key had no permission for").register(registry);
        events = new StripeEvents(new StripeApi(api, forbidden), config, connected, clock);
    }

    /** Takes the secrets of a changed configuration, and nothing else of it. */
    public void useSecretsOf(StripeConfig config) {
        signature.use(config.webhookSecrets());
        api.useKey(config.url(), config.apiKey());
    }

    /** For a node with no {@code stripe} section. Stripe sends each event again, so none is lost while that is added. */
    public static void addRefusalTo(Routes routes) {
        routes.postLarge(PATH, Permission.PUBLIC, Logged.NO, _ -> {
            throw Problem.unavailable("add a stripe section with webhook_secrets, url and api_key to node.json");
        });
    }

    /** An event that became an exception is acknowledged too: Stripe disables an endpoint that keeps refusing. */
    public void addTo(Routes routes) {
        routes.provide(NotificationFilter.class, events::around);
        routes.postLarge(PATH, Permission.PUBLIC, Logged.NO, request -> {
            byte[] body = request.body();
            signature.verify(request.header(Header.STRIPE_SIGNATURE), body);
            JsonNode event = StripeApi.parse(body);
            if (event.isMissingNode()) throw Problem.invalid(StripeApi.NOT_JSON);
            request.expectLengths(LENGTHS);
            var ledger = new BackgroundGateway(request.gateway(), request.eventLoop());
            return CompletableFuture.completedFuture(event).thenCompose(_ -> events.apply(event, ledger))
                    .exceptionallyCompose(failure -> refuse(event, Problem.of(failure), ledger))
                    .thenApply(result -> Response.of(result == Result.PARKED ? 202 : 200,
                            Map.of("status", result.name().toLowerCase(Locale.ROOT))));
        });
    }

    /** Stripe gives up on a refused event after three days, so one that may have moved money is listed as well. */
    private static CompletableFuture<Result> refuse(JsonNode event, Problem problem, BackgroundGateway ledger) {
        if (problem.retryable() || !(event.at("/data/object").isObject() || event.has("related_object"))) throw problem;
        return ledger.call(gateway -> EventList.giveUp(gateway, Envelope.nameOf(event), problem))
                .thenCompose(_ -> CompletableFuture.failedFuture(problem));
    }

    /** The platform's event list and then that of its connected accounts. */
    public List<EventList> eventLists(BackgroundGateway ledger) {
        return List.of(new StripeEventList(api, events, ledger),
                new ConnectedEventList(api, events, ledger, connected));
    }

    @Override
    public void close() {
        api.close();
    }
}
