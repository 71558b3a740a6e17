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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Finding.Kind;
import org.payledger.server.audit.findings.Findings;
import org.payledger.storage.files.Disk;

/** Damages each kind of row and file in turn, on a ledger of three replicas that has some of each. */
@Timeout(120)
@Tag("slow")
class DamageTest extends DamageScript {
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
        Recorded confirmed = submit(new Operation.Sale(whole, true, "acme", "c0", "USD", NONE));
        submit(new Operation.Refund(confirmed.id(), "", 10, NONE));
        rig.call(gateway -> gateway.notify(confirmed.id(), Fact.SUCCEEDED));
        Recorded hold = submit(new Operation.Hold("", "m", 50, "USD", 600, NONE, "acme"));
        int shard = submit(new Operation.Capture(hold.id(), 40, 0, NONE)).shard();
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
        Row reservation = someRowOf(Table.CLAIMS);
        for (int node = 0; node < rig.nodes.size(); node++)
            change(node, reservation.shard(), store -> store.delete(reservation.table(), reservation.key()));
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

    @Test
    void aReservationOfAnUnknownSlotAccountsForItsTransaction() {
        Row reservation = someRowOf(Table.CLAIMS);
        byte[] rebuilt = RowKeys.key(new KeyHash(KeyHash.UNKNOWN_SLOT, RowKeys.digestOf(reservation.key())));
        for (int node = 0; node < rig.nodes.size(); node++) {
            change(node, reservation.shard(), store -> {
                store.delete(reservation.table(), reservation.key());
                store.put(reservation.table(), rebuilt, reservation.value());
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
                byte[] altered = row.value().length == 0 ? new byte[1] : row.value().clone();
                altered[altered.length - 1] ^= 2;
                change(1, row.shard(), store -> {
                    if (lost) store.delete(row.table(), row.key());
                    else
                        store.put(row.table(), row.key(), altered);
                });
            }
            List<Finding> found = rig.verify().findings().stream().filter(any -> any.kind() == Kind.DIVERGENCE)
                    .toList();
            assertThat(found).allMatch(finding -> finding.node() == 1);
            assertThat(rows).allSatisfy(row -> assertThat(found).as("%s", row.table()).anyMatch(
                    finding -> finding.shard() == row.shard() && finding.subject().toUpperCase(Locale.ROOT)
                            .endsWith(row.table().name())));
        }
        rows.forEach(row -> change(1, row.shard(), store -> store.put(row.table(), row.key(), row.value())));
        assertClean();
    }

    @Test
    void aVerificationThatIsAskedForWhileAnotherRunsBeginsAfterIt() throws InterruptedException {
        long first;
        long second;
        // No replica can be read meanwhile, so the first cannot end.
        synchronized (rig.ledger) {
            first = rig.desk(0).verify(false);
            while (reportOf(first).replicas() == 0)
                Thread.sleep(5);
            second = rig.desk(0).verify(false);
            assertThat(second).isNotEqualTo(first);
            assertThat(rig.desk(0).verify(false)).as("those who wait share a run").isEqualTo(second);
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
    void theScrubOfALongJournalLeavesNothingToASampleEither() {
        rig.hasLongJournals = true;
        Row mark = someRowOf(Table.MARKS);
        change(1, mark.shard(),
                store -> store.put(Table.MARKS, mark.key(), Codec.of(Exact.class).encode(Exact.valueOf(1))));
        change(2, disputed.shard(), store -> store.delete(Table.STATES, stateOf(disputed)));
        assertThat(scrubInShortRounds(rig.nodes.get(1), mark.shard())).map(Finding::kind).contains(Kind.BALANCE);
        assertThat(scrubInShortRounds(rig.nodes.get(2), disputed.shard())).map(Finding::kind).contains(Kind.STATE);
        assertThat(scrubInShortRounds(rig.nodes.get(0), mark.shard())).isEmpty();
    }

    @Test
    void aSampleClearsNoFindingThatItMayHavePassedOver() {
        rig.hasLongJournals = true;
        Rig.Node node = rig.nodes.get(2);
        int shard = disputed.shard();
        Findings findings = node.findings(shard);
        findings.add(Kind.STATE, "a payment", "had a wrong state, which has since been put right");
        try (Watch watch = new Watch(node, findings, new Meters(new SimpleMeterRegistry()))) {
            Runnable round = () -> watch.round(watch.next(), 0, Duration.ofMillis(5).toNanos());
            for (int i = 0; i < 1000 && !findings.hasCheckedJournal(); i++)
                round.run();
            assertThat(findings.hasCheckedJournal()).isTrue();
            assertThat(findings.blamesOwn()).as("after the sample").isTrue();
            for (int i = 0; i < 1000; i++)
                round.run();
            assertThat(findings.blamesOwn()).as("after the thorough scrub").isFalse();
        }
    }

    private static List<Finding> scrubInShortRounds(Rig.Node node, int shard) {
        try (Watch watch = new Watch(node, node.findings(shard), new Meters(new SimpleMeterRegistry()))) {
            for (int round = 0; round < 1000; round++)
                watch.round(watch.next(), 0, Duration.ofMillis(5).toNanos());
            return watch.allFindings();
        }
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
        try (Auditor _ = new Auditor(node, node, new SimpleMeterRegistry())) {
            assertThat(node.suspected).as("before the first round").containsEntry(shard, true);
        }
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
            Runnable round = () -> watch.round(watch.next(), 0, Duration.ofMinutes(1).toNanos());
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
            watch.round(watch.next(), 0, Duration.ofMinutes(1).toNanos());
            assertThat(watch.allFindings()).map(Finding::kind).containsExactly(Kind.UNREADABLE);
            node.logDamage = Optional.empty();
            watch.interrupt();
            watch.round(watch.next(), 0, Duration.ofMinutes(1).toNanos());
            assertThat(watch.allFindings()).isEmpty();
        }
    }

    /** The store has just written these files, so it has their rows in memory and would not read them. */
    @Test
    void aFileOfAnyKindThatRotsUnderARunningReplicaIsNamedAndStopsIt() throws IOException {
        int shard = Rig.SLOTS.shardOf(SlotMap.slotOf("c5"));
        for (int i = 0; i < 64; i++)
            submit(new Operation.Payment("c5", "m", 100, 3, "USD", NONE));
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
