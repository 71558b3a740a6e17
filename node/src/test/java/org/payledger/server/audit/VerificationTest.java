package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding.Kind;

/** The check of a whole ledger that an operator asks for. */
@Timeout(60)
@Tag("slow")
class VerificationTest extends AuditedLedger {
    @Test
    void slotsThatAreNotWhereTheMapHasThemLeaveTheKeysUnchecked() {
        rig.call(gateway -> gateway.moveSlots(0, SlotMap.SLOTS, 0));
        trade(20);
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isEmpty();
        assertThat(report.unchecked()).containsExactly("The keys: slots were moving between shards.");
    }

    /** A call's class stands for the place that makes it. The first few calls from each place are refused once. */
    @Test
    void aVerificationGoesOnWhereverAFullShardRefusesIt() {
        Map<Class<?>, Set<Object>> refused = new ConcurrentHashMap<>();
        rig.nodes.forEach(node -> node.isFullFor = call -> {
            Set<Object> alike = refused.computeIfAbsent(call.getClass(), _ -> ConcurrentHashMap.newKeySet());
            return alike.size() < 2 * Rig.SHARDS && alike.add(call);
        });
        assertThat(verify()).isEmpty();
        assertThat(refused).isNotEmpty();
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
