package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.net.Webhook;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.notices.ChargeStore.Saving;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.OpenClaim;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.api.Notification;
import org.payledger.server.api.TestNode;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.healing.FakeProcessor;
import org.payledger.server.healing.Remote;
import org.payledger.server.http.Routes;
import org.payledger.server.routing.BackgroundGateway;
import tools.jackson.databind.JsonNode;

/** A node with Stripe's endpoint, seen only through HTTP, and a stand-in for Stripe on loopback. */
final class StripeRig implements AutoCloseable {
    static final String PATH = "/v1/notifications/stripe";
    static final String SECRET = "whsec_currentsecretcurrentsecret";
    static final String OLD_SECRET = "whsec_formersecretformersecret00";
    static final String FORMER_ACCOUNT = "acct_former";
    static final String LISTED_ACCOUNT = "acct_listed";

    final List<MemoryStore> stores = List.of(new MemoryStore(), new MemoryStore());
    final MemoryLedger ledger = new MemoryLedger(2, shard -> List.of(stores.get(shard)));
    private final EventLoop loop = new DefaultEventLoop();
    final BackgroundGateway background = new BackgroundGateway(ledger.gateway(loop), loop);
    final StripeAccount account = new StripeAccount();
    final MeterRegistry registry = new SimpleMeterRegistry();
    final FakeProcessor api;
    final Stripe stripe;
    final TestNode node;
    final boolean withApi;
    private final StripeCharges charges = new StripeCharges(loop);
    private final boolean ignoreUnnamed;
    volatile Function<QueryStringDecoder, String> answers = account::answer;

    /** @param withApi false if Stripe finds none of the objects, as for an account that has been disconnected */
    StripeRig(Path dir, boolean withApi, boolean ignoreUnnamed) throws IOException {
        this(dir, withApi, ignoreUnnamed, RuleVersion.LATEST);
    }

    StripeRig(Path dir, boolean withApi, boolean ignoreUnnamed, RuleVersion first) throws IOException {
        this.withApi = withApi;
        this.ignoreUnnamed = ignoreUnnamed;
        ledger.follow(first);
        api = new FakeProcessor(query -> answers.apply(query));
        if (!withApi) answers = _ -> "404";
        stripe = new Stripe(new StripeConfig(List.of(SECRET, OLD_SECRET), api.url(), FakeProcessor.API_KEY, null,
                ignoreUnnamed, List.of(FORMER_ACCOUNT, LISTED_ACCOUNT)), InstantSource.system(), registry,
                Duration.ZERO);
        charges.use(stripe);
        var routes = new Routes();
        stripe.addTo(routes);
        node = new TestNode(ledger, dir, routes);
    }

    static String signature(String secret, long seconds, String body) {
        try {
            return "v1=" + Webhook.Util.computeHmacSha256(secret, seconds + "." + body);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Pays a merchant who is named after the key, from a customer of its own, with no fee. Returns the payment's id. */
    String pay(String key, long amount) {
        node.keyed("/v1/accounts", key, "{'id':'" + key + "','kind':'merchant','currency':'USD'}");
        node.keyed("/v1/accounts", key,
                "{'id':'c-" + key + "','kind':'customer','currency':'USD','opening_balance':" + amount + "}");
        return node.keyed("/v1/payments", key, "{'customer':'c-" + key + "','merchant':'" + key + "','amount':" + amount
                + ",'fee':0,'currency':'USD'}").text("id");
    }

    /** The same as a card payment, whose money is pending until it is confirmed. */
    String payByCard(String key, long amount) {
        return byCard("/v1/payments", key, amount, ",'fee':0");
    }

    /** Places a card's hold for a merchant who is named after the key. Returns its id. */
    String hold(String key, long amount) {
        return byCard("/v1/holds", key, amount, "");
    }

    private String byCard(String path, String key, long amount, String more) {
        node.keyed("/v1/accounts", key, "{'id':'" + key + "','kind':'merchant','currency':'USD'}");
        return node.keyed(path, key,
                "{'processor':'stripe','merchant':'" + key + "','amount':" + amount + ",'currency':'USD'" + more + "}")
                .text("id");
    }

    /** Returns the payment's id. */
    String capture(String hold, String key, long amount) {
        return node.keyed("/v1/holds/" + hold + "/capture", key, "{'amount':" + amount + ",'fee':0}").text("id");
    }

    /** Lets every key expire. A shard forgets them only once an entry has moved its clock. */
    void expireKeys() {
        Duration time = Duration.ofDays(40);
        ledger.skip(time);
        account.second += time.toSeconds();
        List.of(0, 1).forEach(shard -> background.call(gateway -> gateway.tick(shard)).join());
    }

    /** What a payout could take. */
    long available(String merchant) {
        return node.get("/v1/accounts/" + merchant).json().required("available").asLong();
    }

    Sale sale(String key, long amount) {
        return new Sale(account, amount, "usd", Map.of("payledger_key", key));
    }

    /** The answer's status, and its word or code. */
    String send(String body, long seconds, String signatures) {
        var answer = node.call("POST", PATH, body, "Stripe-Signature: t=" + seconds + "," + signatures);
        return answer.status() + " " + answer.json().required(answer.status() < 300 ? "status" : "code").asString();
    }

    String send(String body) {
        long now = Webhook.Util.getTimeNow();
        return send(body, now, signature(SECRET, now, body));
    }

    List<String> send(List<Event> events) {
        return events.stream().map(event -> send(event.toJson())).toList();
    }

    /**
     * Has another node follow an event, and pauses it for some steps after so many of its calls to the ledger. Returns false
     * if it made no more calls, and the steps came afterwards.
     */
    boolean sendPausing(Event event, int calls, Runnable steps) {
        JsonNode json = StripeApi.read(event.toJson().getBytes(StandardCharsets.UTF_8));
        Envelope envelope = Envelope.of(json);
        return pause(calls, steps, pausing -> {
            try (var remote = new Remote(api.url(), FakeProcessor.API_KEY, Duration.ZERO)) {
                new Follower(pausing, new ChargeFiles(), new StripeApi(remote, registry.counter("forbidden")),
                        ignoreUnnamed, new ConnectedAccounts(Set.of(LISTED_ACCOUNT), InstantSource.system()), envelope)
                        .follow(Sighting.of(Sighting.Kind.ofEvent(event.getType()).orElseThrow(),
                                json.at("/data/object"), envelope));
            }
        });
    }

    /** The same for a notification that a sale's charge has collected a key's payment. */
    boolean notifyPausing(String key, Sale sale, int calls, Runnable steps) {
        var notification = new Notification(key, true,
                new Notice.Captured(Charge.own(sale.charge.getId(), sale.charge.getAmount())));
        return pause(calls, steps, pausing -> stripe.events.around(notification, pausing.gateway(), pausing.thread(),
                () -> notification.deliver(pausing.gateway())).join());
    }

    private boolean pause(int calls, Runnable steps, Consumer<BackgroundGateway> work) {
        var left = new AtomicInteger(calls);
        var done = new CompletableFuture<@Nullable Throwable>();
        work.accept(new BackgroundGateway(background.gateway(), call -> {
            // The steps need the loop, so a call that comes from it pauses elsewhere.
            if (left.getAndDecrement() != 0) loop.execute(call);
            else
                CompletableFuture.runAsync(steps).whenComplete((_, failure) -> {
                    loop.execute(call);
                    done.complete(failure);
                });
        }));
        if (left.get() >= 0) steps.run();
        else
            assertThat(done.join()).isNull();
        return left.get() < 0;
    }

    /** Sends a thin event about an object, which is dated in the past. */
    String thin(String type, String id) {
        return thin(type, id, Instant.parse("2026-01-01T00:00:00Z"));
    }

    String thin(String type, String id, Instant created) {
        return send(TestNode.json("{'id':'" + account.id("evt") + "','object':'v2.core.event','type':'v1." + type
                + "','livemode':true,'created':'" + created.plusMillis(1) + "','related_object':{'id':'" + id + "'}"
                + (account.context == null ? "" : ",'context':'" + account.context + "'") + "}"));
    }

    /** Sends the account's new events, in order. */
    List<String> push() {
        return send(account.take());
    }

    /** The payment's status, and what its merchant holds. */
    String state(String key) {
        return node.get("/v1/payments?key=" + key).text("status") + " " + node.balance(key);
    }

    /** What is remembered of the latest charge of a sale on the platform's own account. */
    ChargeFile.Stored file(Sale sale) {
        return new ChargeFiles().open(background, "", sale.charge.getId()).file.stored();
    }

    private static String registerOf(Sale sale) {
        return "stripe/charge//" + sale.charge.getId();
    }

    static int shardOf(Sale sale) {
        return Math.floorMod(registerOf(sale).hashCode(), 2);
    }

    /** Forces a shard's quorum, which loses nothing by itself, and mends it. */
    void force(int shard) throws InterruptedException {
        ledger.force(shard);
        mend(shard);
    }

    void mend(int shard) throws InterruptedException {
        Janitor janitor = new Janitor(background.gateway(), shard, charges);
        janitor.noteForcedQuorums(1);
        FakeProcessor.await(() -> background.call(gateway -> {
            janitor.run();
            return Janitor.hasMended(gateway, shard);
        }).join());
        if (shard == 0) node.turnRootOnAfterLoss(ledger);
    }

    /** Has each open claim judged once, as the janitors do within a second. Returns how many stay open. */
    long judgeClaims() {
        return Stream.of(0, 1).mapToLong(shard -> openClaims(shard).stream().filter(claim -> {
            if (!background.call(gateway -> charges.judge(gateway, claim)).join()) return true;
            background.call(gateway -> gateway.calls.write(shard, new Command.ForgetClaim(claim))).join();
            return false;
        }).count()).sum();
    }

    List<OpenClaim> openClaims(int shard) {
        return ((Reply.OpenClaims) background
                .call(gateway -> gateway.calls.read(shard, new Query.OpenClaims(new byte[0]))).join()).claims();
    }

    /** Runs both shards' janitors. */
    void tendUntil(BooleanSupplier done) throws InterruptedException {
        // A real gateway refuses any thread but its own.
        var checked = new ChargeAdapter() {
            @Override
            public CompletableFuture<Void> review(Gateway gateway, Charge charge) {
                return charges.review(gateway, charge)
                        .thenRun(() -> assertThat(loop.inEventLoop()).isTrue());
            }

            @Override
            public CompletableFuture<Void> tellOfRelease(Gateway gateway, Tracked payment) {
                return charges.tellOfRelease(gateway, payment);
            }

            @Override
            public CompletableFuture<Boolean> judge(Gateway gateway, OpenClaim claim) {
                return charges.judge(gateway, claim)
                        .whenComplete((_, _) -> assertThat(loop.inEventLoop()).isTrue());
            }
        };
        var janitors = Stream.of(0, 1).map(shard -> new Janitor(background.gateway(), shard, checked)).toList();
        FakeProcessor.await(() -> {
            loop.execute(() -> janitors.forEach(Janitor::run));
            return done.getAsBoolean();
        });
    }

    /** Takes the ledger to the newest version, and waits for the backfill. */
    void finalizeUpgrade() throws InterruptedException {
        ledger.follow(RuleVersion.LATEST);
        ledger.announce(RuleVersion.LATEST.number());
        List.of(0, 1).forEach(shard -> background.call(gateway -> gateway.tick(shard)).join());
        tendUntil(() -> background.call(Gateway::statuses).join().stream()
                .allMatch(status -> status.recordsToBackfill() == null));
    }

    void replaceFile(Sale sale, ChargeFile.Stored file) {
        OpenFile opened = new ChargeFiles().open(background, "", sale.charge.getId());
        assertThat(opened.save(file, List.of(), true)).isEqualTo(Saving.SAVED);
    }

    List<JsonNode> exceptions() {
        return node.get("/v1/exceptions?limit=1000").json().required("data").valueStream().toList();
    }

    List<String> exceptionKinds() {
        return exceptions().stream().map(one -> one.required("kind").asString()).toList();
    }

    @Override
    public void close() throws IOException {
        node.close();
        stripe.close();
        api.close();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
