package org.payledger.server.healing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.healing.FakeProcessor.await;
import static org.payledger.server.healing.FakeProcessor.parameter;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.api.TestNode;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.routing.BackgroundGateway;

/** Time is a counter here. The quick pass is 10 s behind it, and the thorough pass 100 s. */
@Timeout(60)
@Tag("slow")
class HealerTest {
    private record Event(long second, boolean delivered, String json) {}

    private static final long DAY = 86_400;
    private static final long YEAR = 365 * DAY;

    private final MemoryLedger ledger = new MemoryLedger(2);
    private final EventLoop loop = new DefaultEventLoop();
    private final AtomicLong now = new AtomicLong(10_000);
    private final List<Event> events = new CopyOnWriteArrayList<>();
    private final List<Long> windowStarts = new CopyOnWriteArrayList<>();
    private final AtomicInteger refusals = new AtomicInteger();
    private final FakeProcessor processor = new FakeProcessor(this::list);
    private final Remote remote = new Remote(processor.url(), FakeProcessor.API_KEY, Duration.ZERO);
    private final TestNode node;
    private volatile int largestPage = 2;

    HealerTest(@TempDir Path dir) throws IOException {
        node = new TestNode(ledger, dir).withAccounts();
        node.pay("k", 500);
    }

    @AfterEach
    void stop() throws IOException {
        remote.close();
        processor.close();
        node.close();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private String list(QueryStringDecoder query) {
        if (refusals.getAndDecrement() > 0) return "503";
        long from = Long.parseLong(parameter(query, "from", ""));
        long to = Long.parseLong(parameter(query, "to", ""));
        int skip = Integer.parseInt(parameter(query, "cursor", "0"));
        windowStarts.add(from);
        List<String> rest = events.stream().filter(event -> event.second >= from && event.second < to)
                .filter(event -> !event.delivered || !query.parameters().containsKey("undelivered")).map(Event::json)
                .skip(skip).toList();
        int limit = Math.min(largestPage, Integer.parseInt(parameter(query, "limit", "")));
        return rest.stream().limit(limit).collect(Collectors.joining(",", "{\"data\":[",
                "],\"next_cursor\":" + (rest.size() > limit ? "\"" + (skip + limit) + "\"}" : "null}")));
    }

    private void refund(long second, boolean delivered, long amount) {
        events.add(new Event(second, delivered, TestNode.json("{'id':'e" + amount
                + "','type':'refund.succeeded','payment_key':'k','refund':'r" + amount + "','amount':" + amount
                + "}")));
    }

    private long refunded() {
        return refunded("k");
    }

    private long refunded(String key) {
        return node.get("/v1/payments?key=" + key).json().required("amount_refunded").asLong();
    }

    private List<String> exceptions() {
        return node.get("/v1/exceptions").json().required("data").valueStream().map(Object::toString).toList();
    }

    private static boolean hasFailed(MeterRegistry registry) {
        return total(registry, "payledger.healing.failures") > 0;
    }

    private Healer healer(MeterRegistry registry, boolean leads) {
        return healer(remote, 0, registry, leads);
    }

    private Healer healer(Remote api, long secondsAhead, MeterRegistry registry, boolean leads) {
        return new Healer(new NativeEventList(api, NotificationFilter.NONE, loop),
                new HealingConfig(null, null, 10, 100, 200, 4),
                new Healer.Host(new BackgroundGateway(ledger.gateway(loop), loop), () -> leads,
                        () -> Instant.ofEpochSecond(now.get() + secondsAhead), registry));
    }

    private static double total(MeterRegistry registry, String counter) {
        return registry.get(counter).counters().stream().mapToDouble(one -> one.count()).sum();
    }

    @Test
    void theThoroughPassFindsWhatTheQuickOneCouldNotSee() throws InterruptedException {
        for (int amount : new int[]{1, 2, 4, 8, 16}) {
            refund(9_989, false, amount);
        }
        refund(9_989, true, 32);
        refund(9_990, false, 64);
        refusals.set(3);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() >= 31);
            assertThat(refunded()).isEqualTo(31);
            now.set(10_001);
            await(() -> refunded() == 95);
            refund(9_950, false, 128);
            now.set(10_100);
            await(() -> refunded() == 255);
        }
    }

    @Test
    void theLatePassFindsWhatWasListedAfterBoth() throws InterruptedException {
        refund(10_100, true, 1);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> position("late") > 0 && position("quick") > 0 && position("thorough") > 0);
            now.set(10_300);
            await(() -> refunded() == 1 && position("quick") > 10_050);
            refund(10_050, false, 2);
            now.addAndGet(DAY / 2 + 3_600);
            await(() -> position("late") > 10_050);
        }
        assertThat(refunded()).isEqualTo(3);
    }

    /** An event that the passes have gone by without applying stands for one that was lost. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aForcedQuorumTakesThePassesBackToWhereTheyWereBeforeTheLoss(boolean newLeader, boolean dated)
            throws InterruptedException {
        if (dated) processor.clock = () -> Instant.ofEpochSecond(now.get());
        var background = new BackgroundGateway(ledger.gateway(loop), loop);
        Healer healer = healer(new SimpleMeterRegistry(), true);
        try {
            passOn(10_000, background);
            passOn(11_000, background);
            // What was read since then may have been waiting for its payment when the loss began.
            ledger.skip(Duration.ofDays(3));
            passOn(12_000, background);
            long sound = background.call(gateway -> gateway.status(0)).join().clock();
            refund(10_850, true, 1);
            refund(10_950, true, 2);
            if (newLeader) healer.close();
            ledger.force(1);
            Janitor janitor = new Janitor(background.gateway(), 1);
            janitor.noteForcedQuorums(1);
            janitor.noteSoundUntil(sound);
            await(() -> background.call(gateway -> {
                janitor.run();
                return Janitor.hasMended(gateway, 1);
            }).join());
            if (newLeader) healer = healer(new SimpleMeterRegistry(), true);
            await(() -> refunded() > 0 && position("thorough") == 11_900);
            assertThat(refunded()).isEqualTo(2);
            healer.close();

            windowStarts.clear();
            healer = healer(new SimpleMeterRegistry(), true);
            now.set(13_000);
            await(() -> position("thorough") == 12_900);
            Thread.sleep(1_500);
            // A list with no dates is read again from its last event anyway.
            if (dated) assertThat(windowStarts).as("a loss is dealt with once").doesNotContain(10_900L);
        } finally {
            healer.close();
        }
    }

    /** Waits until the thorough pass has noted its position for a time in its trail. */
    private void passOn(long second, BackgroundGateway background) throws InterruptedException {
        now.set(second);
        await(() -> {
            var trail = new Trail("healing/processor/thorough/trail", new Healer.Host(background, () -> true,
                    () -> Instant.ofEpochSecond(now.get()), new SimpleMeterRegistry()), 0);
            try {
                trail.load();
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException(e);
            }
            return trail.startFor(List.of(new Losses.Loss(9, 1, 1, Long.MAX_VALUE))).orElseThrow() == second - 100;
        });
    }

    private long position(String pass) {
        try {
            var saved = new Bookmark("healing/processor/" + pass, new BackgroundGateway(ledger.gateway(loop), loop))
                    .load();
            return saved == null ? 0 : saved.second();
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void anEventThatIsReadLateDoesNotGoToALaterUseOfItsKey() throws InterruptedException {
        now.set(Instant.now().getEpochSecond() + 30 * DAY);
        refund(now.get() - 50, true, 8);
        ledger.skip(Duration.ofDays(33));
        node.pay("k", 500);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            now.addAndGet(100);
            await(() -> refunded() > 0 || node.get("/v1/exceptions").json().toString().contains("unmatched"));
        }
        assertThat(refunded()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherNodeGoesOnFromTheSavedPositionAndSkipsNothingThatFailed(boolean dated) throws InterruptedException {
        if (dated) processor.clock = () -> Instant.ofEpochSecond(now.get());
        refund(9_800, false, 1);
        var registry = new SimpleMeterRegistry();
        try (var _ = healer(registry, true); var _ = healer(new SimpleMeterRegistry(), false)) {
            await(() -> refunded() == 1 && position("quick") == 9_990);
            now.set(10_001);
            await(() -> windowStarts.contains(9_990L)
                    && windowStarts.stream().filter(start -> start == 9_900).count() > 1);
            // An answer that crossed the leap would set a pass's time back, until a next second that never comes here.
            await(() -> position("quick") == 9_991);
            refund(10_000, false, 2);
            refusals.set(Integer.MAX_VALUE);
            now.set(10_500);
            await(() -> total(registry, "payledger.healing.failures") > 0);
        }
        assertThat(total(registry, "payledger.healing.events")).isEqualTo(1);
        windowStarts.clear();
        refusals.set(0);
        now.set(50_000);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 3);
        }
        assertThat(windowStarts).allMatch(start -> start > 9_800 || (!dated && start == 9_800));
    }

    @Test
    void anUnreadableEventIsListedAndBlocksNothing() throws InterruptedException {
        events.add(new Event(9_950, false, TestNode.json("{'id':'odd','type':'refund.lost','payment_key':'k'}")));
        refund(9_989, false, 1);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 1 && !node.get("/v1/exceptions").json().required("data").isEmpty());
        }
        assertThat(node.get("/v1/exceptions").json().required("data")).singleElement().asString()
                .contains("odd", "cannot be read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'id':7,'type':'payment.succeeded','payment_key':'k'}", "7", "null", "[]", "{}",
            "{'id':'a','id':'b'}"})
    void anEventWithNoUsableIdIsListedAndBlocksNothing(String event) throws InterruptedException {
        events.add(new Event(9_989, false, TestNode.json(event)));
        refund(9_989, false, 1);
        refund(9_995, false, 2);
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 1);
            now.set(10_010);
            await(() -> refunded() == 3);
            assertThat(healer.problem()).isEmpty();
        }
        assertThat(node.get("/v1/exceptions").json().required("data")).singleElement().asString()
                .contains("cannot be read");
    }

    static List<String> flaws() {
        return List.of("'raw':" + "[".repeat(2_000) + "]".repeat(2_000), "'refund':'caf\u00e9'", "'refund':'a\tb'",
                "'amount':NaN", "'amount':" + "9".repeat(2_000));
    }

    @ParameterizedTest
    @MethodSource("flaws")
    void anEventThatAStrictParserWouldRefuseIsListedAndDoesNotBlockItsPage(String flaw) throws InterruptedException {
        events.add(new Event(9_989, false,
                TestNode.json("{" + flaw + ",'id':'odd','type':'refund.succeeded','payment_key':'k'}")));
        refund(9_989, false, 1);
        var registry = new SimpleMeterRegistry();
        try (var _ = healer(registry, true)) {
            await(() -> (refunded() == 1 && !exceptions().isEmpty()) || hasFailed(registry));
        }
        assertThat(refunded()).isEqualTo(1);
        assertThat(exceptions()).singleElement().asString().contains("unfollowed", "'odd'");
    }

    @Test
    void anEventThatIsTooLargeForAnyPageCostsOnlyItsSecond() throws InterruptedException {
        refund(9_950, false, 1);
        events.add(new Event(9_951, false, TestNode.json("{'id':'huge','raw':'" + "a".repeat(17 << 20) + "'}")));
        refund(9_952, false, 2);
        var registry = new SimpleMeterRegistry();
        try (var _ = healer(registry, true)) {
            await(() -> (refunded() == 3 && !exceptions().isEmpty()) || hasFailed(registry));
        }
        assertThat(refunded()).isEqualTo(3);
        assertThat(exceptions()).singleElement().asString().contains("healing_gap",
                Instant.ofEpochSecond(9_951) + " to " + Instant.ofEpochSecond(9_952));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            429 | 120
            503 | 120
            429 | Thu, 01 Jan 1970 02:48:40 GMT
            503 | 99999999999999999999999
            """)
    void retryAfterIsObeyedInEitherForm(String status, String retryAfter) throws IOException {
        try (var busy = new FakeProcessor(_ -> status);
                var api = new Remote(busy.url(), FakeProcessor.API_KEY, Duration.ZERO)) {
            busy.clock = () -> Instant.ofEpochSecond(10_000);
            busy.retryAfter = retryAfter;
            assertThatThrownBy(() -> api.get("/").join()).hasMessageContaining("answered " + status);
            assertThatThrownBy(() -> api.get("/").join()).hasMessageContaining("held to its rate limit");
            assertThat(busy.requests).hasValue(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "700, false", "-86400, false"})
    void theNextLeaderObeysRetryAfterForAsLongAsItCanHold(long secondsLater, boolean holds) throws Exception {
        processor.retryAfter = "600";
        refusals.set(Integer.MAX_VALUE);
        var first = new SimpleMeterRegistry();
        try (var _ = healer(first, true)) {
            await(() -> hasFailed(first));
        }
        var second = new SimpleMeterRegistry();
        try (var own = new FakeProcessor(_ -> "{\"data\":[],\"next_cursor\":null}");
                var api = new Remote(own.url(), FakeProcessor.API_KEY, Duration.ZERO);
                var _ = healer(api, secondsLater, second, true)) {
            await(() -> own.requests.get() > 0 || hasFailed(second));
            assertThat(own.requests.get() == 0).as("whether it waits").isEqualTo(holds);
        }
    }

    @Test
    void eventsOfLostPaymentsAllWaitAndHoldUpNoOther(@TempDir Path dir) throws InterruptedException {
        String lost = lostPayment(dir);
        largestPage = 1_000;
        // More than are ever kept in memory. Only the last few move money.
        events.addAll(IntStream.range(0, 21_000).mapToObj(i -> new Event(9_810 + i / 1_000, true,
                TestNode.json("{'id':'e" + i + "','payment':'" + lost + "','type':" + (i < 20_990
                        ? "'payment.succeeded'}"
                        : "'refund.succeeded','refund':'r" + i + "','amount':1}"))))
                .toList());
        refund(9_890, true, 1);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 1);
            assertThat(exceptions()).isEmpty();
            node.pay("lost", 100);
            await(() -> now.addAndGet(1) > 0 && refunded("lost") == 10);
        }
        assertThat(exceptions()).isEmpty();
    }

    @Test
    void waitingEventsOfLostPaymentsOutliveTheNodeThatReadThem(@TempDir Path dir) throws InterruptedException {
        events.add(new Event(9_850, true, TestNode.json(
                "{'id':'e','type':'refund.succeeded','payment':'" + lostPayment(dir) + "','refund':'r','amount':7}")));
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> windowStarts.contains(9_800L));
            await(() -> now.addAndGet(1) > 0 && healer.problem().orElse("").contains("stuck on 1 of its events"));
        }
        node.pay("lost", 100);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded("lost") == 7);
        }
    }

    @Test
    void waitingEventsAreListedIfTheirLostPaymentNeverComesBack(@TempDir Path dir) throws InterruptedException {
        events.add(new Event(9_850, true,
                TestNode.json("{'id':'orphan','type':'payment.failed','payment':'" + lostPayment(dir) + "'}")));
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> windowStarts.contains(9_800L));
            await(() -> now.addAndGet(100) > 0 && !exceptions().isEmpty());
            assertThat(now.get()).isGreaterThan(10_000 + 3_600);
            await(() -> healer.problem().isEmpty());
        }
        assertThat(exceptions()).singleElement().asString().contains("unfollowed", "'orphan'", "lost in a restore");
    }

    /** The id that the key {@code lost} got in a ledger which went further than this one. */
    private static String lostPayment(Path dir) {
        try (var old = new TestNode(new MemoryLedger(2), dir).withAccounts()) {
            IntStream.range(0, 5).forEach(i -> old.pay("earlier" + i, 1));
            return old.pay("lost", 100).text("id");
        }
    }

    @Test
    void anEventThatMustWaitHoldsUpNoOtherAndIsNotForgotten() throws InterruptedException {
        // A key that starts with a name in braces belongs to that name's shard.
        String other = IntStream.range(0, 99).mapToObj(i -> "b" + i).filter(id -> shardOf(id) == 1).findFirst()
                .orElseThrow();
        events.add(new Event(9_850, true,
                TestNode.json("{'id':'slow','type':'payment.failed','payment_key':'{" + other + "}1'}")));
        ledger.down().add(1);
        String near = IntStream.range(0, 99).mapToObj(i -> "b" + i).filter(id -> shardOf(id) == 0).findFirst()
                .orElseThrow();
        events.add(new Event(9_950, true,
                TestNode.json("{'id':'next','type':'payment.failed','payment_key':'{" + near + "}1'}")));
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> now.addAndGet(10) > 0 && parked(0) == 1 && healer.problem().isPresent());
            assertThat(healer.problem().orElseThrow()).contains("stuck", "'slow'", "shard 1 is down");
        }
        ledger.down().clear();
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> parked(1) == 1);
            assertThat(healer.problem()).isEmpty();
        }
    }

    private static int shardOf(String account) {
        return SlotMap.even(2).shardOf(SlotMap.slotOf(account));
    }

    private long parked(int shard) {
        return new BackgroundGateway(ledger.gateway(loop), loop).call(gateway -> gateway.status(shard)).join()
                .parkedKeys();
    }

    @Test
    void aListThatKeepsFailingIsAProblemUntilItAnswers() throws InterruptedException {
        refusals.set(Integer.MAX_VALUE);
        try (var healer = healer(new SimpleMeterRegistry(), true)) {
            await(() -> now.incrementAndGet() > 0 && healer.problem().isPresent());
            assertThat(healer.problem())
                    .contains("Healing from the list 'processor' is stuck: 127.0.0.1 answered 503.");
            refusals.set(0);
            await(() -> now.incrementAndGet() > 0 && healer.problem().isEmpty());
        }
    }

    @Test
    void clocksThatAreAheadMissNothingWhileTheProcessorStatesItsTime() throws InterruptedException {
        var truth = new AtomicLong(10_000);
        processor.clock = () -> Instant.ofEpochSecond(truth.get());
        refund(9_850, true, 1);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 1);
            windowStarts.clear();
            now.addAndGet(YEAR);
            await(() -> !windowStarts.isEmpty());
            refund(10_050, true, 2);
            await(() -> truth.addAndGet(10) + now.addAndGet(10) > 0 && refunded() == 3);
        }
    }

    @Test
    void clocksThatAreAheadMissNothingThoughTheProcessorStatesNoTime() throws InterruptedException {
        refund(9_820, true, 1);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> refunded() == 1);
            refund(9_830, true, 2);
            now.addAndGet(600);
            await(() -> refunded() == 3);
        }
    }

    @Test
    void clocksThatWereAheadMissNothingOnceTheyAreSetRight() throws InterruptedException {
        now.set(10_000 + 5 * DAY);
        try (var _ = healer(new SimpleMeterRegistry(), true)) {
            await(() -> !windowStarts.isEmpty());
            now.addAndGet(20 * DAY);
            await(() -> now.addAndGet(10) > 0
                    && windowStarts.stream().filter(start -> start > 10_000 + 25 * DAY).count() > 6);
            refund(10_000 + 6 * DAY, true, 1);
            now.set(10_000 + 9 * DAY);
            await(() -> refunded() == 1);
        }
    }

    @Test
    void plainTextIsRefusedBeyondLoopback() {
        assertThatThrownBy(() -> new HealingConfig(URI.create("http://processor.example"), null, 1, 1, 1, 1))
                .hasMessageContaining("must be https");
    }
}
