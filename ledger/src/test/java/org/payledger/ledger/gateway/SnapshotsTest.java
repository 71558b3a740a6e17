package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.accounts.Balance;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.history.Snapshot;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

final class SnapshotsTest extends LedgerScript {
    private static final Codec<AccountRow> ROWS = Codec.of(AccountRow.class);

    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);

    @Test
    void theTotalIsThatOfTheStoredBalances() {
        assertThat(totals()).containsExactly(new Total(USD, Exact.ZERO));
        raise(ann, 5000);
        applied(payment(ann, shop, 100, 3));
        Snapshot snapshot = world.await(gateway.snapshot());
        BigInteger listed = all(cursor -> gateway.balances(snapshot.asOf(), cursor, 10)).stream().map(Balance::balance)
                .reduce(BigInteger.ZERO, BigInteger::add);
        assertThat(listed).isEqualTo(5000);
        assertThat(snapshot.totals()).containsExactly(new Total(USD, Exact.valueOf(listed)));
    }

    @Test
    void aLargeShardIsCountedTooAndListedInBoundedPages() {
        long before = world.await(gateway.snapshot()).asOf();
        List<String> late = IntStream.iterate(0, i -> i + 1).mapToObj(i -> "late" + i)
                .filter(id -> gateway.calls.shardOf(RowKeys.slotOf(RowKeys.account(id))) == 0).limit(110_000).toList();
        world.await(Futures.all(late,
                id -> gateway.createAccount(new AccountDefinition(id, AccountKind.CUSTOMER, USD, 0, 0))));

        HoldingPort port = new HoldingPort(world.newPort());
        Gateway counted = new Gateway(port, gateway.rules, world::map);
        List<Integer> costs = new ArrayList<>();
        List<Balance> listed = all(cursor -> {
            Arrays.fill(port.frames, 0);
            return counted.balances(before, cursor, 3).whenComplete((_, _) -> costs.add(port.frames[0]));
        });
        assertThat(listed).extracting(Balance::id).containsExactlyInAnyOrder(ann, shop, "funding:USD");
        assertThat(costs).hasSizeLessThan(10).allMatch(frames -> frames <= 12);

        raise(ann, 5000);
        assertThat(totals()).containsExactly(new Total(USD, Exact.valueOf(5000)));
    }

    @Test
    void aCountThatOutlastsItsRequestServesTheRetriesForAWhile() {
        Snapshot fresh = world.await(gateway.snapshot());
        assertThat(fresh.countedAt()).isNull();
        List<Runnable> counts = new ArrayList<>();
        world.shard(0).countWith(count -> {
            List<Total> sums = count.apply(world.store(0));
            CompletableFuture<List<Total>> later = new CompletableFuture<>();
            counts.add(() -> later.complete(sums));
            return later;
        });
        raise(ann, 5000);
        assertThatThrownBy(this::totals).hasMessageContaining("counting");
        world.await(gateway.advanceTime(0));
        assertThat(counts).hasSize(1);
        counts.getFirst().run();
        assertThat(totals()).containsExactly(new Total(USD, Exact.valueOf(5000)));
        Snapshot reused = world.await(gateway.snapshot());
        assertThat(reused.countedAt()).as("it says that its count is old").isBetween(fresh.asOf(), reused.asOf());

        world.pass(31_000_000);
        world.await(gateway.advanceTime(0));
        assertThatThrownBy(this::totals).hasMessageContaining("counting");
    }

    private List<Total> totals() {
        return world.await(gateway.snapshot()).totals();
    }

    private void raise(String id, long amount) {
        Store store = world.store(0);
        AccountRow row = ROWS.decode(Objects.requireNonNull(store.get(Table.ACCOUNTS, RowKeys.account(id))));
        store.put(Table.ACCOUNTS, RowKeys.account(id),
                ROWS.encode(new AccountRow(row.kind(), row.currency(), row.role(),
                        row.sums().post(amount), row.counters(), row.lastPosition(), row.lastTime(), row.unmarked())));
    }
}
