package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Table;

/** Where a charge's file lies, and how it gets there. */
class OpenFileTest extends StripeScript {
    @SuppressWarnings("ArrayRecordComponent")
    private record Row(int shard, byte[] key, byte[] value) {}

    OpenFileTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    @Test
    void aFileMovesToItsPaymentsRowsOnceTheChargeIsLabelled() throws IOException {
        restart(false, false);
        Sale sale = unlabelledWithARefund();
        assertThat(rows(Table.PAYMENT_PARTS, sale)).isEmpty();

        rig.send(label(sale, "k"));
        expect("succeeded 7000");
        assertIsAtHome(sale);
    }

    @Test
    void aFileFromBeforeTheUpgradeLeavesItsRegisterAtTheChargesNextEvent() throws IOException, InterruptedException {
        restart(false, false, RuleVersion.V0_5);
        rig.ledger.announce(RuleVersion.V0_5.number());
        Sale sale = sale().pay();
        rig.push();
        assertThat(rows(Table.REGISTERS, sale)).hasSize(1);
        assertThat(rows(Table.CHARGES, sale)).isEmpty();

        rig.finalizeUpgrade();
        sale.refund(3_000);
        rig.push();
        expect("succeeded 7000");
        assertIsAtHome(sale);
    }

    @Test
    void aWaitingRefundIsAppliedWhereverTheMoveOfItsFileIsCutOff() throws IOException {
        restart(false, false);
        int frames = 0;
        for (String answer = ""; !answer.startsWith("200"); frames++) {
            String key = "order-" + frames;
            rig.pay(key, 10_000);
            List<Event> label = label(unlabelledWithARefund(), key);
            rig.ledger.refuseAfter(frames);
            answer = rig.send(label).getFirst();
            rig.ledger.refuseAfter(Long.MAX_VALUE);

            rig.send(label);
            assertThat(rig.state(key)).as("cut off after %d frames", frames).isEqualTo("succeeded 7000");
        }
        assertThat(frames).isGreaterThan(5);
        assertThat(rig.exceptions()).isEmpty();
    }

    @Test
    void ofTwoNodesThatGiveANewChargeDifferentPaymentsOnlyTheFirstSaves() {
        List<OpenFile> readings = Stream.of(id, rig.pay("other", 10_000)).map(payment -> {
            OpenFile opened = new ChargeFiles().open(rig.background, "", "ch_raced");
            new Naming(rig.background, opened.file).add(new PaymentName(payment, false));
            return opened;
        }).toList();
        assertThat(readings).map(OpenFile::save).containsExactly(true, false);
        assertThat(new ChargeFiles().open(rig.background, "", "ch_raced").file.payment).isEqualTo(id);
    }

    @Test
    void aRelabelledChargeConfirmsNoSecondPaymentWhileItsIndexIsDown() {
        TransactionId second = rig.background.gateway().ids().parseNotified(rig.pay("second", 10_000));
        assertThat(second).isNotNull();
        Sale sale;
        do {
            rig.account.take();
            sale = sale().pay();
        } while (StripeRig.shardOf(sale) == second.shard());
        rig.push();
        sale.charge.setMetadata(Map.of("payledger_payment", rig.pay("second", 10_000)));
        rig.account.emit("charge.updated", sale.charge);

        rig.ledger.down().add(StripeRig.shardOf(sale));
        assertThat(rig.push()).containsExactly("503 unavailable");
        rig.ledger.down().clear();
        assertThat(rig.state("second")).startsWith("pending");
    }

    @Test
    void aChargeWhoseFileWasLostWithItsPaymentStaysWithThatPaymentsSuccessor() throws IOException {
        Sale sale = sale().pay();
        List<Event> events = rig.account.take();
        rig.send(events);
        List<Event> relabelled = label(sale, "other");

        loseAllButTheIndex(sale);
        rig.send(relabelled);
        rig.send(events);
        expect("succeeded 10000", "contradiction");
        assertThat(rig.state("other")).startsWith("pending");
        assertIsAtHome(sale);
    }

    @Test
    void aRefundThatCameWhileTheIndexHadLostItsChargeIsAppliedOnceTheChargeComesAgain()
            throws IOException, InterruptedException {
        restart(false, false);
        Sale sale = sale().pay();
        List<Event> events = rig.account.take();
        rig.send(events);
        Row row = rows(Table.CHARGES, sale).getFirst();
        synchronized (rig.ledger) {
            rig.stores.get(row.shard).delete(Table.CHARGES, row.key);
        }
        rig.force(row.shard);
        sale.refund(3_000);
        pushOnly("refund.created");
        expect("succeeded 10000", "unmatched");

        rig.send(events);
        expect("succeeded 7000");
    }

    @Test
    void aRefundThatHadWaitedIsAppliedAgainThoughThePaymentsShardHasLostTheMove() throws IOException {
        restart(false, false);
        Sale sale = unlabelledWithARefund();
        List<Event> label = label(sale, "k");
        rig.send(label);
        expect("succeeded 7000");

        loseAllButTheIndex(sale);
        rig.send(label);
        expect("succeeded 7000");
    }

    @Test
    void aChargeWhoseFirstEventFindsItsPaymentLeavesOnlyASmallIndexRow() {
        Sale sale = sale().pay();
        sale.refund(3_000);
        rig.push();
        assertIsAtHome(sale);
        assertThat(rows(Table.CHARGES, sale).getFirst().value).hasSizeLessThan(28);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChargeThatCameBeforeItsPaymentKeepsItOnceTheKeyHasExpired(boolean reused) {
        Sale sale = rig.sale("late", 1_000).pay();
        assertThat(rig.push()).contains("202 parked");
        rig.pay("late", 1_000);
        rig.ledger.skip(Duration.ofDays(33));
        if (reused) {
            rig.node.keyed("/v1/payments", "late",
                    "{'processor':'stripe','merchant':'k','amount':1000,'fee':0,'currency':'USD'}");
        }

        sale.refund(300);
        assertThat(rig.push()).containsOnly("200 applied");
        assertThat(rig.node.balance("late")).isEqualTo(700);
        assertThat(rig.node.balance("k")).isEqualTo(reused ? 11_000 : 10_000);
        assertThat(rig.exceptions()).isEmpty();
    }

    /** The payment is then made again under its key, and gets another id. */
    private void loseAllButTheIndex(Sale sale) throws IOException {
        Row row = rows(Table.CHARGES, sale).getFirst();
        rig.close();
        rig = new StripeRig(dir, false, false);
        Stream.of("a", "b", "c", "other").forEach(key -> rig.pay(key, 10_000));
        assertThat(rig.pay("k", 10_000)).isNotEqualTo(id);
        synchronized (rig.ledger) {
            rig.stores.get(row.shard).put(Table.CHARGES, row.key, row.value);
        }
    }

    private void assertIsAtHome(Sale sale) {
        assertThat(rows(Table.REGISTERS, sale)).isEmpty();
        assertThat(rows(Table.PAYMENT_PARTS, sale)).hasSize(1);
        assertThat(rows(Table.CHARGES, sale)).hasSize(1);
    }

    private Sale unlabelledWithARefund() {
        Sale sale = new Sale(rig.account, 10_000, "usd", Map.of()).pay();
        sale.refund(3_000);
        rig.push();
        return sale;
    }

    private List<Event> label(Sale sale, String key) {
        sale.charge.setMetadata(Map.of("payledger_key", key));
        rig.account.emit("charge.updated", sale.charge);
        return rig.account.take();
    }

    private List<Row> rows(Table table, Sale sale) {
        List<Row> found = new ArrayList<>();
        synchronized (rig.ledger) {
            for (int shard : List.of(0, 1)) {
                rig.stores.get(shard).scan(table, new byte[0], (key, value) -> {
                    if (new String(key, ISO_8859_1).endsWith("/" + sale.charge.getId()))
                        found.add(new Row(shard, key, value));
                    return true;
                });
            }
        }
        return found;
    }
}
