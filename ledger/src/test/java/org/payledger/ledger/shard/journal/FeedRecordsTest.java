package org.payledger.ledger.shard.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

final class FeedRecordsTest implements StoreReader {
    private final List<byte[]> journal = new ArrayList<>();
    private final List<Long> reads = new ArrayList<>();

    /** Five payments, and then the successes of three. */
    @BeforeEach
    void write() {
        for (byte number = 1; number <= 5; number++)
            journal.add(new byte[]{ShortRecords.PAYMENT, number});
        for (long payment : new long[]{4, 1, 3}) {
            Encoder out = new Encoder(16);
            out.writeByte(ShortRecords.SUCCESS);
            out.writeFixed(payment);
            out.writeLong(journal.size() + 1 - payment);
            journal.add(Arrays.copyOf(out.array(), out.size()));
        }
    }

    @Test
    void aPageAndThenItsPaymentsAreEachReadOnceAndInOrder() {
        var records = new FeedRecords(this, 0, 5, 100);
        for (int position : new int[]{6, 4, 7, 1, 8, 3})
            assertThat(records.apply(position)).isEqualTo(journal.get(position - 1));
        assertThat(reads).containsExactly(6L, 7L, 8L, 1L, 3L, 4L);
    }

    @Test
    void aRecordBelowTheFloorOrBeyondTheLimitIsReadOnlyWhenAskedFor() {
        var records = new FeedRecords(this, 2, 5, 2);
        assertThat(reads).containsExactly(6L, 7L, 4L);
        assertThat(records.apply(1)).isEqualTo(journal.getFirst());
        assertThat(records.apply(8)).isEqualTo(journal.getLast());
    }

    @Override
    public byte[] read(long position) {
        reads.add(position);
        return journal.get((int) position - 1);
    }

    @Override
    public long lastPosition() {
        return journal.size();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return null;
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {}
}
