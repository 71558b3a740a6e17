package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.shard.recovery.LostReservations;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.routing.BackgroundGateway;

class ChargeFilesTest {
    private final List<MemoryStore> stores = Stream.generate(MemoryStore::new).limit(3).toList();
    private final MemoryLedger ledger = new MemoryLedger(3, shard -> List.of(stores.get(shard))).grownFrom(2, 2);
    @AutoClose("shutdownGracefully")
    private final EventLoop loop = new DefaultEventLoop();
    private final BackgroundGateway background = new BackgroundGateway(ledger.gateway(loop), loop);

    /** The ledger that a restore makes of the same rows. It counts its forced quorums from 0 again. */
    private MemoryLedger restore() {
        synchronized (ledger) {
            stores.forEach(LostReservations::restartCount);
        }
        return new MemoryLedger(3, shard -> List.of(stores.get(shard)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredLedgerKnowsWhetherAForcedQuorumMayHaveTakenThemBack(boolean forced) {
        if (forced) IntStream.range(0, 3).forEach(ledger::force);
        var restored = new BackgroundGateway(restore().gateway(loop), loop);
        assertThat(restored.call(gateway -> gateway.forcedQuorums(0)).join()).isZero();
        assertThat(new ChargeFiles().open(restored, "", "ch_0").file.mayHaveGoneBack).isEqualTo(forced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargeFilesAreFoundAfterAGrowthThoughAForcedQuorumLostTheirCountOfShards(boolean restored) {
        List<String> charges = IntStream.range(0, 12).mapToObj(number -> "ch_" + number).toList();
        var before = new ChargeFiles();
        for (String charge : charges) {
            OpenFile opened = before.open(background, "", charge);
            new Naming(background, opened.file).add(new PaymentName("order-" + charge, true));
            assertThat(opened.save()).isTrue();
        }
        synchronized (ledger) {
            stores.getFirst().delete(Table.REGISTERS, RowKeys.register("stripe/shards"));
        }
        ledger.force(0);
        ledger.keyCluster().renewMap().join();

        var after = new ChargeFiles();
        MemoryLedger later = restored ? restore() : ledger;
        var gateway = new BackgroundGateway(later.gateway(loop), loop);
        later.down().add(1);
        assertThatThrownBy(() -> after.open(gateway, "", "ch_0")).isInstanceOf(Unavailable.class);
        later.down().clear();
        for (String charge : charges) {
            assertThat(after.open(gateway, "", charge).file.stored()).isNotEqualTo(ChargeFile.Stored.EMPTY)
                    .isEqualTo(before.open(gateway, "", charge).file.stored());
        }
    }
}
