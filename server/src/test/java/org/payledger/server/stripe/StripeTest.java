package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.healing.FakeProcessor.await;
import static org.payledger.server.healing.FakeProcessor.parameter;
import static org.payledger.server.stripe.StripeObjects.charge;
import static org.payledger.server.stripe.StripeObjects.dispute;
import static org.payledger.server.stripe.StripeObjects.event;
import static org.payledger.server.stripe.StripeObjects.intent;
import static org.payledger.server.stripe.StripeObjects.refund;
import static org.payledger.server.stripe.StripeObjects.signature;

import com.stripe.StripeClient;
import com.stripe.exception.StripeException;
import com.stripe.model.Charge;
import com.stripe.model.Event;
import com.stripe.model.EventCollection;
import com.stripe.model.Refund;
import com.stripe.model.RefundCollection;
import com.stripe.model.StripeObject;
import com.stripe.net.Webhook;
import com.stripe.param.EventListParams;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.api.TestNode;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.FakeProcessor;
import org.payledger.server.healing.Healer;
import org.payledger.server.http.Json;
import org.payledger.server.http.Routes;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The payment with the key {@code k} is for 5.00 USD. Stripe's API is a local stand-in. */
@Timeout(60)
class StripeTest {
    private static final String PATH = "/v1/notifications/stripe";
    private static final String SECRET = "whsec_currentsecretcurrentsecret";
    private static final String OLD_SECRET = "whsec_formersecretformersecret00";
    private static final Map<String, String> OURS = Map.of("payledger_key", "k");
    private static final Map<String, String> NONE = Map.of();

    private final MemoryLedger ledger = new MemoryLedger(2);
    private final List<Event> newestFirst = new CopyOnWriteArrayList<>();
    private final List<Map<String, List<String>>> listings = new CopyOnWriteArrayList<>();
    private final FakeProcessor api = new FakeProcessor(this::answer);
    private final Path dir;
    private volatile @Nullable Charge chargeAtStripe = charge(true, OURS);
    private Stripe stripe;
    private TestNode node;
    private final String id;

    StripeTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        stripe = new Stripe(new StripeConfig(List.of(SECRET, OLD_SECRET), api.url(), FakeProcessor.API_KEY, null, null),
                InstantSource.system());
        node = serve(stripe).withAccounts();
        id = node.pay("k", 500).json().required("id").asString();
    }

    private TestNode serve(Stripe served) {
        var routes = new Routes();
        served.addTo(routes);
        return new TestNode(ledger, dir, routes);
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
        stripe.close();
        api.close();
    }

    private String answer(QueryStringDecoder query) {
        Charge charge = chargeAtStripe;
        if (query.path().equals("/v1/charges/py_1")) return charge == null ? "503" : charge.toJson();
        listings.add(query.parameters());
        String after = parameter(query, "starting_after", "");
        List<Event> older = newestFirst.stream().dropWhile(event -> !after.isEmpty() && !event.getId().equals(after))
                .skip(after.isEmpty() ? 0 : 1)
                .filter(event -> event.getCreated() >= Long.parseLong(parameter(query, "created[gte]", ""))
                        && event.getCreated() < Long.parseLong(parameter(query, "created[lt]", "")))
                .toList();
        var page = new EventCollection();
        page.setObject("list");
        page.setData(older.stream().limit(100).toList());
        page.setHasMore(older.size() > 100);
        return page.toJson();
    }

    private String send(String body, long seconds, String signatures) {
        var answer = node.call("POST", PATH, body, "Stripe-Signature: t=" + seconds + "," + signatures);
        return answer.status() + " " + answer.json().required(answer.status() < 300 ? "status" : "code").asString();
    }

    private String send(String body) {
        long now = Webhook.Util.getTimeNow();
        return send(body, now, signature(SECRET, now, body));
    }

    private String send(String type, StripeObject object) {
        return send(event(type, object).toJson());
    }

    /** Status, amount refunded and amount disputed. */
    private String state() {
        JsonNode payment = node.get("/v1/payments/" + id).json();
        return payment.required("status").asString() + " " + payment.required("amount_refunded") + " "
                + payment.required("amount_disputed");
    }

    private String exceptions() {
        return node.get("/v1/exceptions").json().required("data").toString();
    }

    @Test
    void onlyFreshSignaturesOfLiveSecretsPass() throws StripeException {
        String body = event("payment_intent.succeeded", intent(500, OURS)).toJson();
        long now = Webhook.Util.getTimeNow();
        assertThat(send(body, now, signature("whsec_other", now, body))).isEqualTo("401 unauthorized");
        assertThat(send(body + " ", now, signature(SECRET, now, body))).isEqualTo("401 unauthorized");
        assertThat(send(body, now, signature(SECRET, now, body).replace("v1", "v0"))).isEqualTo("401 unauthorized");
        for (long stale : new long[]{now - 400, now + 400}) {
            assertThat(send(body, stale, signature(SECRET, stale, body))).isEqualTo("401 unauthorized");
        }
        assertThat(node.call("POST", PATH, body).status()).isEqualTo(401);
        assertThat(state()).isEqualTo("pending 0 0");

        String rotating = signature("whsec_other", now, body) + "," + signature(OLD_SECRET, now, body) + ",v0=00";
        assertThat(Webhook.constructEvent(body, "t=" + now + "," + rotating, OLD_SECRET).getType()).isNotNull();
        assertThat(send(body, now, rotating)).isEqualTo("200 applied");
        assertThat(state()).isEqualTo("succeeded 0 0");
    }

    @Test
    void attemptsAuthorisationsAndOtherBusinessChangeNothing() {
        var connectTest = event("payment_intent.succeeded", intent(500, OURS));
        connectTest.setAccount("acct_1");
        chargeAtStripe = charge(false, OURS);
        assertThat(List.of(send("payment_intent.payment_failed", intent(0, OURS)),
                send("charge.failed", charge(false, OURS)), send("charge.succeeded", charge(false, OURS)),
                send("payment_intent.amount_capturable_updated", intent(0, OURS)),
                send("refund.created", refund("re_release", 500, "succeeded", NONE)),
                send("refund.created", refund("re_1", 100, "pending", OURS)),
                send("charge.dispute.created", dispute(500, "warning_needs_response")),
                send("charge.dispute.closed", dispute(500, "warning_closed")),
                send("customer.created", new com.stripe.model.Customer()),
                send("payment_intent.succeeded", intent(500, NONE)), send(connectTest.toJson())))
                .containsOnly("200 ignored");
        assertThat(state()).isEqualTo("pending 0 0");
        assertThat(send("payment_intent.canceled", intent(0, Map.of("payledger_payment", id))))
                .isEqualTo("200 applied");
        assertThat(state()).isEqualTo("failed 0 0");
        assertThat(exceptions()).isEqualTo("[]");
    }

    @Test
    void refundsCountOnceEachAndRunningTotalsNever() {
        send("charge.captured", charge(true, OURS));
        Charge total = charge(true, OURS);
        total.setAmountRefunded(300L);
        assertThat(send("charge.refunded", total)).isEqualTo("200 ignored");
        var embedded = new RefundCollection();
        embedded.setData(List.of(refund("re_2", 200, "succeeded", NONE), refund("re_1", 100, "succeeded", NONE)));
        total.setRefunds(embedded);
        send("refund.created", refund("re_1", 100, "succeeded", NONE));
        assertThat(state()).isEqualTo("succeeded 100 0");
        send("charge.refunded", total);
        assertThat(state()).isEqualTo("succeeded 300 0");
        send("refund.failed", refund("re_2", 200, "failed", NONE));
        send("refund.updated", refund("re_2", 200, "succeeded", NONE));
        assertThat(state()).isEqualTo("succeeded 100 0");

        node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':50,'refund':'own'}");
        send("refund.created", refund("re_3", 50, "succeeded", Map.of("payledger_refund", "own")));
        assertThat(state()).isEqualTo("succeeded 150 0");
        assertThat(node.balance("c")).isEqualTo(650);
    }

    @Test
    void aRefundThatIsGivenTheLedgersIdLaterIsStillCountedOnce() {
        String own = node.keyed("/v1/refunds", "r", "{'payment':'" + id + "','amount':50}").text("id");
        send("refund.created", refund("re_1", 50, "succeeded", OURS));
        assertThat(state()).isEqualTo("succeeded 50 0");

        Map<String, String> labelled = new HashMap<>(OURS);
        labelled.put("payledger_refund", own);
        Event update = event("refund.updated", refund("re_1", 50, "succeeded", labelled));
        var json = (ObjectNode) Json.mapper().readTree(update.toJson());
        json.withObject("/data/previous_attributes/metadata").putNull("payledger_refund");
        assertThat(send(json.toString())).isEqualTo("200 applied");
        assertThat(state()).isEqualTo("succeeded 50 0");
    }

    @Test
    void aRefundInAnotherCurrencyIsListedAndMovesNothing() {
        Refund yen = refund("re_yen", 300, "succeeded", OURS);
        yen.setCurrency("jpy");
        assertThat(send("refund.created", yen)).isEqualTo("200 exception");
        assertThat(state()).isEqualTo("pending 0 0");
        assertThat(exceptions()).contains("contradiction", "300 JPY");
    }

    @Test
    void whatComesBeforeItsPaymentIsComparedWithItToo() {
        Map<String, String> later = Map.of("payledger_key", "later");
        Refund yen = refund("re_yen", 300, "succeeded", later);
        yen.setCurrency("jpy");
        var euros = dispute(100, "needs_response");
        euros.setCurrency("eur");
        euros.setMetadata(later);
        assertThat(List.of(send("refund.created", yen), send("charge.dispute.created", euros),
                send("refund.created", refund("re_1", 7, "succeeded", later)),
                send("payment_intent.succeeded", intent(350, later)))).containsOnly("202 parked");
        node.pay("later", 400);
        assertThat(node.balance("c")).isEqualTo(107);
        assertThat(node.balance("disputes:USD")).isZero();
        assertThat(exceptions()).contains("300 JPY", "100 EUR", "350 USD");
    }

    @ParameterizedTest
    @CsvSource({"2024-06-20, 600, 200 exception, 0", "2024-06-20, 500, 200 applied, 100",
            "2025-03-31.basil, 600, 200 applied, 100"})
    void theRestOfAPartialCaptureIsARefundOnlyOfTheWhole(String version, long whole, String answer, long refunded) {
        Charge partial = charge(true, OURS);
        partial.setAmount(whole);
        partial.setAmountCaptured(whole - 100);
        chargeAtStripe = partial;
        Event event = event("refund.created", refund("re_1", 100, "succeeded", NONE));
        event.setApiVersion(version);
        assertThat(send(event.toJson())).isEqualTo(answer);
        assertThat(node.balance("c")).isEqualTo(500 + refunded);
    }

    @Test
    void aDisputeIsTracedThroughItsChargeAndMayBeWonLate() {
        chargeAtStripe = null;
        assertThat(send("charge.dispute.created", dispute(400, "needs_response"))).isEqualTo("503 unavailable");
        Charge unlabelled = charge(true, NONE);
        unlabelled.setPaymentIntentObject(intent(500, OURS));
        chargeAtStripe = unlabelled;
        send("charge.dispute.funds_withdrawn", dispute(400, "needs_response"));
        assertThat(node.balance("disputes:USD")).isEqualTo(400);
        send("charge.dispute.closed", dispute(400, "lost"));
        assertThat(node.balance("c")).isEqualTo(900);
        send("charge.dispute.funds_reinstated", dispute(400, "won"));
        assertThat(state()).isEqualTo("succeeded 0 0");
        assertThat(node.balance("c")).isEqualTo(500);
    }

    @Test
    void whatCannotBeMatchedIsKeptOrListed() {
        node.close();
        stripe.close();
        stripe = new Stripe(new StripeConfig(List.of(SECRET), null, null, null, null), InstantSource.system());
        node = serve(stripe);
        assertThat(send("payment_intent.succeeded", intent(500, Map.of("payledger_key", "later"))))
                .isEqualTo("202 parked");
        assertThat(List.of(send("charge.dispute.created", dispute(400, "needs_response")),
                send("payment_intent.succeeded", intent(500, Map.of("payledger_payment", "pay_typo"))),
                send("payment_intent.succeeded", intent(300, OURS)))).containsOnly("200 exception");
        assertThat(exceptions()).contains("py_1", "dispute.opened du_1 for 400", "pay_typo",
                "of a payment of 300 USD, but the payment is for 500 USD");
    }

    @Test
    void malformedEventsAreRefused() {
        var negative = refund("re_1", -5, "succeeded", OURS);
        var fraction = refund("re_1", 150, "succeeded", OURS);
        fraction.setCurrency("isk");
        assertThat(List.of(send("{"), send("[]"), send(""), send("{\"type\":\"refund.created\"}"),
                send("refund.created", negative), send("refund.created", fraction),
                send("refund.created", refund("", 5, "succeeded", OURS)))).containsOnly("400 invalid_request");
    }

    @ParameterizedTest
    @CsvSource({"usd,1050,1050", "jpy,500,500", "isk,50000,500", "ugx,50000,500", "mga,500,50000", "kwd,1230,1230",
            "huf,1000,1000"})
    void amountsBecomeIsoMinorUnits(String currency, long stripes, long ours) {
        var refund = refund("re_1", stripes, "succeeded", NONE);
        refund.setCurrency(currency);
        assertThat(StripeMoney.of(Json.mapper().readTree(refund.toJson()), "amount").amount()).isEqualTo(ours);
    }

    @Test
    void theListIsAskedForAsStripesLibraryWouldAsk() throws StripeException {
        stripe.eventList(Runnable::run).orElseThrow().read(new EventList.Window(5, 9, true), "evt_1", 250).join();
        StripeClient.builder().setApiBase(api.url().toString()).setApiKey(FakeProcessor.API_KEY).build().v1().events()
                .list(EventListParams.builder().setLimit(100L).setDeliverySuccess(false).setStartingAfter("evt_1")
                        .setCreated(EventListParams.Created.builder().setGte(5L).setLt(9L).build())
                        .addAllType(Meaning.TYPES).build());
        assertThat(listings).hasSize(2);
        assertThat(listings.getFirst()).isEqualTo(listings.getLast());
    }

    @Test
    void healingPagesThroughStripesList() throws InterruptedException {
        for (int i = 0; i < 250; i++) {
            Event event = event("refund.created", refund("re_" + i, 1, "succeeded", i % 50 == 0 ? NONE : OURS));
            event.setCreated(Webhook.Util.getTimeNow() - 3_000);
            newestFirst.add(event);
        }
        var loop = new DefaultEventLoop();
        try (var _ = new Healer(stripe.eventList(loop).orElseThrow(), HealingConfig.DEFAULT,
                new Healer.Host(new BackgroundGateway(ledger.gateway(loop), loop), () -> true, InstantSource.system(),
                        new SimpleMeterRegistry()))) {
            await(() -> state().equals("succeeded 250 0"));
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
        assertThat(listings).anyMatch(query -> query.containsKey("starting_after"));
    }
}
