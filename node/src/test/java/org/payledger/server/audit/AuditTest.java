package org.payledger.server.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;

/** The audit that runs all the time beside each replica. */
@Timeout(60)
@Tag("slow")
class AuditTest extends AuditedLedger {
    private static final int ROUNDS = Integer.getInteger("audit.rounds", 200);

    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final Meters meters = new Meters(registry);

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
    void aReplicaThatIsRebuiltWithAnotherHistoryHasNoFinding() {
        Rig.Node node = rig.nodes.get(1);
        int shard = homeOf("c1");
        int other = (shard + 1) % Rig.SHARDS;
        // Another shard's journal stands for the history that is overruled.
        Collections.swap(node.stores, shard, other);
        try (Watch watch = watch(1, shard)) {
            Collections.swap(node.stores, shard, other);
            node.load = new Object();
            for (int payments = 0; payments < 200; payments++)
                submit(payment("c1"));
            round(watch);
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
}
