package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.RawPage;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Problem;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Stripe's {@code GET /v1/events} for the platform's own account. It pages from newest to oldest, and a cursor is an id. */
class StripeEventList implements EventList {
    /** Between them, these tell of every movement. The list can be filtered by at most 20. */
    static final List<String> TYPES = List.of("payment_intent.succeeded", "payment_intent.canceled",
            "payment_intent.payment_failed", "payment_intent.amount_capturable_updated", "charge.pending",
            "charge.succeeded", "charge.captured", "charge.updated", "charge.failed", "charge.expired",
            "charge.refunded", "charge.refund.updated", "refund.created", "refund.updated", "refund.failed",
            "charge.dispute.created", "charge.dispute.updated", "charge.dispute.closed",
            "charge.dispute.funds_withdrawn", "charge.dispute.funds_reinstated");

    static final String FILTER = IntStream.range(0, TYPES.size())
            .mapToObj(i -> "&types%5B" + i + "%5D=" + TYPES.get(i)).collect(Collectors.joining());

    private final Remote api;
    private final StripeEvents events;
    private final Executor thread;

    /** @param ledger the healing gateway */
    StripeEventList(Remote api, StripeEvents events, BackgroundGateway ledger) {
        this.api = api;
        this.events = events;
        thread = ledger.thread();
    }

    @Override
    public String name() {
        return processor();
    }

    @Override
    public final Remote remote() {
        return api;
    }

    @Override
    public final String processor() {
        return "stripe";
    }

    @Override
    public Duration pause() {
        return Duration.ofSeconds(15);
    }

    @Override
    public boolean metered() {
        return true;
    }

    @Override
    public Optional<Duration> retention() {
        return Optional.of(Duration.ofDays(30));
    }

    @Override
    public int largestPage() {
        return 100;
    }

    @Override
    public CompletableFuture<Page> read(Window window, @Nullable String cursor, int limit) {
        return readOf("", window, cursor, limit);
    }

    /** @param account a connected one, or empty */
    final CompletableFuture<Page> readOf(String account, Window window, @Nullable String cursor, int limit) {
        String path = "/v1/events?limit=" + limit + "&created%5Bgte%5D=" + window.from()
                + (window.to() == Window.NO_END ? "" : "&created%5Blt%5D=" + window.to()) + FILTER
                + (window.undeliveredOnly() ? "&delivery_success=false" : "")
                + (cursor == null ? "" : "&starting_after=" + URLEncoder.encode(cursor, UTF_8));
        return api.get(path, StripeApi.headers(account)).thenApply(answer -> page(answer, window, account));
    }

    private Page page(Remote.Answer answer, Window window, String account) {
        RawPage page = RawPage.of(answer.body());
        JsonNode rest = StripeApi.read(page.rest());
        boolean more = rest.path("has_more").booleanValue(false);
        if (!rest.path("data").isArray() || !rest.path("has_more").isBoolean()) {
            throw Problem.unavailable("Stripe's answer is not a list");
        }
        // In the order of their making, a charge comes before its refunds, which then need no look-up.
        List<RawPage.Event> oldestFirst = page.events().reversed();
        String next = more
                ? oldestFirst.stream().map(RawPage.Event::id).filter(id -> !id.isEmpty()).findFirst()
                        .orElseThrow(() -> Problem.unavailable("Stripe's page has no event to go on from"))
                : null;
        return new Page(oldestFirst.stream().map(event -> listed(event, window, account)).toList(), next,
                answer.date());
    }

    private Listed listed(RawPage.Event raw, Window window, String account) {
        JsonNode event = StripeApi.parse(raw.json());
        // It must not pass for the platform's, whether or not it names its account.
        if (!account.isEmpty() && event instanceof ObjectNode object) object.put("context", account);
        String name = raw.name(window);
        boolean hasId = !raw.id().isEmpty();
        return new Listed() {
            @Override
            public String name() {
                return name;
            }

            @Override
            public boolean earnsReads() {
                return event.path("type").stringValue("").equals("charge.succeeded");
            }

            @Override
            public CompletableFuture<?> apply(Gateway gateway) {
                if (event.isMissingNode()) throw Problem.invalid(StripeApi.NOT_JSON);
                if (!hasId) throw Problem.invalid("it has no usable id");
                return events.heal(event, new BackgroundGateway(gateway, thread));
            }
        };
    }
}
