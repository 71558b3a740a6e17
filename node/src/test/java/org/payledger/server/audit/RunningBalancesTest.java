package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;

final class RunningBalancesTest {
    private static final long ROOM = 1 << 20;

    private final MemoryStore store = new MemoryStore();
    private long position;

    @Test
    void marksThatTheEntriesGiveAreProved() {
        byte[] first = mark("shop", 32, 32 * 5);
        byte[] second = mark("shop", 64, 64 * 5);
        byte[] later = mark("shop", 96, 96 * 5);
        RunningBalances balances = load(70, ROOM);
        credit(balances, "shop", 100, 5, _ -> 1);
        assertThat(balances.proves(first, 0)).isTrue();
        assertThat(balances.proves(second, 32)).isTrue();
        assertThat(balances.proves(later, 64)).isFalse();
    }

    @Test
    void twoWrongMarksDoNotCancelOut() {
        byte[] first = mark("shop", 32, 32 * 5 + 1);
        byte[] second = mark("shop", 64, 64 * 5 - 1);
        RunningBalances balances = load(64, ROOM);
        credit(balances, "shop", 64, 5, _ -> 1);
        assertThat(balances.proves(first, 0)).isFalse();
        assertThat(balances.proves(second, 32)).isFalse();
    }

    @Test
    void aMarkWhoseEntriesAreWronglyLinkedIsNotProved() {
        byte[] key = mark("shop", 32, 32 * 5);
        RunningBalances balances = load(32, ROOM);
        credit(balances, "shop", 32, 5, at -> at == 10 ? 2 : 1);
        assertThat(balances.proves(key, 0)).isFalse();
    }

    @Test
    void aMarkWithNoEntriesIsNotProved() {
        byte[] key = mark("shop", 32, 0);
        assertThat(load(32, ROOM).proves(key, 0)).isFalse();
    }

    @Test
    void aMarkThatIsRightOnlyInItsLow64BitsIsNotProved() {
        byte[] key = mark("shop", 32, 0);
        RunningBalances balances = load(32, ROOM);
        credit(balances, "shop", 32, 1L << 59, _ -> 1);
        assertThat(balances.proves(key, 0)).isFalse();
    }

    @Test
    void accountsBeyondItsMemoryAreLeftUnproved() {
        var keys = IntStream.range(0, 100).mapToObj(i -> mark("shop" + i, 32L * (i + 1), 32)).toList();
        RunningBalances balances = load(3200, 64 * 24);
        for (int i = 0; i < 100; i++)
            credit(balances, "shop" + i, 32, 1, at -> at % 32 == 1 ? at : 1);
        assertThat(keys).filteredOn(key -> balances.proves(key, 0)).hasSize(48);
    }

    private byte[] mark(String account, long at, long balance) {
        byte[] key = RowKeys.timed(RowKeys.marks(account), at, at);
        store.put(Table.MARKS, key, Codec.of(Exact.class).encode(Exact.valueOf(balance)));
        return key;
    }

    private RunningBalances load(long upTo, long mostBytes) {
        var balances = new RunningBalances(upTo, mostBytes, () -> position);
        assertThat(balances.load(store, System.nanoTime())).isTrue();
        return balances;
    }

    private void credit(RunningBalances balances, String account, int entries, long amount, LongUnaryOperator link) {
        Figure.Sink sink = balances.beside(Figure.Sink.NONE);
        Slice id = new Slice();
        id.set(account.getBytes(UTF_8), 0, account.length());
        for (int i = 0; i < entries; i++) {
            position++;
            sink.select(id, "USD");
            sink.add(Figure.CREDITS, amount);
            sink.add(Figure.LAST_POSITION, link.applyAsLong(position));
        }
    }
}
