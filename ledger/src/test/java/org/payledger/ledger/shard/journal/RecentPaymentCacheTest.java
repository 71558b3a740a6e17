package org.payledger.ledger.shard.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentPaymentCacheTest {
    private final RecentPaymentCache pending = new RecentPaymentCache();
    private long last;

    /** Returns how many of all payments so far it then remembers. */
    private long pay(int count) {
        for (int i = 0; i < count; i++) {
            pending.advance(++last);
            pending.add((int) last, last);
        }
        return LongStream.rangeClosed(1, last).filter(position -> pending.has(position, (int) position, position))
                .count();
    }

    @Test
    void remembersAsManyAsItsMemoryHoldsAtTheTime() {
        pending.limit(16 * 1024);
        assertThat(pay(10_000)).isEqualTo(1024);
        pending.limit(16 * 300);
        assertThat(pay(10_000)).isEqualTo(256);
        pending.limit(16 * 4096);
        assertThat(pay(10_000)).isEqualTo(4096);
    }

    @Test
    void forgetsNoPaymentWhileItGrowsToAMillion() {
        assertThat(pay(1_000_000)).isEqualTo(1_000_000);
    }
}
