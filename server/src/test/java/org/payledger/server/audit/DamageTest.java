package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.consensus.Origin;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.Finding.Kind;
import org.payledger.storage.files.Disk;

/** Damages each kind of row and file in turn, on a ledger of three replicas that has some of each. */
@Timeout(120)
class DamageTest {
    private static final Metadata NONE = Metadata.NONE;

    private record Row(int shard, Table table, byte[] key, byte[] value) {}

    private Path directory;
    private Rig rig;
    private int keys;
    private Recorded reversed;
    private Recorded captured;
    private Recorded voided;
    private Recorded refunded;
    private Recorded untouched;
    private Recorded disputed;

    @BeforeEach
    void fill(@TempDir Path temporary) {
        directory = temporary;
        rig = new Rig(directory, 3);
        rig.call(gateway -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
        List<Recorded> sales = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            var customer = new AccountDefinition("c" + i, AccountKind.CUSTOMER, "USD", 1_000_000, 0);
            rig.call(gateway -> gateway.createAccount(customer));
        }
        for (int i = 0; i < 48; i++)
            sales.add(submit(new Order.Payment("c" + Math.min(i, 5), "m", 100, 3, "USD", NONE)));
        untouched = submit(new Order.Transfer("c0", "m", 7, "USD", NONE));
        reversed = submit(new Order.Transfer("c0", "m", 7, "USD", NONE));
        submit(new Order.Reversal(reversed.id(), NONE));
        Order hold = new Order.Hold("c1", "m", 50, "USD", 600, NONE);
        submit(hold);
        captured = submit(hold);
        submit(new Order.Capture(captured.id(), 40, 0, NONE));
        voided = submit(hold);
        submit(new Order.Release(voided.id()));
        refunded = sales.getFirst();
        submit(new Order.Refund(refunded.id(), "", 10, NONE));
        long funds = rig.call(gateway -> gateway.account("m")).orElseThrow().available().longValueExact();
        submit(new Order.Transfer("m", "funding:USD", funds, "USD", NONE));
        disputed = sales.getLast();
        rig.call(gateway -> gateway.notify(disputed.id(), new Fact(Fact.Type.DISPUTE_LOST, "d", 600)));
        rig.call(gateway -> gateway.notifyByKey("unpaid", new Fact(Fact.Type.DISPUTE_LOST, "e", 1)));
        rig.call(gateway -> gateway.compareAndSet("setting", 0, new byte[]{1}));
        assertClean();
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private Recorded submit(Order order) {
        String key = "k" + keys++;
        return ((Outcome.Applied<Recorded>) rig.call(gateway -> gateway.submit(key, order))).value();
    }

    private void assertClean() {
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).isEmpty();
        assertThat(standingFindings()).isEmpty();
    }

    private void change(int node, int shard, Consumer<Store> change) {
        synchronized (rig.ledger) {
            change.accept(rig.nodes.get(node).stores.get(shard));
        }
    }

    private Row someRowOf(Table table) {
        return kindsOf(table).getLast();
    }

    /**
     * A row of each kind, from the first shard that has any. Kinds differ in the first byte of the key, where that is a
     * prefix, or of the value, where that is a tag. An empty table, as of older releases' rows, gets a row.
     */
    private List<Row> kindsOf(Table table) {
        boolean prefixed = Set.of(Table.DEADLINES, Table.EXCEPTIONS, Table.REGISTERS, Table.NOTICES).contains(table);
        boolean tagged = Set.of(Table.RESULTS, Table.STATES, Table.PAYMENT_PARTS).contains(table);
        Map<Integer, Row> kinds = new TreeMap<>();
        for (int shard = 0; shard < Rig.SHARDS; shard++) {
            int number = shard;
            change(1, shard, store -> store.scan(table, new byte[0], (key, value) -> {
                // The header is written anew by every log entry.
                if (!Arrays.equals(key, new byte[]{'h'}))
                    kinds.putIfAbsent(prefixed ? key[0] : tagged ? (int) value[0] : 0,
                            new Row(number, table, key, value));
                return true;
            }));
        }
        if (!kinds.isEmpty()) return List.copyOf(kinds.values());
        for (int node = 0; node < rig.nodes.size(); node++)
            change(node, 0, store -> store.put(table, new byte[18], new byte[1]));
        return List.of(new Row(0, table, new byte[18], new byte[1]));
    }

    /** A forced quorum leaves this when it loses the home's side of an opening. */
    @Test
    void aHomeThatTakesAnOpenSubAccountForRetiredIsNamed() {
        forgetOpenSubAccounts();
        assertThat(rig.verify().findings()).isNotEmpty()
                .allSatisfy(finding -> assertThat(finding.sentence()).contains("for retired"));
    }

    @Test
    void pendingMoneyThatTheJournalDoesNotBearOutIsNamed() {
        List<Split> whole = List.of(new Split("m", 100, 100));
        Recorded confirmed = submit(new Order.Sale(whole, true, "acme", "c0", "USD", NONE));
        submit(new Order.Refund(confirmed.id(), "", 10, NONE));
        rig.call(gateway -> gateway.notify(confirmed.id(), Fact.SUCCEEDED));
        Recorded hold = submit(new Order.Hold("", "m", 50, "USD", 600, NONE, "acme"));
        int shard = submit(new Order.Capture(hold.id(), 40, 0, NONE)).shard();
        assertClean();

        Codec<AccountRow> codec = Codec.of(AccountRow.class);
        for (int node = 0; node < rig.nodes.size(); node++) {
            change(node, shard, store -> {
                AccountRow row = codec.decode(Objects.requireNonNull(store.get(Table.ACCOUNTS, RowKeys.account("m"))));
                Sums sums = new Sums(row.sums().credits(), row.sums().debits(), row.sums().reserved(),
                        row.sums().released());
                store.put(Table.ACCOUNTS, RowKeys.account("m"),
                        codec.encode(new AccountRow(row.kind(), row.currency(), row.role(),
                                sums, row.counters(), row.lastPosition(), row.lastTime(), row.unmarked())));
            });
        }
        assertThat(rig.verify().findings()).isNotEmpty()
                .allSatisfy(finding -> assertThat(finding.sentence()).contains("pending money"));
    }

    @Test
    void booksThatHaveYetToBeMendedAreNotCalledCorrectOrWrong() {
        rig.call(gateway -> gateway.compareAndSet(1, Mended.REGISTER, 0,
                Mended.set(Register.UNSET, Mended.DUE).value()));
        forgetOpenSubAccounts();
        Row claim = someRowOf(Table.CLAIMS);
        for (int node = 0; node < rig.nodes.size(); node++)
            change(node, claim.shard, store -> store.delete(claim.table, claim.key));
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).containsExactly("Shard 1: it is still being mended after a forced quorum.");
        assertThat(standingFindings()).isEmpty();
    }

    @Test
    void theBooksOfAShardThatIsForcedDuringTheCheckAreNotCalledCorrectOrWrong() {
        forgetOpenSubAccounts();
        var first = new AtomicBoolean(true);
        rig.nodes.getFirst().viewLife = () -> {
            if (first.getAndSet(false)) rig.ledger.force(1);
            return Integer.MAX_VALUE;
        };
        assertThat(rig.verify().unchecked()).contains("Shard 1: its quorum may have been forced during the check.");
        assertThat(standingFindings()).isEmpty();
    }

    @Test
    void wrongRightsStandThoughANodeIsDownAndOutlastALaterMending() {
        forgetOpenSubAccounts();
        rig.nodes.get(2).down = true;
        List<Finding> found = rig.verify().findings();
        assertThat(standingFindings()).isNotEmpty().containsExactlyInAnyOrderElementsOf(found);

        rig.nodes.get(2).down = false;
        found = rig.verify().findings();
        assertThat(standingFindings()).containsExactlyInAnyOrderElementsOf(found);

        rig.call(gateway -> gateway.compareAndSet(1, Mended.REGISTER, 0,
                Mended.set(Register.UNSET, Mended.DUE).value()));
        assertThat(rig.verify().findings()).isEmpty();
        assertThat(standingFindings()).containsExactlyInAnyOrderElementsOf(found);
    }

    @Test
    void aMajorityWhoseRightsAreWrongHasNoReplicaRebuilt() {
        int home = rig.call(gateway -> gateway.home("m")).orElseThrow().shard();
        byte[] key = RowKeys.account("m");
        byte[] right = Objects.requireNonNull(rig.nodes.get(2).stores.get(home).get(Table.SPANS, key));
        forgetOpenSubAccounts();
        change(2, home, store -> store.put(Table.SPANS, key, right));
        assertThat(rig.verify().findings()).map(Finding::kind).containsOnly(Kind.RIGHTS, Kind.DIVERGENCE);
        assertThat(rig.nodes).allMatch(node -> node.rebuilt.isEmpty());
    }

    private List<Finding> standingFindings() {
        return rig.nodes.stream()
                .flatMap(node -> node.localShards().stream().flatMap(shard -> node.known(shard).all().stream()))
                .toList();
    }

    @Test
    void aClaimOfAnUnknownSlotAccountsForItsTransaction() {
        Row claim = someRowOf(Table.CLAIMS);
        byte[] rebuilt = RowKeys.key(new KeyHash(KeyHash.UNKNOWN_SLOT, RowKeys.digestOf(claim.key)));
        for (int node = 0; node < rig.nodes.size(); node++) {
            change(node, claim.shard, store -> {
                store.delete(claim.table, claim.key);
                store.put(claim.table, rebuilt, claim.value);
            });
        }
        assertClean();
    }

    private void forgetOpenSubAccounts() {
        HomeView home = rig.call(gateway -> gateway.home("m")).orElseThrow();
        List<Link> forgetful = home.links().stream().map(
                link -> new Link(link.shard(), link.epoch() - 1, link.counters(), new Link.Frozen(Sums.ZERO, 0)))
                .toList();
        for (int node = 0; node < rig.nodes.size(); node++) {
            change(node, home.shard(), store -> store.put(Table.SPANS, RowKeys.account("m"),
                    Codec.of(AccountRow.Span.class).encode(new AccountRow.Span(forgetful))));
        }
    }

    @Test
    void aRowOfAnyKindThatOneReplicaHasAlteredOrLostIsBlamedOnThatReplica() {
        List<List<Row>> tables = Arrays.stream(Table.values()).map(this::kindsOf).toList();
        assertThat(tables.stream().mapToInt(List::size).sum()).isGreaterThan(Table.values().length + 5);
        for (int turn = 0; turn < tables.stream().mapToInt(List::size).max().orElseThrow(); turn++) {
            int kind = turn;
            damageAndMend(tables.stream().flatMap(kinds -> kinds.stream().skip(kind).limit(1)).toList());
        }
    }

    /** Takes at most one row of each table, so that a finding tells which was found. */
    private void damageAndMend(List<Row> rows) {
        for (boolean lost : List.of(false, true)) {
            for (Row row : rows) {
                byte[] altered = row.value.length == 0 ? new byte[1] : row.value.clone();
                altered[altered.length - 1] ^= 2;
                change(1, row.shard, store -> {
                    if (lost) store.delete(row.table, row.key);
                    else
                        store.put(row.table, row.key, altered);
                });
            }
            List<Finding> found = rig.verify().findings().stream().filter(any -> any.kind() == Kind.DIVERGENCE)
                    .toList();
            assertThat(found).allMatch(finding -> finding.node() == 1);
            assertThat(rows).allSatisfy(row -> assertThat(found).as("%s", row.table).anyMatch(
                    finding -> finding.shard() == row.shard && finding.subject().toUpperCase(Locale.ROOT)
                            .endsWith(row.table.name())));
        }
        rows.forEach(row -> change(1, row.shard, store -> store.put(row.table, row.key, row.value)));
        assertClean();
    }

    @Test
    void aVerificationThatIsAskedForWhileAnotherRunsBeginsAfterIt() throws InterruptedException {
        long first;
        long second;
        // No replica can be read meanwhile, so the first cannot end.
        synchronized (rig.ledger) {
            first = rig.desk(0).verify();
            while (reportOf(first).replicas() == 0)
                Thread.sleep(5);
            second = rig.desk(0).verify();
            assertThat(second).isNotEqualTo(first);
            assertThat(rig.desk(0).verify()).as("those who wait share a run").isEqualTo(second);
            assertThat(reportOf(second).replicas()).isZero();
        }
        while (reportOf(second).stage() != Verification.Stage.DONE)
            Thread.sleep(5);
        assertThat(List.of(reportOf(first), reportOf(second))).allSatisfy(report -> {
            assertThat(report.stage()).isEqualTo(Verification.Stage.DONE);
            assertThat(report.records()).isPositive();
            assertThat(report.unchecked()).isEmpty();
        });
    }

    private Verification.Report reportOf(long job) {
        return Objects.requireNonNull(
                rig.nodes.getFirst().peers.ask(0, new Question.Report(job), VerifyRoutes.Lookup.class).join().report());
    }

    @Test
    void aReplicaIsRebuiltOnlyIfAMajorityAgreesOnEveryRowAndHasNoFindings() {
        Row row = someRowOf(Table.SPANS);
        byte[] extra = new byte[18];
        change(0, row.shard, store -> store.delete(row.table, row.key));
        change(1, row.shard, store -> store.put(Table.STATES, extra, new byte[1]));
        compareRows(row.shard);
        assertThat(rig.nodes).as("each row has a majority, but no two replicas agree")
                .allMatch(node -> node.rebuilt.isEmpty());

        change(1, row.shard, store -> store.delete(Table.STATES, extra));
        rig.nodes.get(1).known(row.shard).add(Kind.CHAIN, "the journal", "is altered");
        compareRows(row.shard);
        assertThat(rig.nodes).as("it could be rebuilt from a wrong journal").allMatch(node -> node.rebuilt.isEmpty());

        rig.nodes.get(1).known(row.shard).clearUnconfirmed(Long.MAX_VALUE, Set.of(Kind.CHAIN));
        compareRows(row.shard);
        assertThat(rig.nodes.getFirst().known(row.shard).blamesOwn()).as("it was told").isTrue();
        assertThat(rig.nodes.get(2).known(row.shard).blamesOwn()).isFalse();
        assertThat(rig.nodes).map(node -> node.rebuilt).containsExactly(List.of(row.shard), List.of(), List.of());

        rig.nodes.get(2).peers.ask(0, new Question.Rebuild(row.shard, 1), Question.Done.class).join();
        assertThat(rig.nodes.getFirst().rebuilt).as("an order from before the rebuild").hasSize(1);
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isNotEmpty();
        assertThat(rig.nodes.getFirst().rebuilt).as("verify stops it too: %s", report).hasSize(2);
    }

    @Test
    void aCopyAndItsSourceDoNotOutvoteTheThirdUntilAllThreeHaveMatched() {
        Row row = someRowOf(Table.SPANS);
        Rig.Node copy = rig.nodes.get(1);
        copy.copies.put(row.shard, new Origin(0, 7));
        byte[] unknown = RowKeys.account("nobody");
        for (int node : List.of(0, 1))
            change(node, row.shard, store -> store.put(Table.REGISTERS, unknown, row.value));
        assertThat(rig.verify().findings()).map(Finding::node).contains(0, 1, 2);
        assertThat(rig.nodes).allMatch(node -> node.rebuilt.isEmpty());
        assertThat(copy.copies).isNotEmpty();

        for (int node : List.of(0, 1))
            change(node, row.shard, store -> store.delete(Table.REGISTERS, unknown));
        rig.nodes.get(2).down = true;
        rig.verify();
        assertThat(copy.copies).as("with one replica left out").isNotEmpty();
        rig.nodes.get(2).down = false;
        assertClean();
        assertThat(copy.copies).isEmpty();
    }

    @Test
    void aFollowerThatHasBeenCopiedComparesItsRowsAtOnce() {
        Rig.Node node = rig.nodes.get(2);
        PeerWatch watch = new PeerWatch(node, node.findings(0));
        watch.step(node.peers, Duration.ofMinutes(1));
        node.copies.put(0, new Origin(0, 7));
        watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isEmpty();
    }

    @Test
    void aCopyIsFreedThoughTheDeadReplicaThatItReplacesLeavesDuringTheComparison() {
        Rig.Node node = rig.nodes.get(1);
        PeerWatch watch = new PeerWatch(node, node.findings(0));
        node.copies.put(0, new Origin(0, 7));
        rig.nodes.get(2).down = true;
        watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isNotEmpty();

        rig.nodes.get(2).removed = true;
        for (int step = 0; step < 20 && !node.copies.isEmpty(); step++)
            watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isEmpty();
    }

    /** The audit's own questions would otherwise fail with those of other shards' audits, and leave a replica out. */
    @Test
    void aReadOfAWrongRowDoesNotFailThoseThatShareItsFrame() {
        Row row = someRowOf(Table.SPANS);
        change(0, row.shard, store -> store.delete(row.table, row.key));
        CompletableFuture<?> broken = rig.call(gateway -> {
            CompletableFuture<?> home = gateway.home("m");
            return gateway.status(row.shard).thenApply(_ -> home);
        });
        assertThat(broken).isCompletedExceptionally();
    }

    private void compareRows(int shard) {
        Rig.Node node = rig.nodes.get(2);
        new PeerWatch(node, node.findings(shard)).step(node.peers, Duration.ofMinutes(1));
    }

    @Test
    void comparisonsRideOutAnElectionAndEachOther() {
        rig.nodes.forEach(node -> node.refusals.set(4));
        assertClean();
        rig.nodes.stream().map(node -> CompletableFuture.supplyAsync(() -> {
            Findings findings = node.findings(0);
            RowComparison comparison = new RowComparison(node, node.peers, findings, List.of());
            for (boolean ended = false; !ended;)
                ended = comparison.advance(Duration.ZERO);
            return findings.all().size() + comparison.uncompared().size();
        }, Thread::startVirtualThread)).toList().forEach(troubles -> assertThat(troubles.join()).isZero());
    }

    @Test
    void theBackgroundComparisonFindsARowAndForgetsItOnceItIsRight() {
        Row row = someRowOf(Table.SPANS);
        Rig.Node node = rig.nodes.getFirst();
        try (Watch watch = new Watch(node, node.findings(row.shard), new Meters(new SimpleMeterRegistry()))) {
            change(2, row.shard, store -> store.delete(row.table, row.key));
            watch.compareRows(node.peers, Duration.ofMinutes(1));
            assertThat(watch.allFindings()).map(Finding::sentence).containsExactly("Node 2, shard " + row.shard
                    + ": account m in the table of spans is missing, though another replica has it.");
            change(2, row.shard, store -> store.put(row.table, row.key, row.value));
            watch.compareRows(node.peers, Duration.ofMinutes(1));
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    @Test
    void whatEveryReplicaHasWrongIsFoundFromTheJournal() {
        byte[] payer = RowKeys.account("c2");
        for (int node = 0; node < rig.nodes.size(); node++) {
            for (Recorded forgotten : List.of(reversed, captured, voided, refunded))
                change(node, forgotten.shard(), store -> store.delete(Table.STATES, stateOf(forgotten)));
            change(node, untouched.shard(), store -> store.put(Table.STATES, stateOf(untouched),
                    Codec.of(Sequel.class).encode(new Sequel.Reversed(reversed.id()))));
            change(node, Rig.SLOTS.shardOf(SlotMap.slotOf("c2")), store -> {
                AccountRow row = AccountRows.ROW.decode(Objects.requireNonNull(store.get(Table.ACCOUNTS, payer)));
                store.put(Table.ACCOUNTS, payer, AccountRows.ROW.encode(new AccountRow(AccountKind.FUNDING,
                        row.currency(), row.role(), row.sums(), row.counters(), row.lastPosition(), row.lastTime(),
                        row.unmarked())));
            });
        }
        List<String> expected = new ArrayList<>(List.of("account c2"));
        List.of(reversed, captured, voided, refunded, untouched)
                .forEach(wrong -> expected.add(rig.nodes.getFirst().findings(0).subjectOf(wrong)));
        assertThat(rig.verify().findings()).filteredOn(finding -> finding.node() == 0)
                .allMatch(finding -> finding.kind() == Kind.STATE).map(Finding::subject)
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aVerificationOfALongJournalLeavesNothingToASample() {
        rig.hasLongJournals = true;
        Row mark = someRowOf(Table.MARKS);
        for (int node = 0; node < rig.nodes.size(); node++) {
            change(node, mark.shard(),
                    store -> store.put(Table.MARKS, mark.key(), Codec.of(Exact.class).encode(Exact.valueOf(1))));
            change(node, disputed.shard(), store -> store.delete(Table.STATES, stateOf(disputed)));
        }
        assertThat(rig.verify().findings()).map(Finding::kind).contains(Kind.BALANCE, Kind.STATE);
    }

    @Test
    void aFindingOutlivesARestartUntilAScrubNoLongerFindsIt() throws InterruptedException {
        Rig.Node node = rig.nodes.get(1);
        int shard = reversed.shard();
        byte[] state = Objects.requireNonNull(node.stores.get(shard).get(Table.STATES, stateOf(reversed)));
        change(1, shard, store -> store.delete(Table.STATES, stateOf(reversed)));
        auditUntil(node, _ -> Files.exists(node.findingsFile(shard)));

        // A scrub that gets no view stands for one that has hours to go.
        node.behind = true;
        node.suspected.clear();
        auditUntil(node, auditor -> node.suspected.getOrDefault(shard, false)
                && auditor.status().findings().stream().anyMatch(finding -> finding.kind() == Kind.STATE));

        change(1, shard, store -> store.put(Table.STATES, stateOf(reversed), state));
        node.behind = false;
        auditUntil(node, _ -> Files.notExists(node.findingsFile(shard)) && !node.suspected.getOrDefault(shard, true));
    }

    private static void auditUntil(Rig.Node node, Predicate<Auditor> done) throws InterruptedException {
        try (Auditor auditor = new Auditor(node, node, new SimpleMeterRegistry())) {
            while (!done.test(auditor))
                Thread.sleep(20);
        }
    }

    private static byte[] stateOf(Recorded recorded) {
        return RowKeys.position(recorded.position());
    }

    @Test
    void aCleanScrubClearsWhatARebuiltReplicaHadWrong() {
        Rig.Node node = rig.nodes.get(1);
        byte[] key = stateOf(reversed);
        byte[] state = Objects.requireNonNull(node.stores.get(reversed.shard()).get(Table.STATES, key));
        try (Watch watch = new Watch(node, node.findings(reversed.shard()), new Meters(new SimpleMeterRegistry()))) {
            Runnable round = () -> watch.round(node.view(reversed.shard()).join(), 0, Duration.ofMinutes(1).toNanos());
            change(1, reversed.shard(), store -> store.delete(Table.STATES, key));
            round.run();
            assertThat(watch.allFindings()).map(Finding::kind).containsExactly(Kind.STATE);
            watch.interrupt();
            round.run();
            assertThat(watch.allFindings()).as("still wrong").hasSize(1);
            change(1, reversed.shard(), store -> store.put(Table.STATES, key, state));
            watch.interrupt();
            round.run();
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    @Test
    void damageToAReplicatedLogIsAFindingUntilItIsGone() {
        Rig.Node node = rig.nodes.get(1);
        node.logDamage = Optional.of("7.log is damaged");
        assertThat(rig.verify().findings()).isNotEmpty()
                .allMatch(finding -> finding.node() == 1 && finding.sentence().contains("7.log is damaged"));
        try (Watch watch = new Watch(node, node.findings(0), new Meters(new SimpleMeterRegistry()))) {
            watch.round(node.view(0).join(), 0, Duration.ofMinutes(1).toNanos());
            assertThat(watch.allFindings()).map(Finding::kind).containsExactly(Kind.UNREADABLE);
            node.logDamage = Optional.empty();
            watch.interrupt();
            watch.round(node.view(0).join(), 0, Duration.ofMinutes(1).toNanos());
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    /** The store has just written these files, so it has their rows in memory and would not read them. */
    @Test
    void aFileOfAnyKindThatRotsUnderARunningReplicaIsNamedAndStopsIt() throws IOException {
        int shard = Rig.SLOTS.shardOf(SlotMap.slotOf("c5"));
        for (int i = 0; i < 64; i++)
            submit(new Order.Payment("c5", "m", 100, 3, "USD", NONE));
        synchronized (rig.ledger) {
            rig.nodes.get(1).stores.get(shard).checkpoint(1, directory.resolve("checkpoint")).join();
        }
        assertClean();
        Map<String, Path> kinds = Disk.list(directory.resolve("1-" + shard)).stream()
                .collect(Collectors.toMap(file -> file.getFileName().toString().replaceAll("[-.].*", ""), file -> file,
                        (first, _) -> first));
        for (Path file : kinds.values())
            rotAndMend(shard, file);
    }

    private void rotAndMend(int shard, Path file) throws IOException {
        rig.nodes.get(1).halted.clear();
        byte[] intact = Files.readAllBytes(file);
        byte[] rotten = intact.clone();
        rotten[5] ^= 1;
        Files.write(file, rotten);
        assertThat(rig.verify().findings()).singleElement().satisfies(finding -> {
            assertThat(finding.node()).isEqualTo(1);
            assertThat(finding.detail()).contains(file.getFileName().toString());
        });
        assertThat(rig.nodes.get(1).halted).containsExactly(shard);
        assertThat(rig.nodes.get(1).known(shard).all()).hasSize(1);
        Files.write(file, intact);
        assertClean();
    }
}
