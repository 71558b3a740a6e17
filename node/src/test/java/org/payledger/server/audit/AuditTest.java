package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Finding.Kind;
import org.payledger.storage.StoreView;

@Timeout(60)
@Tag("slow")
class AuditTest {
    private static final int CUSTOMERS = 12;
    private static final int ROUNDS = Integer.getInteger("audit.rounds", 200);
    private static final Exact ONE = Exact.valueOf(1);
    private static final Metadata NONE = Metadata.NONE;

    private final Random random = new Random(1);
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final Meters meters = new Meters(registry);
    private Rig rig;
    private int keys;

    @BeforeEach
    void start(@TempDir Path directory) {
        rig = new Rig(directory, 2);
        rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
        for (int i = 0; i < CUSTOMERS; i++) {
            var customer = new AccountDefinition("c" + i, AccountKind.CUSTOMER, "USD", 1_000_000, i);
            rig.call(gateway -> gateway.createAccount(customer));
        }
        trade(5);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private Recorded submit(String key, Operation operation) {
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, operation))).value();
    }

    private Recorded submit(Operation operation) {
        return submit("k" + keys++, operation);
    }

    private static Operation payment(String customer) {
        return new Operation.Payment(customer, "m", 100, 3, "USD", NONE);
    }

    private static Operation hold(String customer) {
        return new Operation.Hold(customer, "m", 50, "USD", 600, NONE);
    }

    /** Every kind of record, with rights moving both ways, and a seal after each round. */
    private void trade(int rounds) {
        for (int round = 0; round < rounds; round++) {
            String customer = "c" + random.nextInt(CUSTOMERS);
            submit(new Operation.Transfer("funding:USD", "m", 500, "USD", NONE));
            Recorded paid = submit(payment(customer));
            Operation hold = hold(customer);
            submit(new Operation.Release(submit(hold).id()));
            submit(new Operation.Capture(submit(hold).id(), 40, 0, NONE));
            submit(hold);
            submit(new Operation.Reversal(submit(new Operation.Transfer(customer, "m", 7, "USD", NONE)).id(), NONE));
            submit(new Operation.Refund(paid.id(), "", 10, NONE));
            long funds = rig.call(gateway -> gateway.account("m")).orElseThrow().available().longValueExact();
            submit(new Operation.Transfer("m", "funding:USD", funds, "USD", NONE));
            rig.call(gateway -> gateway.notify(paid.id(), new Fact(Fact.Type.DISPUTE_LOST, "d", 60)));
            rig.ledger.skip(Duration.ofSeconds(2));
        }
    }

    private static int homeOf(String account) {
        return Rig.SLOTS.shardOf(SlotMap.slotOf(account));
    }

    private void alterRow(int node, int shard, String account, UnaryOperator<Sums> sums,
            UnaryOperator<Counters> counters) {
        synchronized (rig.ledger) {
            Store store = rig.nodes.get(node).stores.get(shard);
            byte[] key = RowKeys.account(account);
            AccountRow row = AccountRows.ROW.decode(requireNonNull(store.get(Table.ACCOUNTS, key)));
            store.put(Table.ACCOUNTS, key, AccountRows.ROW.encode(new AccountRow(row.kind(), row.currency(), row.role(),
                    sums.apply(row.sums()), counters.apply(row.counters()), row.lastPosition(), row.lastTime(),
                    row.unmarked())));
        }
    }

    private void alterRecord(Recorded recorded, Cause cause, long... changes) {
        List<Entry> entries;
        try (StoreView view = rig.nodes.getFirst().view(recorded.shard()).join()) {
            entries = new ArrayList<>(Transaction.CODEC.decode(view.read(recorded.position())).entries());
        }
        for (int i = 0; i < changes.length; i++) {
            Entry entry = entries.get(i);
            entries.set(i, new Entry(entry.account(), entry.currency(), entry.amount() + changes[i], entry.back()));
        }
        rig.nodes.get(1).altered.put(new Rig.Place(recorded.shard(), recorded.position()),
                Transaction.CODEC
                        .encode(new Transaction(recorded.time(), cause, entries, recorded.transaction().keyPrefix())));
    }

    /** Each as its node, kind and subject, with no positions. */
    private static List<String> brief(List<Finding> findings) {
        return findings.stream().map(finding -> finding.node() + " " + finding.kind() + " "
                + finding.subject().replaceAll(" (at|from) position.*", "")).toList();
    }

    private List<String> verify() {
        Verification.Report report = rig.verify();
        assertThat(report.unchecked()).isEmpty();
        // Two replicas cannot tell whose row is wrong. DamageTest has three.
        return brief(report.findings().stream().filter(finding -> finding.kind() != Kind.DIVERGENCE).toList());
    }

    private Watch watch(int node, int shard) {
        Watch watch = new Watch(rig.nodes.get(node), rig.nodes.get(node).findings(shard), meters);
        round(watch);
        return watch;
    }

    /** Each ends an interval, and takes the smallest step of a scrub. */
    private void round(Watch watch) {
        watch.round(watch.next(), 0, 0);
    }

    private double count(String meter) {
        return registry.get("payledger.audit." + meter).counter().count();
    }

    @Test
    void slotsThatAreNotWhereTheMapHasThemLeaveTheKeysUnchecked() {
        rig.call(gateway -> gateway.moveSlots(0, SlotMap.SLOTS, 0));
        trade(20);
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).containsExactly("The keys: slots were moving between shards.");
    }

    @Test
    void aCorrectLedgerHasNoFindingsWhileSlotsMoveAndSubAccountsRetire() {
        List<Watch> watches = IntStream.range(0, Rig.SHARDS).mapToObj(shard -> watch(0, shard)).toList();
        CompletableFuture<Void> trading = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < ROUNDS; i++) {
                trade(1);
                if (random.nextInt(3) == 0) rig.ledger.skip(Duration.ofHours(1));
                for (int turns = random.nextInt(5); turns > 0; turns--) {
                    rig.tidy();
                    rig.call(Gateway::snapshot);
                }
                int slot = SlotMap.slotOf(random.nextBoolean() ? "m" : "c" + random.nextInt(CUSTOMERS));
                if (random.nextInt(3) == 0) rig.moveSlots(slot, slot + 1, random.nextInt(Rig.SHARDS));
            }
        });
        for (boolean last = false; !last;) {
            last = trading.isDone();
            watches.forEach(watch -> round(watch));
            assertThat(rig.verify().findings()).isEmpty();
        }
        trading.join();
        assertThat(verify()).isEmpty();
        watches.forEach(Watch::close);
        assertThat(watches).allSatisfy(watch -> assertThat(watch.allFindings()).isEmpty());
        assertThat(count("records")).isGreaterThan(ROUNDS * 12);
        assertThat(rig.verify().keys()).isEqualTo(keys);
    }

    @Test
    void sumsBeyond64BitsAreComparedExactly() {
        try (Watch watch = watch(0, homeOf("c0"))) {
            Operation topUp = new Operation.Transfer("funding:USD", "c0", Checks.MAX_AMOUNT, "USD", NONE);
            rig.call(gateway -> CompletableFuture.allOf(IntStream.range(0, 2100)
                    .mapToObj(i -> gateway.submit("big" + i, topUp)).toArray(CompletableFuture[]::new)));
            round(watch);
            assertThat(watch.allFindings()).isEmpty();
        }
        assertThat(verify()).isEmpty();
        alterRow(1, homeOf("c0"), "c0", sums -> new Sums(sums.credits().subtract(new Exact(1, 0)), sums.debits(),
                sums.reserved(), sums.released()), counters -> counters);
        assertThat(verify()).containsExactly("1 BALANCE account c0");
    }

    @Test
    void anAlteredEntryIsNamed() {
        Recorded paid = submit(payment("c1"));
        trade(3);
        String transaction = "transaction " + Rig.IDS.format(paid);
        alterRecord(paid, paid.cause(), 1);
        assertThat(verify()).containsExactlyInAnyOrder("1 UNBALANCED " + transaction, "1 CHAIN the journal",
                "1 DISAGREEMENT " + transaction, "1 BALANCE account c1");
        alterRecord(paid, paid.cause(), 1, -1);
        assertThat(verify()).containsExactlyInAnyOrder("1 CHAIN the journal", "1 DISAGREEMENT " + transaction,
                "1 BALANCE account c1", "1 BALANCE account m");
        alterRecord(paid, new Cause.Payment(new Metadata(List.of(new Metadata.Label("a", "b"))), null));
        assertThat(verify()).containsExactlyInAnyOrder("1 CHAIN the journal", "1 DISAGREEMENT " + transaction);
        rig.nodes.get(1).altered.put(new Rig.Place(paid.shard(), paid.position()), new byte[]{-1});
        assertThat(verify()).contains("1 UNREADABLE the record", "1 BALANCE account c1");
    }

    /** What a forger who also recomputes the chain leaves: every later seal differs, and nothing else does. */
    @Test
    void theFirstRecordOnWhichReplicasDisagreeIsFoundFromTheirSeals() {
        Recorded paid = submit(payment("c1"));
        trade(20);
        alterRecord(paid, paid.cause(), 1, -1);
        Rig.Node node = rig.nodes.getFirst();
        try (StoreView view = node.view(paid.shard()).join()) {
            for (long position = paid.position(); position <= view.lastPosition(); position++) {
                Recorded later = requireNonNull(JournalReader.recordAt(view, paid.shard(), position));
                if (later.cause() instanceof Cause.Seal seal)
                    alterRecord(later, new Cause.Seal(new byte[32], seal.totals()));
            }
            Watch watch = new Watch(node, node.findings(paid.shard()), meters);
            watch.compareWith(node.peers, view);
            assertThat(brief(watch.allFindings()))
                    .containsExactly("0 DISAGREEMENT transaction " + Rig.IDS.format(paid));
            rig.nodes.get(1).altered.clear();
            watch.compareWith(node.peers, view);
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    @Test
    void aFollowerFindsANewRecordThatDoesNotMatchItsChain() {
        try (Watch watch = watch(1, homeOf("c1"))) {
            while (count("scrubs") == 0) {
                round(watch);
            }
            trade(3);
            round(watch);
            assertThat(watch.allFindings()).isEmpty();
            Recorded paid = submit(payment("c1"));
            alterRecord(paid, paid.cause(), 1);
            round(watch);
            assertThat(brief(watch.allFindings())).containsExactly("1 CHAIN the journal");
        }
    }

    @Test
    void anAlteredPastBalanceIsNamed() {
        for (int i = 0; i < 100; i++) {
            submit(payment("c8"));
        }
        synchronized (rig.ledger) {
            Store store = rig.nodes.get(1).stores.get(homeOf("c8"));
            List<byte[]> mark = new ArrayList<>();
            store.scan(Table.MARKS, "c8".getBytes(UTF_8), (key, _) -> !mark.add(key));
            store.put(Table.MARKS, mark.getFirst(), Codec.of(Exact.class).encode(ONE));
        }
        assertThat(verify()).containsExactly("1 BALANCE account c8");
    }

    @Test
    void alteredSalesOfADayAreFound() {
        synchronized (rig.ledger) {
            Store store = rig.nodes.get(1).stores.get(homeOf("c2"));
            Codec<SalesDays.Day> days = Codec.of(SalesDays.Day.class);
            List<byte[]> keys = new ArrayList<>();
            store.scan(Table.SALES, SalesDays.prefix(RowKeys.account("m")), (key, _) -> !keys.add(key));
            SalesDays.Day day = days.decode(requireNonNull(store.get(Table.SALES, keys.getFirst())));
            store.put(Table.SALES, keys.getFirst(),
                    days.encode(new SalesDays.Day(day.day(), day.earnedBefore(), day.correction().subtract(ONE))));
        }
        assertThat(verify()).containsExactly("1 BALANCE a merchant of slot " + SlotMap.slotOf("m"));
    }

    @Test
    void theScrubNamesAnAlteredBalanceInSmallSteps() {
        alterRow(1, homeOf("c2"), "c2", sums -> sums.post(5), counters -> counters);
        try (Watch watch = watch(1, homeOf("c2"))) {
            int steps = 0;
            for (; count("scrubs") == 0; steps++) {
                submit(payment("c2"));
                round(watch);
            }
            assertThat(steps).isGreaterThan(1);
            assertThat(brief(watch.allFindings())).containsExactly("1 BALANCE account c2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBalanceThatDidNotFollowItsEntriesIsNamedHoweverBusyTheRound(boolean postedToAgain) {
        try (Watch watch = watch(0, homeOf("c3"))) {
            while (count("scrubs") == 0) {
                round(watch);
            }
            submit(payment("c3"));
            alterRow(0, homeOf("c3"), "c3", sums -> sums.post(-1), counters -> counters);
            if (postedToAgain) submit(payment("c3"));
            rig.call(gateway -> CompletableFuture.allOf(IntStream.range(0, 2000)
                    .mapToObj(i -> gateway
                            .createAccount(new AccountDefinition("n" + i, AccountKind.CUSTOMER, "USD", 1, 0)))
                    .toArray(CompletableFuture[]::new)));
            round(watch);
            assertThat(brief(watch.allFindings())).containsExactly("0 BALANCE account c3");
        }
    }

    /** In one round, P pays and H places a hold. The store loses the write of a lower-case letter. */
    @ParameterizedTest
    @ValueSource(strings = {"p", "pP", "Pp", "PpP", "h", "hH", "Hh", "hP", "Hp", "HpP", "Ph", "PhP", "HHPHP", "PHPH"})
    void aWriteThatTheStoreLostIsNamedWhateverCameBeforeOrAfterIt(String steps) {
        Store store = rig.nodes.getFirst().stores.get(homeOf("c3"));
        Store follower = rig.nodes.get(1).stores.get(homeOf("c3"));
        byte[] key = RowKeys.account("c3");
        try (Watch watch = watch(0, homeOf("c3"))) {
            while (count("scrubs") == 0) {
                round(watch);
            }
            for (int i = 0; i < steps.length(); i++) {
                char step = steps.charAt(i);
                byte[] before;
                synchronized (rig.ledger) {
                    before = requireNonNull(store.get(Table.ACCOUNTS, key));
                }
                submit(Character.toUpperCase(step) == 'P' ? payment("c3") : hold("c3"));
                synchronized (rig.ledger) {
                    if (Character.isLowerCase(step))
                        List.of(store, follower).forEach(each -> each.put(Table.ACCOUNTS, key, before));
                }
            }
            round(watch);
            assertThat(brief(watch.allFindings()))
                    .isEqualTo(steps.matches("[PH]+") ? List.of() : List.of("0 BALANCE account c3"));
        }
    }

    @Test
    void aBusyAccountIsNotedOnceInARound() {
        Rig.Node node = rig.nodes.getFirst();
        List<Integer> sizes = new ArrayList<>();
        for (int payments : new int[]{1, 1, 50}) {
            for (int i = 0; i < payments; i++)
                submit(payment("c0"));
            Site.Round ended = node.endRound(homeOf("c0"), new Encoder(0), 1 << 20).join();
            ended.view().close();
            sizes.add(requireNonNull(ended.notes()).rows().size());
        }
        assertThat(sizes.get(2)).isPositive().isEqualTo(sizes.get(1));
    }

    @Test
    void theEndOfAnIntervalNamesTheAccountsOfAnEntryThatWasNotPostedAsItSays() {
        try (Watch watch = watch(0, homeOf("c3"))) {
            while (count("scrubs") == 0) {
                round(watch);
            }
            Recorded paid = submit(payment("c3"));
            for (int i = 0; i < 100; i++)
                submit(payment("c3"));
            alterRecord(paid, paid.cause(), 1, -1);
            rig.nodes.getFirst().altered.putAll(rig.nodes.get(1).altered);
            round(watch);
            assertThat(brief(watch.allFindings())).containsExactlyInAnyOrder("0 CHAIN the journal",
                    "0 BALANCE account c3", "0 BALANCE account m");
        }
    }

    @Test
    void anAccountThatIsOpenedJustAfterARoundsViewIsNoFinding() {
        try (Watch watch = watch(0, homeOf("late"))) {
            // This may write a seal, and the next entry then writes none.
            rig.call(Gateway::snapshot);
            Site.Round next = watch.next();
            rig.call(
                    gateway -> gateway.createAccount(new AccountDefinition("late", AccountKind.MERCHANT, "USD", 0, 0)));
            watch.round(next, 0, 0);
            round(watch);
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    @Test
    void notesKeepToTheirShardsShareOfTheNodesMemoryAndTheAuditGoesOn() {
        int shard = homeOf("c0");
        int share = 4 << 10;
        Rig.Node node = rig.nodes.getFirst();
        try (Watch watch = watch(0, shard)) {
            watch.shareNotes(16L * share, 16);
            round(watch);
            for (int i = 0; i < 200; i++) {
                submit(hold("c0"));
            }
            Site.Round ended = node.endRound(shard, new Encoder(share), share / 4).join();
            ended.view().close();
            ReplacedRows.Notes notes = requireNonNull(ended.notes());
            assertThat(notes.overflowed()).isTrue();
            assertThat(notes.rows().array().length).isLessThanOrEqualTo(share / 2);
            for (int i = 0; i < 3; i++) {
                submit(payment("c0"));
                round(watch);
            }
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    @Test
    void aVerificationGoesOnWhereverItsViewsAreTakenBackAndFindsTheSame() {
        trade(10);
        Verification.Report undisturbed = rig.verify();
        ThreadLocal<AtomicInteger> views = ThreadLocal.withInitial(AtomicInteger::new);
        // Every so often a view lasts, for the steps that must be done in one.
        rig.nodes.getFirst().viewLife = () -> views.get().incrementAndGet() % 90 == 0
                ? Integer.MAX_VALUE
                : 4 + views.get().get() % 13;
        Verification.Report report = rig.verify();
        assertThat(report.unchecked()).isEmpty();
        assertThat(report.findings()).isEmpty();
        assertThat(report.keys()).isEqualTo(undisturbed.keys());
        assertThat(report.subAccounts()).isEqualTo(undisturbed.subAccounts());
        alterRow(0, homeOf("c4"), "c4", sums -> sums, counters -> counters.receive(ONE));
        assertThat(verify()).containsExactly("0 RIGHTS account c4");
    }

    /** A forced home has forgotten what it gave, and is about to be reminded. */
    @Test
    void theRunningAuditNamesNothingThatIsBeingMended() {
        int away = submit(payment(IntStream.range(0, CUSTOMERS).mapToObj(i -> "c" + i)
                .filter(customer -> homeOf(customer) != homeOf("m")).findFirst().orElseThrow())).shard();
        alterRow(0, away, "m", sums -> sums, counters -> counters.receive(Exact.valueOf(1_000_000)));
        int home = homeOf("m");
        rig.call(gateway -> gateway.compareAndSet(home, Mended.REGISTER, 0,
                Mended.set(Register.UNSET, Mended.DUE).value()));
        try (Watch watch = watch(0, away)) {
            for (int turn = 0; turn < 200 && watch.findings().all().isEmpty(); turn++) {
                round(watch);
                rig.call(Gateway::snapshot);
            }
            assertThat(brief(watch.findings().all())).isEmpty();
        }
    }

    @Test
    void rightsFromNowhereAreFound() {
        int away = submit(payment(IntStream.range(0, CUSTOMERS).mapToObj(i -> "c" + i)
                .filter(customer -> homeOf(customer) != homeOf("m")).findFirst().orElseThrow())).shard();
        alterRow(1, away, "m", sums -> sums, counters -> counters.receive(Exact.valueOf(1_000_000)));
        alterRow(0, homeOf("c4"), "c4", sums -> sums, counters -> counters.receive(ONE));
        assertThat(verify()).containsExactlyInAnyOrder("1 RIGHTS account m", "0 RIGHTS account c4");
    }

    @Test
    void aKeyPaidTwiceIsFoundThoughTheBooksBalance() {
        Recorded first = submit("twice", payment("c5"));
        KeyHash key = KeyHash.of(Hashes.sha256(), "twice");
        synchronized (rig.ledger) {
            rig.nodes.forEach(node -> node.stores.get(Rig.SLOTS.shardOf(key.slot())).delete(Table.CLAIMS,
                    RowKeys.key(key)));
        }
        assertThat(submit("twice", payment("c5")).id()).isNotEqualTo(first.id());
        assertThat(rig.verify().findings()).singleElement().satisfies(finding -> {
            assertThat(finding.kind()).isEqualTo(Kind.KEY);
            assertThat(finding.subject()).contains(Rig.IDS.format(first));
        });
    }

    @Test
    void keysThatOutliveTheirRetentionBecauseTheClusterWasOffAreChecked() {
        Recorded paid = submit("old", payment("c5"));
        Duration stop = Duration.ofDays(40);
        rig.ledger.stopFor(stop);
        rig.call(Gateway::snapshot);
        rig.call(gateway -> gateway.advanceTime(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plus(stop))));
        assertThat(submit("old", payment("c5")).id()).isEqualTo(paid.id());
        assertThat(rig.verify().keys()).isEqualTo(keys + 1);
        assertThat(verify()).isEmpty();
        KeyHash key = KeyHash.of(Hashes.sha256(), "old");
        synchronized (rig.ledger) {
            rig.nodes.forEach(node -> node.stores.get(Rig.SLOTS.shardOf(key.slot())).delete(Table.CLAIMS,
                    RowKeys.key(key)));
        }
        assertThat(verify()).singleElement().asString().endsWith("KEY transaction " + Rig.IDS.format(paid));
    }

    @Test
    void aKeyMayBeUsedAgainAfterItHasExpired() {
        submit("again", payment("c6"));
        rig.ledger.skip(Duration.ofDays(40));
        trade(1);
        for (int i = 0; i < CUSTOMERS; i++) {
            submit(payment("c" + i));
        }
        submit("again", payment("c7"));
        assertThat(verify()).isEmpty();
    }

    @Test
    void aReplicaThatDoesNotAnswerIsReportedAsUncheckedAndTheKeysAreStillChecked() {
        rig.nodes.get(1).down = true;
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).hasSize(Rig.SHARDS).allMatch(gap -> gap.startsWith("Node 1, shard"));
        assertThat(report.keys()).isEqualTo(keys);
    }
}
