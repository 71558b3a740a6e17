package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.healing.FakeProcessor.await;

import com.stripe.StripeClient;
import com.stripe.exception.StripeException;
import com.stripe.param.EventListParams;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.codec.Codec;
import org.payledger.server.archive.RestoredShard;
import org.payledger.server.config.HealingConfig;
import org.payledger.server.config.StripeConfig;
import org.payledger.server.healing.EventList;
import org.payledger.server.healing.FakeProcessor;
import org.payledger.server.healing.Healer;

/** No webhook is ever delivered here, unless a test says so. */
@Timeout(120)
@Tag("slow")
class StripeHealingTest {
    private static final long DAY = 86_400;

    private final StripeRig rig;
    private final AtomicLong skipped = new AtomicLong();

    StripeHealingTest(@TempDir Path dir) throws IOException {
        rig = new StripeRig(dir, true, false);
        rig.pay("k", 10_000);
    }

    @AfterEach
    void stop() throws IOException {
        rig.close();
    }

    private Healer healer() {
        return healer(list());
    }

    private Healer healer(EventList list) {
        return new Healer(list, HealingConfig.DEFAULT,
                new Healer.Host(rig.background, () -> true, clock(), new SimpleMeterRegistry()));
    }

    private InstantSource clock() {
        return () -> Instant.now().plusSeconds(skipped.get());
    }

    private EventList list() {
        return rig.stripe.eventLists(rig.background).getFirst();
    }

    private EventList connectedList() {
        return rig.stripe.eventLists(rig.background).getLast();
    }

    @Test
    void theListIsAskedForAsStripesLibraryWouldAsk() throws StripeException {
        List<Map<String, List<String>>> queries = new CopyOnWriteArrayList<>();
        rig.answers = query -> {
            queries.add(query.parameters());
            return rig.account.answer(query);
        };
        list().read(new EventList.Window(5, 9, true), "evt_1", list().largestPage()).join();
        StripeClient.builder().setApiBase(rig.api.url().toString()).setApiKey(FakeProcessor.API_KEY).build().v1()
                .events()
                .list(EventListParams.builder().setLimit(100L).setDeliverySuccess(false).setStartingAfter("evt_1")
                        .setCreated(EventListParams.Created.builder().setGte(5L).setLt(9L).build())
                        .addAllType(StripeEventList.TYPES).build());
        assertThat(queries).hasSize(2).containsOnly(queries.getFirst());
        assertThat(StripeEventList.TYPES).hasSizeLessThanOrEqualTo(20);
    }

    @Test
    void aHealedRefundThatIsLabelledForAnotherPaymentIsListedAndMovesNothing() throws InterruptedException {
        String other = rig.pay("other", 4_000);
        Sale sale = rig.sale("k", 10_000).pay();
        sale.refund(300);
        var astray = sale.refund(4_000, "succeeded", Map.of("payledger_payment", other));
        try (var _ = healer()) {
            await(() -> rig.node.balance("k") < 10_000 && rig.exceptionKinds().contains("contradiction"));
        }
        assertThat(List.of(rig.state("k"), rig.state("other"))).containsExactly("succeeded 9700", "pending 4000");
        assertThat(rig.exceptions()).singleElement().asString().contains(astray.getId());
    }

    @Test
    void aChargeThatStripeLacksOrCannotGiveHoldsUpNothing() throws InterruptedException {
        rig.pay("gone", 500);
        rig.pay("broken", 500);
        Sale gone = rig.sale("gone", 500).pay();
        Sale broken = rig.sale("broken", 500).pay();
        rig.account.forgetEvents();
        gone.charge.setMetadata(Map.of());
        gone.withdraw(gone.inquire(100), "needs_response");
        broken.withdraw(broken.inquire(100), "needs_response");
        rig.sale("k", 10_000).pay().refund(300);
        rig.answers = query -> query.path().endsWith(gone.charge.getId())
                ? "404"
                : query.path().endsWith(broken.charge.getId()) ? "500" : rig.account.answer(query);
        try (var healer = healer()) {
            await(() -> rig.state("k").equals("succeeded 9700") && rig.exceptionKinds().contains("unmatched"));
            await(() -> skipped.incrementAndGet() > 0 && healer.problem().orElse("").contains("answered 500"));
            rig.answers = rig.account::answer;
            await(() -> skipped.addAndGet(10) > 0 && rig.node.balance("broken") == 400 && healer.problem().isEmpty());
        }
    }

    /** A thin event and its full one have different ids. Nothing is healed of the update. */
    @Test
    void aThinEventThatCouldNotBeFetchedIsListedUntilItsFullOneIsHealed() {
        String refund = rig.sale("k", 10_000).pay().refund(300).getId();
        Instant made = Instant.ofEpochSecond(rig.account.second);
        rig.answers = _ -> "404";
        assertThat(rig.thin("refund.created", refund, made)).isEqualTo("200 exception");
        assertThat(rig.thin("refund.updated", refund, made)).isEqualTo("200 exception");
        rig.answers = rig.account::answer;
        for (var event : list().read(new EventList.Window(0, EventList.Window.NO_END, false), null, 100).join()
                .events())
            rig.background.call(gateway -> event.apply(gateway).thenRun(() -> {})).join();
        assertThat(rig.state("k")).isEqualTo("succeeded 9700");
        assertThat(rig.exceptions()).singleElement().asString().contains("refund.updated");
    }

    @Test
    void refundsOfUnknownChargesAreHealedWithinTheRateLimit() throws InterruptedException {
        List<Sale> sales = IntStream.range(0, 30).mapToObj(i -> {
            rig.pay("k" + i, 100);
            return rig.sale("k" + i, 100).pay();
        }).toList();
        rig.account.forgetEvents();
        sales.forEach(sale -> List.of(1, 2, 3, 4).forEach(sale::refund));
        // The first few are refused whatever their rate, as when the account's other programs use its share.
        var refusals = new AtomicInteger();
        List<Long> times = new CopyOnWriteArrayList<>();
        rig.answers = query -> {
            long now = System.nanoTime();
            times.add(now);
            boolean over = times.stream().filter(time -> now - time < 1_000_000_000L).count() > 25;
            if (!over && (times.size() < 5 || times.size() > 7)) return rig.account.answer(query);
            refusals.incrementAndGet();
            return "429";
        };
        try (var _ = healer()) {
            await(() -> IntStream.range(0, 30).allMatch(i -> rig.node.balance("k" + i) == 90));
        }
        assertThat(rig.api.requests.get() - refusals.get()).isLessThan(90);
        assertThat(refusals).hasValueLessThan(40);
    }

    @Test
    void aPageThatIsTooLargeIsReadInSmallerOnes() throws InterruptedException {
        Sale sale = rig.sale("k", 10_000).pay();
        sale.refund(300);
        Map<String, Object> before = Map.of("description", "a".repeat(280_000));
        IntStream.range(0, 70).forEach(_ -> rig.account.emit("charge.updated", sale.charge, before));
        try (var healer = healer()) {
            await(() -> rig.node.balance("k") == 9_700 || healer.problem().isPresent());
        }
        assertThat(rig.state("k")).isEqualTo("succeeded 9700");
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void aListedAccountsDroppedEventsAreHealedBesideOneThatHasLeft() throws InterruptedException {
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        Sale sale = rig.sale("k", 10_000).pay();
        sale.refund(300);
        IntStream.range(0, 100).forEach(_ -> rig.account.emit("charge.updated", sale.charge));
        rig.answers = query -> query.uri().contains(StripeRig.FORMER_ACCOUNT) ? "403" : rig.account.answer(query);
        // The first reading begins a day before this time, and so has two dates.
        Instant time = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(Duration.ofMinutes(30));
        try (var _ = new Healer(connectedList(), HealingConfig.DEFAULT,
                new Healer.Host(rig.background, () -> true, () -> time, new SimpleMeterRegistry()))) {
            await(() -> rig.state("k").equals("succeeded 9700") && rig.exceptions().size() >= 2);
        }
        assertThat(rig.exceptions()).as("one for each day").hasSize(2)
                .allSatisfy(listed -> assertThat(listed.toString()).contains("healing_gap", StripeRig.FORMER_ACCOUNT));
    }

    @Test
    void eachLapseOfAnAccountAndEachDayOfOneIsListedOnceWhicheverNodeReads() {
        List<Integer> listed = new ArrayList<>();
        for (long from : new long[]{DAY, DAY + 10, DAY + 20, DAY + 30, 2 * DAY}) {
            rig.answers = query -> from == DAY + 20 || !query.uri().contains(StripeRig.FORMER_ACCOUNT)
                    ? rig.account.answer(query)
                    : "403";
            readOnANewNode(from, from + 10, StripeRig.FORMER_ACCOUNT);
            listed.add(rig.exceptions().size());
        }
        assertThat(listed).containsExactly(1, 1, 1, 2, 3);
    }

    @Test
    void aLapseIsHealedOnceItIsOver() {
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        long start = rig.account.second;
        rig.sale("k", 10_000).pay().refund(300);
        rig.answers = _ -> "403";
        readOnANewNode(start, start + 100, StripeRig.LISTED_ACCOUNT);
        rig.answers = rig.account::answer;
        readOnANewNode(start + 100, start + 200, StripeRig.LISTED_ACCOUNT);
        readOnANewNode(start + 200, start + 300, StripeRig.LISTED_ACCOUNT);
        assertThat(rig.state("k")).isEqualTo("succeeded 9700");
    }

    @Test
    void anAccountThatIsListedLaterIsReadFromWhereHealingBegan() {
        rig.account.connected = "acct_added";
        long start = rig.account.second;
        rig.sale("k", 10_000).pay().refund(300);
        readOnANewNode(start, start + 100, StripeRig.LISTED_ACCOUNT);
        assertThat(rig.state("k")).isEqualTo("pending 10000");
        readOnANewNode(start + 100, start + 200, StripeRig.LISTED_ACCOUNT, "acct_added");
        assertThat(rig.state("k")).isEqualTo("succeeded 9700");
    }

    @Test
    void theDroppedRefundOfAnAccountThatIsNotListedIsHealed() throws InterruptedException {
        Sale sale = saleOf("acct_unlisted", "first");
        sale.refund(300);
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        rig.sale("k", 10_000).pay().refund(100);
        try (var _ = healer(connectedList())) {
            await(() -> rig.node.balance("k") == 9_900 && rig.node.balance("first") == 200);
        }
        assertThat(rig.state("first")).isEqualTo("succeeded 200");
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void anUnlistedAccountThatHasLeftRaisesAGapWhenItIsRefusedAndWhenItIsLeftAlone() {
        saleOf("acct_unlisted", "first");
        var refused = new AtomicLong();
        rig.answers = query -> {
            if (!query.path().equals("/v1/accounts")) refused.incrementAndGet();
            return "403";
        };
        readOnANewNode(DAY, DAY + 10);
        skipped.set(DAY);
        readOnANewNode(2 * DAY, 2 * DAY + 10);
        readOnANewNode(3 * DAY, 3 * DAY + 10);
        assertThat(refused).hasValue(2);
        assertThat(rig.exceptions()).hasSize(3)
                .filteredOn(listed -> !listed.toString().contains("may not list connected accounts")).hasSize(2)
                .allSatisfy(listed -> assertThat(listed.toString()).contains("healing_gap", "acct_unlisted"))
                .satisfiesExactlyInAnyOrder(listed -> assertThat(listed.toString()).contains("will try again"),
                        listed -> assertThat(listed.toString()).contains("reads none until another is delivered"));
    }

    @Test
    void anAccountThatWasRefusedIsHealedAfterAnEventOnANodeThatKnewIt() {
        long start = rig.account.second;
        saleOf("acct_unlisted", "first");
        rig.answers = _ -> "403";
        readOnANewNode(start, start + 1);
        rig.answers = rig.account::answer;
        saleOf("acct_unlisted", "second").refund(300);
        readOnANewNode(start + 1, start + 100);
        assertThat(rig.state("second")).isEqualTo("succeeded 200");
    }

    @Test
    void aRefusedAccountIsNotDroppedWhileANodeBelievesThatItIsEnrolled() {
        long start = rig.account.second;
        Sale sale = saleOf("acct_unlisted", "first");
        rig.answers = _ -> "403";
        readOnANewNode(start, start + 1);
        skipped.set(DAY);
        new ConnectedAccounts(Set.of(), clock()).enrol(rig.background, "acct_unlisted");
        readOnANewNode(start + 1, start + 2);
        rig.answers = rig.account::answer;
        sale.refund(300);
        readOnANewNode(start + 2, start + 100);
        assertThat(rig.state("first")).isEqualTo("succeeded 200");
    }

    @Test
    void theLongPastOfAnAccountThatJoinsIsReadOnce() throws InterruptedException {
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        rig.sale("k", 10_000).pay();
        Sale unnamed = new Sale(rig.account, 500, "usd", Map.of());
        IntStream.range(0, 4_200).forEach(_ -> unnamed.tell("payment_failed", "requires_payment_method"));
        var beginnings = new AtomicInteger();
        rig.answers = query -> {
            if (query.uri().contains(StripeRig.LISTED_ACCOUNT) && !query.parameters().containsKey("created[lt]")
                    && !query.parameters().containsKey("starting_after")) {
                beginnings.incrementAndGet();
            }
            return rig.account.answer(query);
        };
        try (var _ = healer(connectedList())) {
            await(() -> rig.state("k").equals("succeeded 10000") || beginnings.get() > 1);
        }
        assertThat(beginnings).hasValue(1);
    }

    @Test
    void anEventOfItsPastThatIsTooLargeIsListedAndHoldsUpNoOtherAccount() throws InterruptedException {
        rig.account.connected = StripeRig.FORMER_ACCOUNT;
        Sale sale = rig.sale("k", 10_000).pay();
        rig.account.emit("charge.updated", sale.charge, Map.of("description", "a".repeat(17 << 20)));
        sale.refund(300);
        rig.pay("other", 500);
        rig.account.connected = StripeRig.LISTED_ACCOUNT;
        rig.sale("other", 500).pay();
        try (var _ = healer(connectedList())) {
            await(() -> rig.state("other").equals("succeeded 500") && rig.node.balance("k") == 9_700
                    && rig.exceptions().toString().contains("so healing did not read those from"));
        }
        assertThat(rig.exceptions()).asString().contains(StripeRig.FORMER_ACCOUNT);
        assertThat(rig.exceptionKinds()).containsOnly("healing_gap");
    }

    @Test
    void aRestoreSaysThatAccountsMayBeForgotten() throws InterruptedException {
        rig.background.call(gateway -> gateway.compareAndSet(RestoredShard.LATEST_REGISTER, 0,
                Codec.of(Long.class).encode(DAY * 1_000_000))).join();
        try (var _ = healer(connectedList())) {
            await(() -> !rig.exceptions().isEmpty());
        }
        assertThat(rig.exceptions()).singleElement().asString().contains("healing_gap", "restore", "1970-01-02");
    }

    @ParameterizedTest
    @CsvSource({"'', 0", "acct_listed, 0", "acct_enrolled, 0", "acct_forgotten, 1"})
    void butOnlyIfStripeHasOneThatIsNotRead(String account, int gaps) throws InterruptedException {
        saleOf("acct_enrolled", "first");
        rig.answers = query -> query.path().equals("/v1/accounts")
                ? "{\"data\":[" + (account.isEmpty() ? "" : "{\"id\":\"" + account + "\"}") + "]}"
                : rig.account.answer(query);
        rig.background.call(gateway -> gateway.compareAndSet(RestoredShard.LATEST_REGISTER, 0,
                Codec.of(Long.class).encode(DAY * 1_000_000))).join();
        try (var _ = healer(connectedList())) {
            await(() -> rig.background.call(gateway -> gateway.register("healing/stripe-connect/thorough")).join()
                    .version() > 0);
        }
        assertThat(rig.exceptions()).filteredOn(listed -> listed.toString().contains("a restore")).hasSize(gaps);
    }

    @Test
    void anAccountForWhichThereIsNoRoomIsListed() {
        var accounts = new ConnectedAccounts(Set.of(), InstantSource.system());
        IntStream.range(0, ConnectedAccounts.MAX_UNLISTED).forEach(i -> accounts.enrol(rig.background, "acct_" + i));
        assertThat(rig.exceptions()).isEmpty();
        saleOf("acct_unlisted", "first");
        assertThat(rig.state("first")).isEqualTo("succeeded 500");
        assertThat(rig.exceptions()).singleElement().asString().contains("healing_gap", "acct_unlisted");
    }

    @Test
    void aForcedQuorumOfShard0SaysThatAccountsMayBeForgotten() throws InterruptedException {
        rig.force(0);
        try (var _ = healer(connectedList())) {
            await(() -> !rig.exceptions().isEmpty());
        }
        assertThat(rig.exceptions()).singleElement().asString().contains("healing_gap", "shard 0");
    }

    /** A charge that names its payment by id, and whose events are delivered. */
    private Sale saleOf(String account, String key) {
        rig.account.connected = account;
        Sale sale = new Sale(rig.account, 500, "usd", Map.of("payledger_payment", rig.pay(key, 500))).pay();
        rig.push();
        return sale;
    }

    /** Reads one window of the connected accounts, as the thorough pass would. */
    private void readOnANewNode(long from, long to, String... listed) {
        try (var stripe = new Stripe(new StripeConfig(List.of(StripeRig.SECRET), rig.api.url(), FakeProcessor.API_KEY,
                null, null, List.of(listed)), clock(), rig.registry)) {
            EventList list = stripe.eventLists(rig.background).getLast();
            String cursor = null;
            do {
                EventList.Page page = list.read(new EventList.Window(from, to, false), cursor, 100).join();
                page.events().forEach(
                        event -> rig.background.call(gateway -> event.apply(gateway).thenApply(_ -> true)).join());
                cursor = page.next();
            } while (cursor != null);
        }
    }

    @Test
    void anIdleLedgerReadsRarelyUntilItHasNews() throws InterruptedException {
        try (var _ = healer()) {
            await(() -> rig.api.requests.get() >= 2);
            for (int step = 0; step < 10; step++) {
                skipped.addAndGet(30);
                Thread.sleep(110);
            }
            assertThat(rig.api.requests).hasValue(2);
            rig.account.second = Instant.now().getEpochSecond() + skipped.get();
            rig.sale("k", 10_000).pay();
            var news = new AtomicInteger();
            await(() -> !rig.pay("news" + news.incrementAndGet(), 1).isEmpty() && rig.api.requests.get() > 2);
            await(() -> skipped.addAndGet(5) > 0 && rig.state("k").equals("succeeded 10000"));
        }
    }

    @Test
    void aGapThatStripeNoLongerListsIsNamed() throws InterruptedException {
        try (var _ = healer()) {
            await(() -> rig.api.requests.get() >= 2);
        }
        skipped.set(Duration.ofDays(40).toSeconds());
        rig.account.second += skipped.get();
        rig.sale("k", 10_000).pay();
        try (var _ = healer()) {
            await(() -> rig.state("k").equals("succeeded 10000") && !rig.exceptions().isEmpty());
        }
        assertThat(rig.exceptions()).singleElement().asString().contains("healing_gap",
                Instant.now().plus(Duration.ofDays(10)).toString().substring(0, 3));
    }
}
