package org.payledger.server.healing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.healing.FakeProcessor.await;
import static org.payledger.server.healing.FakeProcessor.parameter;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.api.Notification;
import org.payledger.server.api.NotificationFilter;
import org.payledger.server.api.TestNode;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.routing.BackgroundGateway;

/** No event is ever delivered here, and time is a counter. */
@Timeout(30)
@Tag("slow")
class LateEventsTest {
    private record Event(long second, String json) {}

    private static final long HOUR = 3_600;

    private final MemoryLedger ledger = new MemoryLedger(2);
    private final EventLoop loop = new DefaultEventLoop();
    private final BackgroundGateway background = new BackgroundGateway(ledger.gateway(loop), loop);
    private final long start = Instant.now().getEpochSecond();
    private final AtomicLong now = new AtomicLong(start);
    private final List<Event> events = new CopyOnWriteArrayList<>();
    private final FakeProcessor processor = new FakeProcessor(this::list);
    private final Remote remote = new Remote(processor.url(), FakeProcessor.API_KEY, Duration.ZERO);
    private final EventList list = new NativeEventList(remote, NotificationFilter.NONE, loop);
    private final TestNode node;
    /** Is given the end of each window that is read. */
    private volatile LongConsumer duringRead = _ -> {};

    LateEventsTest(@TempDir Path dir) throws IOException {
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
        long from = Math.max(now.get() - 720 * HOUR, Long.parseLong(parameter(query, "from", "")));
        long to = Long.parseLong(parameter(query, "to", ""));
        duringRead.accept(to);
        return events.stream().filter(event -> event.second >= from && event.second < to).map(Event::json)
                .collect(Collectors.joining(",", "{\"data\":[", "],\"next_cursor\":null}"));
    }

    private void listRefund(String key, long amount) {
        events.add(new Event(start + 50, TestNode.json("{'id':'e" + amount + "','type':'refund.succeeded',"
                + "'payment_key':'" + key + "','refund':'r" + amount + "','amount':" + amount + "}")));
    }

    private long refunded() {
        return node.get("/v1/payments?key=k").json().required("amount_refunded").asLong();
    }

    private Healer healer() {
        return new Healer(list, HealingConfig.DEFAULT, new Healer.Host(background, () -> true,
                () -> Instant.ofEpochSecond(now.get()), new SimpleMeterRegistry()));
    }

    private void awaitStart() throws Exception {
        awaitPosition("quick", start - 10);
        awaitPosition("thorough", start - 300);
        for (Sweep sweep : Sweep.over(list)) {
            awaitPosition(sweep.name(), 0);
        }
    }

    /** Waits until no pass has anything due. */
    private void goOnTo(long hours) throws Exception {
        now.set(start + hours * HOUR);
        awaitPosition("quick", now.get() - 10);
        awaitPosition("thorough", now.get() - 300);
        for (Sweep sweep : Sweep.over(list)) {
            awaitPosition(sweep.name(), now.get() - sweep.age().plus(sweep.rest()).toSeconds() + 1);
        }
    }

    private void awaitPosition(String pass, long second) throws Exception {
        var bookmark = new Bookmark("healing/processor/" + pass, background);
        for (var saved = bookmark.load(); saved == null || saved.second() < second; saved = bookmark.load()) {
            Thread.sleep(10);
        }
    }

    @ParameterizedTest
    @CsvSource({"14, false", "24, false", "24, true", "100, true", "400, false", "700, true", "717, false"})
    void anEventThatIsListedOverHalfADayLateIsFound(long hoursLate, boolean newLeader) throws Exception {
        listRefund("k", 1);
        Healer healer = healer();
        try {
            awaitStart();
            goOnTo(hoursLate);
            assertThat(refunded()).isEqualTo(1);
            if (newLeader) healer.close();
            listRefund("k", 2);
            long hoursAllowed = Math.min(719, 2 * hoursLate + 1);
            now.set(start + hoursAllowed * HOUR);
            if (newLeader) healer = healer();
            goOnTo(hoursAllowed);
        } finally {
            healer.close();
        }
        assertThat(refunded()).isEqualTo(3);
        assertThat(node.get("/v1/exceptions").json().required("data")).isEmpty();
    }

    @Test
    void anAppliedEventWhoseKeyHasExpiredMovesNothingAndIsNotListed() throws Exception {
        sweepAnAppliedEventAfterItsKeyHasExpired();
    }

    private void sweepAnAppliedEventAfterItsKeyHasExpired() throws Exception {
        listRefund("k", 1);
        try (var _ = healer()) {
            awaitStart();
            goOnTo(14);
            assertThat(refunded()).isEqualTo(1);
            ledger.skip(Duration.ofDays(33));
            node.pay("k", 500);
            goOnTo(100);
        }
        assertThat(refunded()).isZero();
        assertThat(node.get("/v1/exceptions").json().required("data")).isEmpty();
    }

    @Test
    @Timeout(180)
    void anAppliedEventIsNotListedThoughVeryManyWereDroppedBeforeIt() throws Exception {
        var seen = new SeenEvents(background, list.name());
        var other = new Notification("other", true, Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 1)));
        var window = new EventList.Window(start, start + 1, true);
        background.call(_ -> CompletableFuture.allOf(IntStream
                .range(0, SeenEvents.OLD_REGISTERS * SeenEvents.PER_REGISTER * 5 / 4)
                .mapToObj(number -> seen.add("e-" + number, other, window)).toArray(CompletableFuture<?>[]::new)))
                .join();
        sweepAnAppliedEventAfterItsKeyHasExpired();
    }

    @Test
    void aLateEventWhoseKeyHasExpiredMovesNothingAndListsItsDay() throws Exception {
        listRefund("k", 1);
        try (var _ = healer()) {
            awaitStart();
            goOnTo(14);
            ledger.skip(Duration.ofDays(33));
            node.pay("k", 500);
            listRefund("k", 2);
            goOnTo(100);
        }
        assertThat(refunded()).isZero();
        assertOnlyGapsAreListed();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 30, 200})
    void clocksThatAreOverHalfADayAheadOfAListWithNoDatesDelayNoEvent(int hours) throws Exception {
        try (var _ = healer()) {
            awaitStart();
            goOnTo(hours);
            listRefund("k", 1);
            goOnTo(hours + 1);
            // The clock stands, so no more than that hour passes.
            FakeProcessor.await(() -> refunded() == 1);
        }
    }

    @Test
    void aLateEventWhoseKeyHasNotPaidListsItsDayAndIsNotCalledUnmatched() throws Exception {
        try (var _ = healer()) {
            awaitStart();
            goOnTo(14);
            listRefund("unpaid", 1);
            goOnTo(100);
        }
        assertOnlyGapsAreListed();
    }

    private void assertOnlyGapsAreListed() {
        assertThat(node.get("/v1/exceptions").json().required("data")).isNotEmpty()
                .allSatisfy(listed -> assertThat(listed.toString()).contains("healing_gap", "expired"));
    }

    @Test
    void anEventThatHadItsDayDoesNotGoToAPaymentMadeDaysLater() throws Exception {
        listRefund("tardy", 1);
        try (var _ = healer()) {
            awaitStart();
            goOnTo(14);
            ledger.skip(Duration.ofDays(4));
            goOnTo(100);
            node.pay("tardy", 500);
            goOnTo(220);
        }
        assertThat(node.get("/v1/payments?key=tardy").json().required("amount_refunded").asLong()).isZero();
    }

    @Test
    void aSweepDoesNotRestIfHoursHavePassedDuringItsRound() throws Exception {
        try (var _ = healer()) {
            awaitStart();
            listRefund("k", 1);
            duringRead = to -> {
                if (to == start) now.set(start + 20 * HOUR);
            };
            now.set(start + Sweep.FIRST.age().toSeconds());
            awaitPosition(Sweep.FIRST.name(), start + 8 * HOUR);
        }
        assertThat(refunded()).isEqualTo(1);
    }

    @Test
    void clocksThatWereAheadTakeNoSweepBackBeforeHealingBegan() throws Exception {
        events.add(new Event(start - 25 * HOUR, "{}"));
        try (var _ = healer()) {
            awaitStart();
            goOnTo(2_000);
        }
        now.set(start);
        try (var _ = healer()) {
            var last = new Bookmark("healing/processor/last", background);
            for (var saved = last.load(); saved == null || saved.second() > start; saved = last.load()) {
                Thread.sleep(10);
            }
            listRefund("k", 1);
            goOnTo(400);
            await(() -> refunded() == 1);
        }
        assertThat(node.get("/v1/exceptions").json().required("data")).isEmpty();
    }
}
